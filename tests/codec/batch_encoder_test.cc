#include "codec/batch_encoder.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>
#include <opus.h>

#include <algorithm>
#include <random>

#include "codec/opus_codec.h"
#include "tests/codec/tone.h"

namespace localemix {
namespace {

constexpr std::array<Duration, 3> kDurations = {5ms, 10ms, 20ms};
constexpr size_t kDelay = 2 * kCodecLookAhead * kSampleRate / 1s;

// One stream of the batch encoder, decoded by libopus.
struct Stream {
  EncoderState state;
  std::vector<float> samples;
  Bytes packet;
  std::unique_ptr<OpusDecoder, void (*)(OpusDecoder*)> decoder{
      opus_decoder_create(kSampleRate, 2, nullptr), opus_decoder_destroy};

  EncodeRequest MakeRequest() { return {&state, samples, packet}; }

  // Expects that libopus reads exactly the symbols that the encoder wrote.
  std::vector<float> DecodePacket(Duration duration) {
    const int sample_count = static_cast<int>(duration * kSampleRate / 1s);
    std::vector<float> output(2 * sample_count);
    EXPECT_EQ(opus_decode_float(decoder.get(), packet.data(), static_cast<int>(packet.size()),
                                output.data(), sample_count, 0),
              sample_count);
    uint32_t final_range = 0;
    opus_decoder_ctl(decoder.get(), OPUS_GET_FINAL_RANGE(&final_range));
    EXPECT_EQ(final_range, packet.empty() ? 0 : state.final_range)
        << packet.size() << " bytes, " << duration / 1ms << " ms";
    return output;
  }
};

int GetPacketSize(Duration duration) { return static_cast<int>(40 + 3 * duration / 1ms); }

double MeasureSnrDb(std::span<const float> expected, std::span<const float> actual) {
  double signal = 0;
  double noise = 1e-30;
  for (size_t index = 0; index < actual.size(); ++index) {
    signal += std::pow(expected[index], 2);
    noise += std::pow(expected[index] - actual[index], 2);
  }
  return 10 * std::log10(signal / noise);
}

// 400 ms of the sum of `tones`, which reach the right ear 6 dB lower and 0.25 ms later.
std::vector<float> MakeSignal(int sample_rate, const std::vector<Tone>& tones) {
  std::vector<float> samples(2 * 400ms * sample_rate / 1s);
  for (const Tone& tone : tones) {
    for (size_t index = 0; 2 * index < samples.size(); ++index) {
      const size_t position = index * (kSampleRate / sample_rate);
      samples[2 * index] += tone.amplitude * std::sin(tone.GetPhase(position + 12));
      samples[2 * index + 1] += tone.amplitude / 2 * std::sin(tone.GetPhase(position));
    }
  }
  return samples;
}

std::vector<float> MakeChord(int sample_rate) {
  return MakeSignal(sample_rate, {{220, 0.3}, {554, 0.2}, {1318, 0.1}});
}

// Noise, a tone, a square wave, impulses, silence or arbitrary bits, at any level and width.
void DrawSamples(std::mt19937& random, std::span<float> samples) {
  std::uniform_real_distribution<float> uniform(-1, 1);
  const uint32_t kind = random() % 6;
  const float gain = random() % 2 == 0 ? 1 : std::exp2(16 * uniform(random) - 8);
  const float right_gain = std::round(2 * uniform(random)) / 2;
  const float width = random() % 2 == 0 ? 0 : std::pow(uniform(random), 4.0F);
  const float frequency = std::exp2(4 * uniform(random) - 3);
  for (size_t index = 0; index < samples.size(); index += 2) {
    const float sine = std::sin(frequency * static_cast<float>(index));
    const std::array<float, 6> values = {uniform(random),
                                         sine,
                                         std::copysign(1.0F, sine),
                                         random() % 200 == 0 ? 1.0F : 0,
                                         0,
                                         std::bit_cast<float>(static_cast<uint32_t>(random()))};
    samples[index] = gain * values[kind];
    samples[index + 1] = gain * (right_gain * values[kind] + width * uniform(random));
  }
}

// The parameters are Highway's target and the sample rate.
class BatchEncoderTest : public testing::TestWithParam<std::tuple<int64_t, int>> {
 protected:
  BatchEncoderTest() { hwy::SetSupportedTargetsForTest(std::get<0>(GetParam())); }
  ~BatchEncoderTest() override { hwy::SetSupportedTargetsForTest(0); }

