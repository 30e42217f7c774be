#pragma once

#include "checker/mix_sampler.h"
#include "checker/violation_log.h"
#include "workload/speech_clips.h"

namespace localemix {

// Decodes a MixSampler's non-empty excerpt of Opus mixes, and builds a reference mix from their
// manifests and the speakers' own frames. Adds a kWrongSamples for each channel in which the two
// differ in waveform or level.
void CheckAgainstReferenceMix(const SpeechClips& speech, std::span<const StoredMix> excerpt,
                              ViolationLog& log);

}  // namespace localemix
