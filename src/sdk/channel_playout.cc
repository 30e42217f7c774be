#include "sdk/channel_playout.h"

#include <algorithm>

namespace localemix {
namespace {

// After a voice's last frame, its concealment has faded.
constexpr Duration kFadeTime = 4 * kFrameDuration;
// By then even the largest blocks of its channel have been pulled.
constexpr Duration kReassignmentDelay = 3s;

}  // namespace

void ChannelPlayout::EnqueueFrame(const ScheduledChannelFrame& frame) {
  Voice* voice = AssignVoice(frame);
  if (voice == nullptr) return;
  if (std::exchange(voice->speaker_id, frame.speaker_id) != frame.speaker_id)
    ++voice->speaker_count;
  voice->end_time = frame.play_time + kFrameDuration;
  voice->volume = frame.volume;
  voice->channel_id = frame.channel_id;
  voice->playout.EnqueueMix({.play_time = frame.play_time,
                             .fencing_token = voice->speaker_count,
                             .duration = kFrameDuration,
                             .payload = frame.payload});
}

void ChannelPlayout::PullSamples(TimePoint now, ChannelId channel_id, std::span<float> output) {
  std::ranges::fill(output, 0.0F);
  for (const std::unique_ptr<Voice>& voice : std::span(voices_).first(voice_count_)) {
    if (voice->channel_id != channel_id || voice->is_being_pulled.test_and_set()) continue;
    const float volume = voice->volume;
    voice->playout.AddMonoSamples(now, std::exchange(voice->applied_volume, volume), volume,
                                  output);
    voice->is_being_pulled.clear();
  }
  for (float& sample : output) sample = std::clamp(sample, -1.0F, 1.0F);
}

ChannelPlayout::Voice* ChannelPlayout::AssignVoice(const ScheduledChannelFrame& frame) {
  Voice* free_voice = nullptr;
  for (const std::unique_ptr<Voice>& voice : std::span(voices_).first(voice_count_)) {
    const bool has_same_channel = voice->channel_id == frame.channel_id;
    if (has_same_channel && voice->speaker_id == frame.speaker_id) return voice.get();
    if (frame.play_time >= voice->end_time + (has_same_channel ? kFadeTime : kReassignmentDelay) &&
        (free_voice == nullptr || has_same_channel))
      free_voice = voice.get();
  }
  if (free_voice != nullptr || voice_count_ == voices_.size()) return free_voice;
  voices_[voice_count_] = std::make_unique<Voice>(sample_rate_);
  return voices_[voice_count_++].get();
}

}  // namespace localemix
