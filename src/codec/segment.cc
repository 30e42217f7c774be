#include "codec/segment.h"

#include <algorithm>

namespace localemix {

void RenderSegment(std::span<const float> frame, int part_index, Blend blend,
                   std::span<float> segment) {
  const int frame_size = static_cast<int>(frame.size());
  const int size = static_cast<int>(segment.size());
  const int offset = part_index * frame_size / kPartsPerFrame;
  const int frame_end = std::clamp(frame_size - offset, 0, size);
  const int tail_end = std::clamp(2 * frame_size - offset, 0, size);

  for (int index = 0; index < frame_end; ++index) segment[index] = frame[offset + index];
  const float tail_slope = 1.0F / static_cast<float>(frame_size);
  for (int index = frame_end; index < tail_end; ++index) {
    const int source_index = 2 * frame_size - 1 - offset - index;
    segment[index] = frame[source_index] * static_cast<float>(source_index + 1) * tail_slope;
  }
  std::fill(segment.begin() + tail_end, segment.end(), 0.0F);

  if (blend == Blend::kNone) return;
  const float first_weight = GetBlendWeight(blend, 0);
  const float slope = (GetBlendWeight(blend, 1) - first_weight) / static_cast<float>(size);
  for (int index = 0; index < size; ++index) {
    segment[index] *= first_weight + slope * static_cast<float>(index);
  }
}

}  // namespace localemix
