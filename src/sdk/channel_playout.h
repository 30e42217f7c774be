#pragma once

#include <array>
#include <atomic>
#include <memory>

#include "protocol/channel_messages.h"
#include "sdk/playout.h"

namespace localemix {

// Decodes the voices of a player's channels, and sums those of each channel. One thread enqueues,
// and each channel may be pulled by another. Pulling is wait-free.
class ChannelPlayout {
 public:
  explicit ChannelPlayout(int sample_rate) : sample_rate_(sample_rate) {}

  void EnqueueFrame(const ScheduledChannelFrame& frame);
  // Fills `output` with mono samples between -1 and 1.
  void PullSamples(TimePoint now, ChannelId channel_id, std::span<float> output);

 private:
  // Plays one speaker at a time.
  struct Voice {
    explicit Voice(int sample_rate) : playout(sample_rate) {}

    Playout playout;
    std::atomic<ChannelId> channel_id{};
    std::atomic<float> volume = 1;
    // The former and the new channel may be pulled at once.
    std::atomic_flag is_being_pulled;
    float applied_volume = 1;  // For the pulling thread.
    // These are for the enqueuing thread.
    PlayerId speaker_id{};
    uint32_t speaker_count = 0;
    TimePoint end_time = kDistantPast;
  };
  // A displaced voice is still playing when its successor starts.
  static constexpr size_t kMaxVoiceCount = kMaxChannelMemberships * (kMaxChannelVoices + 1);

  // Returns null if all are in use.
  Voice* AssignVoice(const ScheduledChannelFrame& frame);

  int sample_rate_;
  std::array<std::unique_ptr<Voice>, kMaxVoiceCount> voices_;
  std::atomic<size_t> voice_count_ = 0;  // They are created on demand, and never destroyed.
};

}  // namespace localemix