  // Cycles through `durations` at the default bit rates. The result is aligned with `signal`.
  std::vector<float> EncodeAndDecode(std::span<const float> signal,
                                     const std::vector<Duration>& durations,
                                     const std::vector<size_t>& lost_indices = {}) const {
    Stream stream;
    std::vector<float> output;
    for (size_t index = 0; !signal.empty(); ++index) {
      const Duration duration = durations[index % durations.size()];
      stream.packet.resize(GetPacketSize(duration));
      const EncodeRequest request{&stream.state, signal.first(CountSamples(duration)),
                                  stream.packet};
      signal = signal.subspan(request.samples.size());
      EncodeBatch(sample_rate_, {&request, 1});
      if (std::ranges::count(lost_indices, index) > 0) stream.packet.clear();
      std::ranges::copy(stream.DecodePacket(duration), std::back_inserter(output));
    }
    return {output.begin() + kDelay, output.end()};
  }

  // The same with libopus as the encoder.
  std::vector<float> EncodeAndDecodeReference(std::span<const float> signal,
                                              const std::vector<Duration>& durations) const {
    AudioEncoder encoder({.channel_count = 2, .complexity = 0, .sample_rate = sample_rate_});
    AudioDecoder decoder(2);
    Bytes buffer(kMaxMixPayloadSize);
    std::vector<float> output(signal.size() * (kSampleRate / sample_rate_));
    for (size_t index = 0, offset = 0; !signal.empty(); ++index) {
      const Duration duration = durations[index % durations.size()];
      encoder.SetBitrate(8 * GetPacketSize(duration) * (1s / duration));
      const ByteView packet = encoder.Encode(signal.first(CountSamples(duration)), buffer);
      signal = signal.subspan(CountSamples(duration));
      offset += decoder.Decode(packet, std::span(output).subspan(offset)).size();
    }
    return {output.begin() + kDelay, output.end()};
  }

  // Gives new samples and a packet size to a random selection, which becomes a prefix of `streams`.
  std::vector<EncodeRequest> DrawRequests(std::span<Stream> streams, Duration duration) {
    std::ranges::shuffle(streams, random_);
    std::vector<EncodeRequest> requests;
    for (Stream& stream : streams.first(1 + random_() % streams.size())) {
      stream.samples.resize(CountSamples(duration));
      DrawSamples(random_, stream.samples);
      stream.packet.assign(
          std::clamp<size_t>(random_() % 420, kMinEncodedMixSize, kMaxMixPayloadSize), random_());
      requests.push_back(stream.MakeRequest());
    }
    return requests;
  }

  size_t CountSamples(Duration duration) const { return 2 * duration * sample_rate_ / 1s; }

