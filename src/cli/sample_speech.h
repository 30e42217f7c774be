#pragma once

#include <vector>

#include "base/result.h"

namespace localemix {

// Runs espeak-ng for several voices. Each clip is whole mono frames at kSampleRate and -30 dBFS.
Result<std::vector<std::vector<float>>> SynthesizeSampleSpeech();

}  // namespace localemix
