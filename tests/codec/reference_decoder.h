#pragma once

// libopus as the oracle of BatchDecoder, for its tests and its fuzzer.

#include <opus.h>

#include <algorithm>
#include <cmath>
#include <memory>
#include <utility>
#include <vector>

#include "base/random.h"
#include "base/result.h"
#include "codec/batch_decoder.h"
#include "codec/opus_codec.h"

namespace localemix {

// Follows one stream.
class ReferenceDecoder {
 public:
  explicit ReferenceDecoder(int sample_rate)
      : decoder_(opus_decoder_create(sample_rate, 1, nullptr), opus_decoder_destroy) {}

  // Decodes the payload of a finished `request`, and compares the results.
  Result<> CompareFrame(const DecodeRequest& request) {
    std::vector<float> expected(request.samples.size());
    if (!request.is_valid) {
      opus_decoder_ctl(decoder_.get(), OPUS_RESET_STATE);
      previous_peak_ = 0;
      filter_state_ = {};
    } else if (opus_decode_float(decoder_.get(), request.payload.data(), request.payload.size(),
                                 expected.data(), expected.size(), 0) != std::ssize(expected)) {
      return MakeError("libopus rejects the payload");
    }
    uint32_t final_range = 0;
    opus_decoder_ctl(decoder_.get(), OPUS_GET_FINAL_RANGE(&final_range));
    if (request.next->final_range != final_range) return MakeError("the final range differs");

    float peak = 0;
    for (const float sample : expected) peak = std::max(peak, std::abs(sample));
    const bool is_full_rate = expected.size() == kFrameSamples;
    const float tolerance =
        (is_full_rate ? kRelativeTolerance : kHalfRateTolerance) * std::max(peak, previous_peak_) +
        kAbsoluteTolerance;
    previous_peak_ = peak;
    for (size_t index = 0; index < expected.size(); ++index) {
      const float difference = request.samples[index] - expected[index];
      const float error = std::abs(is_full_rate ? difference : FilterDifference(difference));
      if (error <= tolerance) continue;  // False for NaN.
      return MakeError("sample " + std::to_string(index) + " differs by " +
                       std::to_string(error / tolerance) + " times the tolerance");
    }
    return {};
  }

 private:
  static constexpr float kRelativeTolerance = 1e-4F;
  static constexpr float kHalfRateTolerance = 1e-2F;
  static constexpr float kAbsoluteTolerance = 1e-12F;

  // At 24 kHz, BatchDecoder keeps the phase only in the band that this low-pass filter passes.
  float FilterDifference(float difference) {
    for (float& previous : filter_state_)
      difference = (difference + std::exchange(previous, difference)) / 2;
    return difference;
  }

  std::unique_ptr<OpusDecoder, void (*)(OpusDecoder*)> decoder_;
  float previous_peak_ = 0;
  std::array<float, 12> filter_state_{};
};

// Decodes one stream in order: the oracle of code that schedules frames for a BatchDecoder.
class SequentialDecoder {
 public:
  void Decode(ByteView payload, std::span<float> samples) {
    DecodeRequest request{&state_, &state_, payload, samples};
    decoder_.DecodeFrames({&request, 1});
  }

 private:
  BatchDecoder decoder_;
  DecoderState state_;
};

// Encodes a signal that switches at random between silence, tones, pulse trains and noise.
inline std::vector<Bytes> MakeVoicePayloads(uint64_t seed, size_t frame_count,
                                            const EncoderSettings& settings = {}) {
  Random random(seed);
  AudioEncoder encoder(settings);
  std::vector<Bytes> payloads(frame_count, Bytes(kMaxVoicePayloadSize));
  std::array<float, kFrameSamples> samples{};
  size_t remaining_count = 0;
  size_t waveform = 0;
  double amplitude = 0;
  double phase_step = 0;
  for (Bytes& payload : payloads) {
    for (float& sample : samples) {
      if (remaining_count-- == 0) {
        remaining_count = random() % (5 * kFrameSamples);
        waveform = random() % 4;
        amplitude = std::pow(0.001, random.DrawFraction());
        phase_step = 2 * std::pow(0.005, random.DrawFraction());
      }
      const double sine = std::sin(phase_step * static_cast<double>(remaining_count));
      const std::array values = {0.0, sine, sine > 0.99 ? 1.0 : 0.0, random.DrawFraction() - 0.5};
      sample = static_cast<float>(amplitude * values[waveform]);
    }
    payload.resize(encoder.Encode(samples, payload).size());
  }
  return payloads;
}

}  // namespace localemix