  const int sample_rate_ = std::get<1>(GetParam());
  // --gtest_random_seed selects other inputs.
  std::mt19937 random_{static_cast<uint32_t>(GTEST_FLAG_GET(random_seed))};
};

TEST_P(BatchEncoderTest, LibopusReachesTheFinalRangeOfEveryPacket) {
  std::vector<Stream> streams(35);
  for (int round = 0; round < 150 && !HasFailure(); ++round) {
    const Duration duration = kDurations[random_() % 3];
    const std::vector<EncodeRequest> requests = DrawRequests(streams, duration);
    EncodeBatch(sample_rate_, requests);
    for (Stream& stream : std::span(streams).first(requests.size())) {
      EXPECT_TRUE(std::ranges::all_of(stream.DecodePacket(duration),
                                      [](float sample) { return std::isfinite(sample); }));
    }
  }
}

// The other lanes include NaN, infinities and denormals.
TEST_P(BatchEncoderTest, PacketDoesNotDependOnItsBatch) {
  std::vector<Stream> streams(20);
  for (int round = 0; round < 30; ++round) {
    const std::vector<EncodeRequest> requests = DrawRequests(streams, kDurations[round % 3]);
    std::vector<EncoderState> states(requests.size());
    for (size_t index = 0; index < requests.size(); ++index) states[index] = streams[index].state;
    EncodeBatch(sample_rate_, requests);
    for (size_t index = 0; index < requests.size(); ++index) {
      Bytes packet(streams[index].packet.size());
      const EncodeRequest request{&states[index], streams[index].samples, packet};
      EncodeBatch(sample_rate_, {&request, 1});
      ASSERT_EQ(packet, streams[index].packet) << "round " << round << ", lane " << index;
      ASSERT_EQ(states[index].energies, streams[index].state.energies);
    }
  }
}

TEST_P(BatchEncoderTest, PreservesTones) {
  for (const double hertz : {200, 620, 1500, 4000}) {
    for (const Duration duration : kDurations) {
      const std::vector<float> output =
          EncodeAndDecode(MakeSignal(sample_rate_, {{hertz, 1}}), {duration});
      EXPECT_GT(MeasureSnrDb(MakeSignal(kSampleRate, {{hertz, 1}}), output), 18)
          << hertz << " Hz, " << duration / 1ms << " ms";
    }
  }
}

TEST_P(BatchEncoderTest, PreservesLevelsUpToTheHighestBand) {
  for (const double hertz : {100, 3000, 7000, 9000, 11000}) {
    const Tone tone{hertz, 0.5};
    const std::vector<float> output = EncodeAndDecode(MakeSignal(sample_rate_, {tone}), {20ms});
    EXPECT_NEAR(std::abs(tone.MeasureChannel(output, 0)), 0.5, 0.05) << hertz << " Hz";
  }
}

// The limits are about the smallest differences that a listener notices: 0.05 radians are 10
// microseconds at 800 Hz.
TEST_P(BatchEncoderTest, PreservesInterauralLevelAndDelay) {
  constexpr int kChordCount = 10;
  for (const Duration duration : kDurations) {
    double level_error = 0;
    double phase_error = 0;
    for (int index = 0; index < kChordCount; ++index) {
      const double hertz = 151 + 21 * index;
      const std::vector<Tone> tones = {{hertz, 0.3}, {2.3 * hertz, 0.2}, {4.3 * hertz, 0.2}};
      const std::vector<float> output =
          EncodeAndDecode(MakeSignal(sample_rate_, tones), {duration});
      for (const Tone& tone : tones) {
        const std::complex ratio = tone.MeasureChannel(output, 0) / tone.MeasureChannel(output, 1);
        level_error += std::pow(20 * std::log10(std::abs(ratio) / 2), 2);
        phase_error += std::pow(std::arg(ratio) - tone.GetPhase(12), 2);
      }
    }
    EXPECT_LT(std::sqrt(level_error / (3 * kChordCount)), 0.5) << duration / 1ms << " ms";
    EXPECT_LT(std::sqrt(phase_error / (3 * kChordCount)), 0.05) << duration / 1ms << " ms";
  }
}

TEST_P(BatchEncoderTest, ChangesDurationAsSmoothlyAsLibopus) {
  const auto measure_worst_snr_db = [](std::span<const float> output) {
    constexpr size_t kWindowSize = 2 * kDelay;
    const std::vector<float> expected = MakeChord(kSampleRate);
    double worst = INFINITY;
    for (size_t start = 2 * kFrameSamples; start + kWindowSize <= output.size(); start += kDelay) {
      worst = std::min(worst, MeasureSnrDb(std::span(expected).subspan(start),
                                           output.subspan(start, kWindowSize)));
    }
    return worst;
  };
  const std::vector<Duration> durations = {20ms, 5ms, 10ms, 20ms, 10ms, 5ms, 5ms, 5ms};
  const std::vector<float> signal = MakeChord(sample_rate_);
  EXPECT_GT(measure_worst_snr_db(EncodeAndDecode(signal, durations)),
            measure_worst_snr_db(EncodeAndDecodeReference(signal, durations)) - 1);
}

TEST_P(BatchEncoderTest, DecoderConvergesAfterPacketLoss) {
  const std::vector<float> signal = MakeChord(sample_rate_);
  for (const Duration duration : kDurations) {
    const std::vector<float> expected = EncodeAndDecode(signal, {duration});
    const std::vector<float> output = EncodeAndDecode(signal, {duration}, {0, 3, 4});
    const size_t start = 2 * (5 * duration + 120ms) * kSampleRate / 1s;
    EXPECT_LT(MeasureSnrDb(expected, output), 30);
    EXPECT_GT(MeasureSnrDb(std::span(expected).subspan(start), std::span(output).subspan(start)),
              40);
  }
}

TEST_P(BatchEncoderTest, SilenceAndInvalidSamplesDecodeToSilence) {
  for (const float value : {0.0F, NAN, INFINITY, -1e30F, 1e-40F}) {
    std::vector<float> signal = MakeChord(sample_rate_);
    std::fill_n(&signal[CountSamples(100ms)], CountSamples(100ms), value);
    const std::vector<float> output = EncodeAndDecode(signal, {20ms});
    constexpr size_t kFrameSize = 2 * kFrameSamples;
    for (const float sample : std::span(output).subspan(7 * kFrameSize, 2 * kFrameSize))
      ASSERT_NEAR(sample, 0, 1e-9) << value;
    const std::vector<float> expected = MakeChord(kSampleRate);
    EXPECT_GT(MeasureSnrDb(std::span(expected).subspan(10 * kFrameSize),
                           std::span(output).subspan(10 * kFrameSize, kFrameSize)),
              12)
        << value;
  }
}

INSTANTIATE_TEST_SUITE_P(AllTargets, BatchEncoderTest,
                         testing::Combine(testing::ValuesIn(hwy::SupportedAndGeneratedTargets()),
                                          testing::Values(24000, 48000)),
                         [](const auto& test) {
                           return std::string(hwy::TargetName(std::get<0>(test.param))) + "_" +
                                  std::to_string(std::get<1>(test.param));
                         });

}  // namespace
}  // namespace localemix
