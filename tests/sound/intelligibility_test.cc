// Recorded words, judged by the correlation of their band envelopes with the original's.

#include "benchmarks/mixing/quality_measure.h"
#include "tests/sound/sound_fixture.h"
#include "tests/sound/sound_sources.h"

namespace localemix {
namespace {

constexpr size_t kEnvelopeStep = kSampleRate / 1000;
constexpr size_t kAlignmentStep = kEnvelopeStep / 8;
// Playout changes its delay gradually, so each part of this length is aligned by itself.
constexpr size_t kPartLength = kSampleRate;
constexpr size_t kMaxDelayLength = kSampleRate;

std::vector<double> ComputeEnvelope(std::span<const float> samples) {
  std::vector<double> envelope;
  for (; samples.size() >= kEnvelopeStep; samples = samples.subspan(kEnvelopeStep))
    envelope.push_back(MeasureRms(samples.first(kEnvelopeStep)));
  return envelope;
}

// Returns the part of `heard` whose envelope matches that of `original` best.
std::span<const float> FindPart(std::span<const float> original, std::span<const float> heard) {
  const std::vector<double> expected = ComputeEnvelope(original);
  std::pair<double, size_t> best;  // The score and the offset in samples.
  // Parts whose offsets are rounded to a whole step click where they join, which lowers the score.
  for (size_t phase = 0; phase < kEnvelopeStep; phase += kAlignmentStep) {
    const std::vector<double> actual = ComputeEnvelope(heard.subspan(phase));
    for (auto start = actual.begin(); start + std::ssize(expected) < actual.end(); ++start) {
      const double energy = std::inner_product(start, start + std::ssize(expected), start, 1e-12);
      const double product = std::inner_product(expected.begin(), expected.end(), start, 0.0);
      best = std::max(
          best, {product / std::sqrt(energy), phase + kEnvelopeStep * (start - actual.begin())});
    }
  }
  return heard.subspan(best.second, original.size());
}

double MeasureIntelligibility(std::span<const float> original, std::span<const float> heard) {
  Signal expected_stereo;
  Signal actual_stereo;
  for (size_t start = 0; start < original.size(); start += kPartLength) {
    const std::span part = original.subspan(start, kPartLength);
    for (const float sample : part) expected_stereo.insert(expected_stereo.end(), 2, sample);
    for (const float sample : FindPart(part, heard.subspan(start, kPartLength + kMaxDelayLength)))
      actual_stereo.insert(actual_stereo.end(), 2, sample);
  }
  return MeasureQuality(ComputeBandPowers(expected_stereo), ComputeBandPowers(actual_stereo))
      .envelope_correlation;
}

struct SpeechCase {
  const char* language;
  GameDevices devices;

  friend std::ostream& operator<<(std::ostream& stream, const SpeechCase& value) {
    return stream << value.language;
  }
};

class IntelligibilityTest : public SoundTest, public testing::WithParamInterface<SpeechCase> {};

TEST_P(IntelligibilityTest, WordsKeepTheirEnvelopes) {
  ConnectPair(GetParam().devices);
  StartTransmitting();
  const Signal words = LoadWords(GetParam().language, 6s, -26);
  speaker_->signal = [&words, start = GetElapsedSeconds()](double seconds) {
    const int64_t index = std::llround(seconds * kSampleRate) - std::llround(start * kSampleRate);
    return index >= 0 && index < std::ssize(words) ? words[index] : 0;
  };
  Signal heard = RecordListener(8s).samples;
  constexpr double kMinScore = 0.98;
  EXPECT_GT(MeasureIntelligibility(words, heard), kMinScore);

  // The limit is strict enough to detect the loss of 20 ms in every 320 ms.
  for (size_t index = 0; index < heard.size(); ++index) {
    if (index / kFrameSamples % 16 == 0) heard[index] = 0;
  }
  EXPECT_LT(MeasureIntelligibility(words, heard), kMinScore);
}

INSTANTIATE_TEST_SUITE_P(
    Speakers, IntelligibilityTest,
    testing::Values(SpeechCase{"en", {}},
                    SpeechCase{"de",
                               {.microphone = {.block_size = 1024}, .output = {.block_size = 64}}},
                    SpeechCase{"ru", {.microphone = {.block_size = 9600, .min_block_size = 2400}}},
                    SpeechCase{"el", {.output = {.block_size = 1024, .batch_period = 200ms}}}));

}  // namespace
}  // namespace localemix
