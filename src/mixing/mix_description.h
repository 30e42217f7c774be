#pragma once

#include <vector>

#include "mixing/crowd_describer.h"
#include "mixing/voice_selector.h"

namespace localemix {

// Tells a client which frames each mix holds, so that it can report those that are over budget.
class MixDescriber {
 public:
  explicit MixDescriber(const MixContext& context) : context_(context) {}

  // Call before the first DescribeMix of each scene.
  void StartScene() { crowd_.StartScene(); }

  // Fills the fields of `mix` other than its payload, emits its CrowdUpdates, and shows the delay
  // of each summarized speaker to the listener's MixPlanner. In a
  // crowd, the levels of `near_columns` are sampled more often.
  void DescribeMix(const Scene& scene, const VoiceSelection& selection,
                   std::span<const uint32_t> near_columns, MixListener& listener, Mix& mix);

 private:
  struct Job;

  const MixContext& context_;
  CrowdDescriber crowd_{context_};
};

// Appends the segment of each of `gains` to `manifest`.
void WriteManifest(const Scene& scene, std::span<const ColumnGains> gains,
                   std::vector<ManifestEntry>& manifest);

}  // namespace localemix
