#include "sdk/playout_renderer.h"

#include <algorithm>
#include <utility>

#include "sdk/playout_timeline.h"
#include "sdk/sample_time.h"

namespace localemix {

void PlayoutRenderer::EnqueueMix(const ScheduledMix& mix) {
  if (mix.payload.size() > kMaxMixPayloadSize) return;
  QueuedMix queued{ToSampleIndex(mix.play_time), ToSampleIndex(mix.play_time + mix.duration),
                   mix.fencing_token, static_cast<size_t>(ToSamples(mix.overlap))};
  queued.payload.assign(mix.payload.begin(), mix.payload.end());
  queue_.TryPush(queued);  // Full only while the game pulls nothing.
}

void PlayoutRenderer::RenderSamples(std::span<float> output) {
  while (!output.empty()) {
    const QueuedMix* mix = queue_.PeekFront();
    if (mix && IsDue(*mix)) {
      const bool is_expired = decoder_.IsSilent() && mix->end <= position_;
      if (!is_expired) StartMix(*mix);
      queue_.PopFront();
      continue;
    }
    size_t length = output.size() / kOutputChannels;
    if (mix && mix->start > position_) length = std::min<size_t>(length, mix->start - position_);
    length = decoder_.ReadSamples(output.first(kOutputChannels * length));
    output = output.subspan(kOutputChannels * length);
    position_ += static_cast<int64_t>(length);
  }
}

double PlayoutRenderer::GetLateness(int64_t scheduled_index) const {
  return static_cast<double>(position_ - scheduled_index) +
         static_cast<double>(decoder_.GetBufferedLength());
}

bool PlayoutRenderer::IsDue(const QueuedMix& mix) const {
  // A mix replaces the end of its predecessor before any of that is played.
  if (mix.start <= position_ || (mix.overlap_length > 0 && !decoder_.IsConcealing() &&
                                 decoder_.GetBufferedLength() >= mix.overlap_length))
    return decoder_.CanAppendMix();
  return decoder_.GetBufferedLength() == 0 && !decoder_.IsSilent() &&
         ChooseJoin(GetLateness(mix.start)) == MixJoin::kContiguous;
}

void PlayoutRenderer::StartMix(const QueuedMix& mix) {
  const bool is_underrun = decoder_.IsConcealing();
  if (ChooseJoin(GetLateness(mix.start)) == MixJoin::kSpliced) decoder_.InterruptConcealment();
  decoder_.AppendMix(mix.fencing_token, mix.payload, mix.overlap_length);
  while (ChooseJoin(GetLateness(mix.end)) == MixJoin::kSpliced) {
    if (decoder_.SkipPitchPeriods(static_cast<size_t>(GetLateness(mix.end))) == 0) break;
  }
  if (const double lateness = GetLateness(mix.end); ChooseJoin(lateness) == MixJoin::kContiguous) {
    if (std::exchange(is_catching_up_, false) && IsWorthCutting(lateness))
      decoder_.SkipSamples(static_cast<size_t>(lateness));
  }
  is_catching_up_ |= is_underrun;
  speed_ = ChoosePlayoutSpeed(GetLateness(mix.end));
}

}  // namespace localemix
