#pragma once

#include <deque>

#include "client/channels/channel_voice_buffer.h"
#include "protocol/interval_set.h"

namespace localemix {

// Plays the voices of a listener's channels, and compares them with the evidence of what was
// spoken.
class ChannelReceiver {
 public:
  explicit ChannelReceiver(ClientObserver& observer) : observer_(observer) {}

  // No notice covers time before a membership.
  void SetMemberships(TimePoint now, const ChannelMemberships& memberships);
  void ReceiveFrame(uint32_t voice_tag, const ReceivedChannelFrame& frame);
  // The times of `evidence` are local. Each may be wrong by `time_error`.
  void ReceiveEvidence(TimePoint now, const ChannelEvidence& evidence, Duration time_error);
  // Reports `captures` as incomplete in every channel.
  void ReportUncertainTime(TimeInterval captures);
  // Returns when it is next needed.
  TimePoint Poll(TimePoint now);

 private:
  struct Channel {
    ChannelId id{};
    TimePoint start_time{};
    IntervalSet reported_times;  // For either reason.
    IntervalSet refused_times;
  };
  struct PendingEvidence {
    TimePoint check_time{};
    ChannelEvidence evidence;
    Duration margin{};
  };

  ChannelVoiceBuffer* FindVoice(uint32_t voice_tag);
  void CheckEvidence(const PendingEvidence& pending);
  void ReportTime(ChannelId channel_id, TimeInterval captures, ChannelNoticeReason reason);

  ClientObserver& observer_;
  std::vector<Channel> channels_;
  std::vector<ChannelVoiceBuffer> voices_;
  TimePoint play_time_ = kDistantFuture;  // When a voice next has a due frame.
  std::deque<PendingEvidence> pending_evidence_;
};

}  // namespace localemix
