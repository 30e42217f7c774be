#include <fmt/format.h>

#include <functional>

#include "benchmarks/mixing/benchmarks.h"
#include "benchmarks/mixing/quality_measure.h"
#include "benchmarks/mixing/speech.h"
#include "benchmarks/mixing/test_signals.h"
#include "codec/batch_encoder.h"
#include "codec/opus_codec.h"

namespace localemix {
namespace {

struct Candidate {
  int sample_rate = 0;
  int bitrate = 0;
  Duration duration{};
  std::optional<int> libopus_complexity;  // Empty for the batch encoder.
};

// The default of Janus AudioBridge.
constexpr Candidate kReference{48000, 99000, 20ms, 4};

// Each is run with both encoders. The first three are the mixer's default.
constexpr std::array<Candidate, 8> kCandidates = {{
    {24000, 40000, 20ms},
    {24000, 56000, 10ms},
    {24000, 88000, 5ms},
    {24000, 16000, 20ms},
    {24000, 32000, 20ms},
    {24000, 64000, 20ms},
    {48000, 64000, 20ms},
    {48000, 128000, 20ms},
}};

// Returns the decoded `mix` at 48 kHz, without the codec's delay.
std::vector<float> EncodeAndDecode(std::span<const float> mix, const Candidate& candidate) {
  AudioEncoder encoder(
      {2, candidate.libopus_complexity.value_or(0), candidate.bitrate, candidate.sample_rate});
  EncoderState state;
  AudioDecoder decoder(2);
  const size_t input_size = 2 * candidate.duration * candidate.sample_rate / 1s;
  const size_t ratio = kSampleRate / candidate.sample_rate;
  Bytes buffer(candidate.libopus_complexity ? kMaxMixPayloadSize
                                            : candidate.duration * (candidate.bitrate / 8) / 1s);
  std::vector<float> decoded(mix.size() * ratio);
  for (size_t offset = 0; offset < mix.size(); offset += input_size) {
    const EncodeRequest request{&state, mix.subspan(offset, input_size), buffer};
    ByteView payload = buffer;
    if (candidate.libopus_complexity) {
      payload = encoder.Encode(request.samples, buffer);
    } else {
      EncodeBatch(candidate.sample_rate, {&request, 1});
    }
    decoder.Decode(payload, std::span(decoded).subspan(offset * ratio));
  }
  decoded.erase(decoded.begin(), decoded.begin() + 2 * kCodecLookAhead * kSampleRate / 1s);
  return decoded;
}

void CompareCandidates(std::string_view name,
                       const std::function<std::vector<float>(int)>& make_signal) {
  const std::vector<float> fullband_mix = make_signal(kSampleRate);
  const std::vector<float> half_rate_mix = make_signal(kSampleRate / 2);
  const BandPowers original = ComputeBandPowers(fullband_mix);
  std::optional<Quality> reference;
  const auto print_row = [&](const Candidate& candidate) {
    std::vector<float> samples = EncodeAndDecode(
        candidate.sample_rate == kSampleRate ? fullband_mix : half_rate_mix, candidate);
    const Quality quality = MeasureQuality(original, ComputeBandPowers(samples));
    reference = reference.value_or(quality);
    std::ranges::transform(samples, fullband_mix, samples.begin(), std::minus());
    fmt::print("{:9} {:3} {:6} {:2} {:7} | {:11.4f} {:8.2f} {:13.2f} {:6.1f} {}\n", name,
               candidate.sample_rate / 1000, candidate.bitrate / 1000, candidate.duration / 1ms,
               candidate.libopus_complexity ? "libopus" : "batch", quality.envelope_correlation,
               quality.level_error_db, quality.interaural_error_db,
               MeasureSignalToNoiseDb(original, ComputeBandPowers(samples)),
               quality.IsEqualTo(*reference) ? "equal" : "worse");
  };
  print_row(kReference);
  for (Candidate candidate : kCandidates) {
    print_row(candidate);
    candidate.libopus_complexity = 0;
    print_row(candidate);
  }
}

}  // namespace

void RunQualityBenchmark(const SpeechClips& speech) {
  fmt::print("signal    kHz kbit/s ms encoder | correlation level_db interaural_db snr_db\n");
  for (const size_t voice_count : {1, 5, 40}) {
    CompareCandidates(fmt::format("voices_{}", voice_count),
                      [&](int sample_rate) { return MixSpeech(speech, voice_count, sample_rate); });
  }
  CompareCandidates("tones", SynthesizeTones);
  CompareCandidates("impulses", SynthesizeImpulses);
  CompareCandidates("music", SynthesizeMusic);
}

}  // namespace localemix
