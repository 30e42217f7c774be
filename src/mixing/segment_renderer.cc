#include "mixing/segment_renderer.h"

#include "base/prefetch.h"

namespace localemix {

void FadeIn(SampleLayout layout, float* samples) {
  const size_t size = layout.CountSamples(2ms);
  for (size_t index = 0; index < size; ++index) {
    samples[index] *= static_cast<float>(index) / static_cast<float>(size);
  }
}

void SegmentRenderer::RenderSegments(bool needs_mantissas, std::span<Source> sources,
                                     ColumnSet& unrounded_columns) {
  const size_t size = layout_.CountSamples(window_->length * kSlotDuration);
  const size_t padded_size = RoundUp(size, kTileSamples);
  const size_t lead_size = RoundUp(part_size_, kMaxLanes);
  const size_t stride = lead_size + padded_size;
  if (samples_.size() < jobs_.size() * stride) samples_.resize(jobs_.size() * stride);
  if (needs_mantissas && mantissas_.size() < jobs_.size() * padded_size)
    mantissas_.resize(jobs_.size() * padded_size);
  for (size_t index = 0; index < jobs_.size(); ++index) {
    if (index + 1 < jobs_.size())
      PrefetchBytes(jobs_[index + 1].frame_samples, kPartsPerFrame * part_size_ * sizeof(float));
    const std::span samples(&samples_[index * stride + lead_size], padded_size);
    RenderJob(jobs_[index], samples.first(size));
    std::ranges::fill(samples.subspan(size), 0.0F);
    Source& source = sources[jobs_[index].column];
    source.samples = samples.data();
    if (!needs_mantissas) continue;
    int16_t* mantissas = &mantissas_[index * padded_size];
    source.mantissas = mantissas;
    source.step = QuantizeSamples(samples, mantissas);
    if (source.step > 0) unrounded_columns.EraseColumn(jobs_[index].column);
  }
}

void SegmentRenderer::RenderJob(const Job& job, std::span<float> samples) const {
  const SegmentChoice choice = job.choice;
  const std::span frame(job.frame_samples, kPartsPerFrame * part_size_);
  RenderSegment(frame, choice.part_index, choice.blend, samples);
  if (choice.follows_gap) FadeIn(layout_, samples.data());

  constexpr size_t kPadding = SampleLayout::kPadding;
  const size_t offset = choice.part_index * part_size_;
  if (choice.follows_gap || choice.blend == Blend::kFadeIn) {
    std::fill_n(samples.data() - kPadding, kPadding, 0.0F);
  } else if (offset <= frame.size()) {
    std::copy_n(frame.data() + offset - kPadding, kPadding, samples.data() - kPadding);
  } else {
    RenderSegment(frame, choice.part_index - 1, Blend::kNone,
                  {samples.data() - part_size_, part_size_});
  }
}

}  // namespace localemix
