#pragma once

#include <filesystem>
#include <span>
#include <vector>

#include "base/result.h"
#include "codec/opus_codec.h"
#include "workload/speech_clips.h"

namespace localemix {

using Recordings = std::vector<std::vector<float>>;  // Each has 20 s of mono at 48 kHz.

// Joins the files in each directory into one recording.
Result<Recordings> LoadRecordings(std::span<const std::filesystem::path> directories);
// The default `settings` are a client's.
SpeechClips EncodeSpeech(const Recordings& recordings, const EncoderSettings& settings = {});

// Returns 20 s of interleaved stereo in which `voice_count` speakers, at positions that change
// every 2 s, have the engine's gains and an interaural delay. `sample_rate` is 24000 or 48000.
std::vector<float> MixSpeech(const SpeechClips& speech, size_t voice_count, int sample_rate);

}  // namespace localemix
