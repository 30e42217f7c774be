#pragma once

#include <filesystem>
#include <span>
#include <vector>

#include "base/result.h"
#include "workload/speech_clips.h"

namespace localemix {

// Makes one clip of about 20 s from the recordings in each directory, encoded as a client would.
Result<SpeechClips> LoadSpeech(std::span<const std::filesystem::path> directories);

// Returns 20 s of interleaved stereo in which `voice_count` speakers, at positions that change
// every 2 s, have the engine's gains and an interaural delay. `sample_rate` is 24000 or 48000.
std::vector<float> MixSpeech(const SpeechClips& speech, size_t voice_count, int sample_rate);

}  // namespace localemix
