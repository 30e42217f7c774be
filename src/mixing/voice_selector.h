#pragma once

#include <vector>

#include "mixing/scene.h"

namespace localemix {

// The columns of a scene that one listener hears.
struct VoiceSelection {
  std::span<const uint32_t> columns;  // Ascending.
  std::span<const float> volumes;     // By column. 0 for those that are not heard.
  std::span<const float> distances;   // By column.
  size_t refused_count = 0;
};

// Applies the range, blocks, volumes and load limits, and sends the notices that they call for.
class VoiceSelector {
 public:
  explicit VoiceSelector(const MixContext& context) : context_(context) {}

  // The result is valid until the next call.
  VoiceSelection SelectVoices(const Scene& scene, const MixListener& listener);

 private:
  // Each of these two keeps a subset of `columns` at their front, and returns its size.
  size_t KeepAudible(const Scene& scene, const MixListener& listener, std::span<uint32_t> columns);
  size_t RefuseFarthest(const Scene& scene, const MixListener& listener,
                        std::span<uint32_t> columns);
  float CheckSegment(const SceneSegment& segment, const MixListener& listener,
                     bool is_in_range) const;
  float FindRefusalDistance(const Scene& scene, std::span<const uint32_t> columns,
                            Duration age) const;

  const MixContext& context_;
  std::vector<uint32_t> columns_;
  AlignedSamples volumes_;
  AlignedSamples distances_;
};

}  // namespace localemix
