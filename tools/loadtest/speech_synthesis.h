#pragma once

#include "base/result.h"
#include "workload/speech_clips.h"

namespace localemix {

// Encodes each clip of SynthesizeSampleSpeech as a microphone's frames.
Result<SpeechClips> SynthesizeSpeechClips();

}  // namespace localemix
