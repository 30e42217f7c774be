#pragma once

#include <bitset>
#include <vector>

#include "client/client_observer.h"
#include "jitter/delay_estimator.h"
#include "protocol/channel_messages.h"

namespace localemix {

// A ChannelFrame with local times.
struct ReceivedChannelFrame {
  ScheduledChannelFrame output;  // Without `play_time`, `starts_spurt` and `payload`.
  uint8_t spurt_index = 0;
  TimePoint arrival{};
  TimePoint unqueued_arrival{};  // If it had waited nowhere.
  // What the known jitter of the uplink and the downlink adds to that.
  Duration required_lead{};
  Duration preferred_lead{};
  TimePoint play_deadline{};
  BoundedVector<uint8_t, kMaxVoicePayloadSize> payload;
};

// The only jitter buffer on the route of one login's channel frames. It plays each at most once
// and in order, with as much margin as the delay budget leaves.
class ChannelVoiceBuffer {
 public:
  ChannelVoiceBuffer(PlayerId speaker_id, uint32_t voice_tag, ClientObserver& observer)
      : speaker_id_(speaker_id), voice_tag_(voice_tag), observer_(&observer) {}

  // Continues after `previous`, the buffer of another login of this speaker, and drops its frames.
  void FollowBuffer(ChannelVoiceBuffer& previous) {
    previous.waiting_frames_.clear();
    last_play_time_ = std::max(last_play_time_, previous.last_play_time_);
  }
  // Call PlayDueFrames afterwards.
  void InsertFrame(const ReceivedChannelFrame& frame);
  // Returns when it is next needed.
  TimePoint PlayDueFrames(TimePoint now);

  // False for a frame that is over 20 s older than the last played one.
  bool HasPlayed(uint32_t sequence) const;
  PlayerId GetSpeakerId() const { return speaker_id_; }
  uint32_t GetVoiceTag() const { return voice_tag_; }
  TimePoint GetNewestCaptureTime() const { return newest_capture_time_; }

 private:
  static constexpr size_t kHistoryLength = 1024;

  // The number of sequences since the last played frame if `frame` continues its spurt, or 0.
  int32_t GetSpurtDistance(const ReceivedChannelFrame& frame) const;
  // From capture to play time.
  Duration ChooseDelay(const ReceivedChannelFrame& frame) const;
  TimePoint ChoosePlayTime(TimePoint now, const ReceivedChannelFrame& frame) const;
  void PlayFrame(TimePoint play_time, const ReceivedChannelFrame& frame);

  PlayerId speaker_id_;
  uint32_t voice_tag_;
  ClientObserver* observer_;
  DelayEstimator delays_;  // From capture to arrival.
  uint64_t sample_count_ = 0;
  TimePoint newest_capture_time_ = kDistantPast;
  std::vector<ReceivedChannelFrame> waiting_frames_;  // In order.
  std::optional<uint32_t> last_sequence_;             // These two are of the last played frame.
  TimePoint last_play_time_ = kDistantPast;
  std::bitset<kHistoryLength> played_;  // Bit `i` stands for `*last_sequence_ - i`.
};

}  // namespace localemix
