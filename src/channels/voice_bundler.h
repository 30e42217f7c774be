#pragma once

#include <span>

#include "channels/channel_records.h"

namespace localemix {

// Decides when the frames of one channel leave one core. The kernel's cost is for each packet, so
// with many listeners the frames of further speakers wait for those of the first one. A lone
// speaker never waits, and neither does a small audience.
class VoiceBundler {
 public:
  static constexpr size_t kMinListenerCount = 128;
  static constexpr Duration kMaxWait = kFrameDuration + 2 * kSlotDuration;

  struct Entry {
    const ChannelVoice* voice = nullptr;
    uint64_t delivery_number = 0;
    std::optional<TimePoint> wait_start;  // Absent for a frame that does not wait.
  };

  // `voice` stays valid until ClearEntries.
  void AddVoice(TimePoint now, const ChannelVoice& voice, uint64_t delivery_number,
                size_t listener_count) {
    const bool is_first_speaker = voice.speaker.player_id == first_speaker_id_ ||
                                  now > first_speaker_time_ + 3 * kFrameDuration;
    if (is_first_speaker) {
      first_speaker_id_ = voice.speaker.player_id;
      first_speaker_time_ = now;
    }
    const bool waits = !is_first_speaker && listener_count >= kMinListenerCount;
    entries_.push_back({&voice, delivery_number, waits ? std::optional(now) : std::nullopt});
    send_time_ = std::min(send_time_, waits ? now + kMaxWait : now);
  }

  TimePoint GetSendTime() const { return send_time_; }
  std::span<const Entry> GetEntries() const { return entries_; }
  void ClearEntries() {
    entries_.clear();
    send_time_ = kDistantFuture;
  }

 private:
  std::vector<Entry> entries_;
  TimePoint send_time_ = kDistantFuture;
  PlayerId first_speaker_id_{};
  TimePoint first_speaker_time_ = kDistantPast;  // Of its last frame.
};

}  // namespace localemix
