#pragma once

// A stereo Opus encoder (CELT only) with one stream in each SIMD lane. See docs/audio.md.

#include <array>
#include <span>

#include "base/bytes.h"

namespace localemix {

// With fewer bytes, the band energies might not fit.
inline constexpr size_t kMinEncodedMixSize = 40;

// What a stream keeps between its packets. Value-initialized, it starts a new stream.
struct EncoderState {
  static constexpr int kEnergyCount = 48;  // 21 bands of 2 channels, padded to whole vectors.

  // The last 2.5 ms of input and a few samples before them, interleaved.
  std::array<float, 2 * 128> history{};
  std::array<float, kEnergyCount> energies{};  // As the decoder has them.
  float loss_distortion = 0;  // The squared error of `energies` after a lost packet.
  int32_t coded_band_count = 0;
  uint32_t final_range = 0;  // Equals OPUS_GET_FINAL_RANGE of a decoder after the last packet.
};

struct EncodeRequest {
  EncoderState* state = nullptr;
  // Interleaved stereo with a full scale of 1. NaN and magnitudes over 65,536 count as 0.
  std::span<const float> samples;
  // Filled completely. Its size is from kMinEncodedMixSize to kMaxMixPayloadSize.
  MutableByteView packet;
};

// Encodes any number of `requests` of distinct streams. All must have the same duration: 5, 10 or
// 20 ms. `sample_rate` is 24000 or 48000, and constant in a stream. A packet does not depend on the
// other requests. Thread-safe; needs about 300 KiB of stack.
void EncodeBatch(int sample_rate, std::span<const EncodeRequest> requests);

}  // namespace localemix
