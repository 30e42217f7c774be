#pragma once

#include <vector>

#include "mixing/scene.h"

namespace localemix {

// The columns of a scene that one listener hears.
struct VoiceSelection {
  std::span<const uint32_t> columns;  // Ascending.
  const ColumnVolumes& volumes;
  size_t refused_count = 0;
};

// Applies the range, blocks, volumes and load limits, and sends the notices that they call for.
class VoiceSelector {
 public:
  explicit VoiceSelector(const MixContext& context) : context_(context) {}

  // The result is valid until the next call.
  VoiceSelection SelectVoices(const Scene& scene, const MixListener& listener);
  // Returns the columns of the last selection within `radius` metres.
  std::span<const uint32_t> ListNearColumns(float radius);

 private:
  void SetVolumes(const Scene& scene, const MixListener& listener);
  float CheckSegment(const SceneSegment& segment, const MixListener& listener,
                     bool is_in_range) const;
  // Keeps a subset of `columns` at their front, and returns its size.
  size_t RefuseFarthest(const Scene& scene, const MixListener& listener,
                        std::span<uint32_t> columns);
  float FindRefusalDistance(const Scene& scene, std::span<const uint32_t> columns,
                            Duration age) const;

  const MixContext& context_;
  ColumnVolumes volumes_;
  std::vector<uint32_t> columns_;
  std::vector<uint32_t> near_columns_;
  std::vector<uint32_t> excluded_tags_;
};

}  // namespace localemix
