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
  // The times of `evidence` are local.
  void ReceiveEvidence(TimePoint now, const ChannelEvidence& evidence);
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

  ChannelVoiceBuffer* FindVoice(uint32_t voice_tag);
  void CheckEvidence(const ChannelEvidence& evidence);
  void ReportTime(Channel& channel, TimeInterval captures, ChannelNoticeReason reason);

  ClientObserver& observer_;
  std::vector<Channel> channels_;
  std::vector<ChannelVoiceBuffer> voices_;
  TimePoint play_time_ = kDistantFuture;  // When a voice next has a due frame.
  std::deque<std::pair<TimePoint, ChannelEvidence>> pending_evidence_;  // With their due times.
};

}  // namespace localemix
