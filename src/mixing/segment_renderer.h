#pragma once

#include <vector>

#include "dsp/column_set.h"
#include "mixing/segment_selection.h"

namespace localemix {

// Fades in the first 2 ms of `samples`.
void FadeIn(SampleLayout layout, float* samples);

// Gives the segments of a scene their samples. A segment that is faded or reaches its frame's tail
// needs a copy, and the others point into their frames.
class SegmentRenderer {
 public:
  explicit SegmentRenderer(SampleLayout layout) : layout_(layout) {}

  // Invalidates the samples of the previous scene.
  void StartScene(const MixWindow& window) {
    window_ = &window;
    jobs_.clear();
  }
  // Returns the source of the segment of `frame` at `column`, unless RenderSegments replaces it. In
  // a first window, the caller applies `choice.follows_gap`: fading a mix once is cheaper.
  Source AddSegment(uint32_t column, const Source& frame, SegmentChoice choice) {
    choice.follows_gap &= !window_->is_first;
    if (choice.blend == Blend::kNone && !choice.follows_gap &&
        IsInsideFrame(choice.part_index, *window_))
      return frame.SkipSamples(choice.part_index * part_size_);
    jobs_.push_back({column, choice, frame.samples});
    return {};
  }
  // Sets the copies in `sources`, which is indexed by column. With `needs_mantissas`, also erases
  // their columns from `unrounded_columns` if they can be rounded.
  void RenderSegments(bool needs_mantissas, std::span<Source> sources,
                      ColumnSet& unrounded_columns);

 private:
  struct Job {
    uint32_t column = 0;
    SegmentChoice choice;
    const float* frame_samples = nullptr;
  };

  // `samples` follows room for a whole part.
  void RenderJob(const Job& job, std::span<float> samples) const;

  SampleLayout layout_;
  size_t part_size_ = layout_.CountSamples(kPartDuration);
  const MixWindow* window_ = nullptr;
  std::vector<Job> jobs_;
  AlignedSamples samples_;
  AlignedVector<int16_t> mantissas_;
};

}  // namespace localemix
