#pragma once

#include <vector>

#include "mixing/mix_renderer.h"

namespace localemix {

// Inserts into `columns` those of the listener's filtered speakers.
void InsertFilteredColumns(const Scene& scene, MixListener& listener, ColumnSet& columns);

// Renders the voices of a mix that have a low-pass filter. Each is filtered after its gains and ear
// cues, so that one filter continues through all of the speaker's segments.
class FilterRenderer {
 public:
  explicit FilterRenderer(SampleLayout layout) : layout_(layout) {}

  // As ComputeTaps, but one tap holds all filtered voices. It is valid until the next call.
  void ComputeFilteredTaps(const Scene& scene, std::span<const ColumnGains> gains,
                           std::span<const uint32_t> near_columns, const Perspective& current,
                           const Perspective& previous, MixListener& listener, MixTaps& taps);

 private:
  SampleLayout layout_;
  MixRenderer renderer_{layout_};
  AlignedSamples samples_ = AlignedSamples(2 * kFrameSamples);
  std::vector<ColumnGains> gains_;      // Of the columns that are not rendered yet.
  std::vector<ColumnGains> own_gains_;  // Of one speaker.
  std::vector<uint32_t> near_columns_;
};

}  // namespace localemix
