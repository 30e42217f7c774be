#include <fmt/format.h>

#include "benchmarks/mixing/benchmarks.h"
#include "benchmarks/mixing/quality_measure.h"
#include "benchmarks/mixing/speech.h"
#include "codec/opus_codec.h"

namespace localemix {
namespace {

struct Candidate {
  int sample_rate = 0;
  int complexity = 0;
  int bitrate = 0;
  Duration duration = kFrameDuration;
};

// The first is the reference: the default of Janus AudioBridge.
constexpr std::array<Candidate, 16> kCandidates = {{
    {48000, 4, 99000},
    {48000, 1, 64000},
    {48000, 0, 64000},
    {48000, 0, 48000},
    {48000, 0, 40000},
    {24000, 0, 64000},
    {24000, 0, 48000},
    {24000, 0, 40000},
    {24000, 0, 32000},
    {24000, 0, 24000},
    {24000, 0, 40000, 10ms},
    {24000, 0, 48000, 10ms},
    {24000, 0, 56000, 10ms},
    {24000, 0, 48000, 5ms},
    {24000, 0, 64000, 5ms},
    {24000, 0, 88000, 5ms},
}};

struct Outcome {
  std::vector<float> decoded;
  double encode_seconds = 0;  // For each 20 ms.
};

Outcome EncodeAndDecode(std::span<const float> mix, const Candidate& candidate) {
  AudioEncoder encoder({2, candidate.complexity, candidate.bitrate, candidate.sample_rate});
  AudioDecoder decoder(2);
  const size_t input_size = 2 * candidate.duration * candidate.sample_rate / 1s;
  const size_t ratio = kSampleRate / candidate.sample_rate;
  std::array<uint8_t, kMaxMixPayloadSize> buffer{};
  Outcome outcome{std::vector<float>(mix.size() * ratio)};
  for (size_t offset = 0; offset < mix.size(); offset += input_size) {
    ByteView payload;
    outcome.encode_seconds +=
        MeasureSeconds([&] { payload = encoder.Encode(mix.subspan(offset, input_size), buffer); });
    decoder.Decode(payload, std::span(outcome.decoded).subspan(offset * ratio));
  }
  outcome.encode_seconds *= 2.0 * kFrameSamples / static_cast<double>(outcome.decoded.size());
  const auto start = outcome.decoded.begin();
  outcome.decoded.erase(start, start + 2 * kCodecLookAhead * kSampleRate / 1s);
  return outcome;
}

}  // namespace

void RunQualityBenchmark(const SpeechClips& speech) {
  fmt::print("voices kHz complexity kbit/s ms | encode_us correlation level_db interaural_db\n");
  for (const size_t voice_count : {1, 5, 40}) {
    const std::vector<float> fullband_mix = MixSpeech(speech, voice_count, kSampleRate);
    const std::vector<float> half_rate_mix = MixSpeech(speech, voice_count, kSampleRate / 2);
    const BandPowers original = ComputeBandPowers(fullband_mix);
    std::optional<Quality> reference;
    for (const Candidate& candidate : kCandidates) {
      const Outcome outcome = EncodeAndDecode(
          candidate.sample_rate == kSampleRate ? fullband_mix : half_rate_mix, candidate);
      const Quality quality = MeasureQuality(original, ComputeBandPowers(outcome.decoded));
      reference = reference.value_or(quality);
      fmt::print("{:6} {:3} {:10} {:6} {:2} | {:9.1f} {:11.4f} {:8.2f} {:13.2f} {}\n", voice_count,
                 candidate.sample_rate / 1000, candidate.complexity, candidate.bitrate / 1000,
                 candidate.duration / 1ms, outcome.encode_seconds * 1e6,
                 quality.envelope_correlation, quality.level_error_db, quality.interaural_error_db,
                 quality.IsEqualTo(*reference) ? "equal" : "worse");
    }
  }
}

}  // namespace localemix
