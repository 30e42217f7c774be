#pragma once

#include "base/result.h"
#include "workload/speech_clips.h"

namespace localemix {

// Runs espeak-ng for several voices, and encodes each at -30 dBFS as a microphone's frames.
Result<SpeechClips> SynthesizeSpeechClips();

}  // namespace localemix
