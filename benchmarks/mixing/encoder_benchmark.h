#pragma once

#include <span>

#include "mixing/mix_engine.h"

namespace localemix {

// Prints the time of a batch for each mix length and batch size, and that of libopus for one mix.
// Each stream encodes another part of `mix`, which is interleaved stereo at `config.sample_rate`.
void MeasureEncoder(std::span<const float> mix, const MixEngineConfig& config);

}  // namespace localemix
