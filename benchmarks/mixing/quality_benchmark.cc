#include <fmt/format.h>

#include <functional>

#include "benchmarks/mixing/benchmarks.h"
#include "benchmarks/mixing/quality_measure.h"
#include "benchmarks/mixing/speech.h"
#include "benchmarks/mixing/test_signals.h"
#include "codec/batch_decoder.h"
#include "codec/batch_encoder.h"
#include "codec/opus_codec.h"
#include "dsp/kernel.h"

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

// Returns the stereo mix at 24 kHz of one voice in front of its listener.
std::vector<float> DecodeVoice(std::span<const Bytes> frames, bool uses_libopus) {
  AudioDecoder libopus(1, kSampleRate / 2);
  BatchDecoder decoder;
  DecoderState state;
  std::vector<float> samples(kFrameSamples / 2);
  std::vector<float> mix;
  for (const Bytes& frame : frames) {
    DecodeRequest request{&state, &state, frame, samples};
    if (uses_libopus) {
      libopus.Decode(frame, samples);
    } else {
      decoder.DecodeFrames({&request, 1});
    }
    for (const float sample : samples) mix.insert(mix.end(), 2, sample);
  }
  return mix;
}

// The mean excess of the level in 2.5 ms over that of `original`, in the 10 ms before each onset of
// 15 dB. The measures of Quality cannot see this pre-echo.
double MeasurePreEchoDb(std::span<const float> original, std::span<const float> decoded) {
  constexpr size_t kBlockSize = 2 * kSlotSamples;
  constexpr size_t kLeadCount = 4;
  const auto get_level = [](std::span<const float> samples, size_t block) {
    constexpr float kFloor = 2.5e-7F;  // 40 dB below the speech.
    const std::span values = samples.subspan(block * kBlockSize, kBlockSize);
    return 10 * std::log10(ComputeMeanSquare(values) + kFloor);
  };
  double sum = 0;
  size_t count = 0;
  for (size_t onset = kLeadCount; onset < decoded.size() / kBlockSize; ++onset) {
    float max_lead_level = -INFINITY;
    for (size_t lead = onset - kLeadCount; lead < onset; ++lead)
      max_lead_level = std::max(max_lead_level, get_level(original, lead));
    if (max_lead_level + 15 > get_level(original, onset)) continue;
    for (size_t lead = onset - kLeadCount; lead < onset; ++lead)
      sum += std::max(get_level(decoded, lead) - get_level(original, lead), 0.0F);
    count += kLeadCount;
  }
  return sum / static_cast<double>(std::max<size_t>(count, 1));
}

void PrintVoiceQuality(const Recordings& recordings, const EncoderSettings& settings,
                       bool uses_libopus) {
  std::vector<Bytes> frames;
  for (const std::vector<Bytes>& clip : EncodeSpeech(recordings, settings).clips)
    frames.insert(frames.end(), clip.begin(), clip.end());
  std::vector<float> samples = EncodeAndDecode(DecodeVoice(frames, uses_libopus), kCandidates[0]);
  samples.erase(samples.begin(), samples.begin() + 2 * kSlotSamples);  // The first look-ahead.
  std::vector<float> input;
  for (const std::vector<float>& recording : recordings) {
    for (const float sample : recording) input.insert(input.end(), 2, sample);
  }
  input.resize(samples.size());
  const BandPowers original = ComputeBandPowers(input);
  const Quality quality = MeasureQuality(original, ComputeBandPowers(samples));
  const double pre_echo_db = MeasurePreEchoDb(input, samples);
  std::ranges::transform(samples, input, samples.begin(), std::minus());
  fmt::print("{:10} {:6} {:7} | {:11.4f} {:8.2f} {:6.2f} {:11.2f}\n", settings.complexity,
             settings.bitrate / 1000, uses_libopus ? "libopus" : "batch",
             quality.envelope_correlation, quality.level_error_db,
             MeasureSignalToNoiseDb(original, ComputeBandPowers(samples)), pre_echo_db);
}

}  // namespace

void RunVoiceQualityBenchmark(const Recordings& recordings) {
  fmt::print("complexity kbit/s decoder | correlation level_db snr_db pre_echo_db\n");
  PrintVoiceQuality(recordings, {.complexity = 5}, /*uses_libopus=*/true);
  for (const int complexity : {5, 1, 0})
    PrintVoiceQuality(recordings, {.complexity = complexity}, /*uses_libopus=*/false);
  PrintVoiceQuality(recordings, {.complexity = 0, .bitrate = 34000}, /*uses_libopus=*/false);
}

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
