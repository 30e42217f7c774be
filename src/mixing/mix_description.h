#pragma once

#include <vector>

#include "mixing/voice_selector.h"

namespace localemix {

// Fills the fields of `mix` other than its payload, and shows the delay of each summarized speaker
// to the listener's length policy. Speakers within `near_radius` metres are summarized more often.
void DescribeMix(const Scene& scene, const VoiceSelection& selection, float near_radius,
                 TimePoint now, MixListener& listener, Mix& mix);

// Appends each selected segment to `manifest`. Rows 0 and 1 of `gains` are the listener's.
void WriteManifest(const Scene& scene, const VoiceSelection& selection, MatrixView gains,
                   std::vector<ManifestEntry>& manifest);

}  // namespace localemix
