#include <cmath>
#include <deque>
#include <numbers>

#include "base/random.h"
#include "checker/gain_check.h"
#include "codec/opus_codec.h"
#include "codec/tagged_codec.h"
#include "tests/checker/synthetic_run.h"

namespace localemix {
namespace {

class SampleCheckTest : public SyntheticRun {
 protected:
  // Gives every mix the payload that its manifest describes.
  void EncodeTaggedMixes() {
    setup.codec = Codec::kTagged;
    for (PlayedMix& mix : mixes) {
      const ManifestEntry& entry = mix.frames[0].entry;
      std::array<float, 20> voice{};
      ExpandTaggedFrame({entry.speaker_id, entry.sequence}, voice);
      EncodeTaggedMix(PanVoice(voice, entry.gain_left, entry.gain_right),
                      payloads_.emplace_back(kFingerprintSize));
      mix.payload = payloads_.back();
    }
  }

  // The same for Opus, with factors on the gains, and `sequence_error` added to each sequence.
  void EncodeOpusMixes(float left_factor, float right_factor, uint32_t sequence_error = 0) {
    speech_.clips = {EncodeNoise()};
    setup.codec = Codec::kOpus;
    setup.speech = &speech_;
    AudioDecoder decoder(1);
    AudioEncoder encoder({.channel_count = 2, .complexity = 0, .bitrate = 64000});
    std::array<float, kFrameSamples> voice{};
    for (PlayedMix& mix : mixes) {
      const ManifestEntry& entry = mix.frames[0].entry;
      decoder.Decode(speech_.GetFrame(entry.speaker_id, entry.sequence + sequence_error), voice);
      mix.payload = encoder.Encode(
          PanVoice(voice, entry.gain_left * left_factor, entry.gain_right * right_factor),
          payloads_.emplace_back(kMaxMixPayloadSize));
    }
  }

 private:
  static std::vector<float> PanVoice(std::span<const float> voice, float gain_left,
                                     float gain_right) {
    std::vector<float> stereo;
    for (const float sample : voice)
      stereo.insert(stereo.end(), {sample * gain_left, sample * gain_right});
    return stereo;
  }

  static std::vector<Bytes> EncodeNoise() {
    Random random(1);
    AudioEncoder encoder;
    std::vector<Bytes> clip(32, Bytes(kMaxVoicePayloadSize));
    std::array<float, kFrameSamples> samples{};
    double level = 0;
    double phase = 0;
    for (Bytes& frame : clip) {
      // As in speech, neighboring frames have similar amplitudes.
      phase += 2 * std::numbers::pi / clip.size();
      const double amplitude = 0.1 + 0.07 * std::sin(phase);
      for (float& sample : samples)
        sample = level = 0.9 * level + amplitude * (random.DrawFraction() - 0.5);
      frame.resize(encoder.Encode(samples, frame).size());
    }
    return clip;
  }

  std::deque<Bytes> payloads_;
  SpeechClips speech_;
};

TEST(GainLawTest, HasDocumentedValues) {
  EXPECT_DOUBLE_EQ(GetExpectedGain({}, 0), 1);
  EXPECT_DOUBLE_EQ(GetExpectedGain({}, 10), 0.2);
  EXPECT_DOUBLE_EQ(GetExpectedGain({}, 40), 0.0025);
  EXPECT_DOUBLE_EQ(GetExpectedPan(-5, 10), -0.3);
  EXPECT_DOUBLE_EQ(GetExpectedPan(0, 0), 0);
}

TEST_F(SampleCheckTest, CatchesGainThatIsFivePercentWrong) {
  ManifestEntry& entry = GetMix(4s).frames[0].entry;
  entry.gain_left *= 1.05F;
  entry.gain_right *= 1.05F;
  EXPECT_EQ(FindViolations(), (Clauses{{"wrong_samples/gain", 1}}));
}

TEST_F(SampleCheckTest, CatchesSwappedEars) {
  ManifestEntry& entry = GetMix(4s).frames[0].entry;
  std::swap(entry.gain_left, entry.gain_right);
  EXPECT_EQ(FindViolations(), (Clauses{{"wrong_samples/direction", 1}}));
}

TEST_F(SampleCheckTest, CatchesIgnoredHeading) {
  GetPlayer(kListener).waypoints.push_back({12s, {0, -0.1F, 0}, MoveKind::kMove});
  EXPECT_THAT(FindViolations(), testing::ElementsAre(testing::Key("wrong_samples/direction")));
  GenerateEvidence();
  EXPECT_EQ(FindViolations(), Clauses{});
}

TEST_F(SampleCheckTest, CatchesFingerprintOfOtherSamples) {
  EncodeTaggedMixes();
  EXPECT_EQ(FindViolations(), Clauses{});
  GetMix(4s).payload = GetMix(5s).payload;
  EXPECT_EQ(FindViolations(), (Clauses{{"wrong_samples/fingerprint", 1}}));
}

TEST_F(SampleCheckTest, CatchesVoiceThatManifestOmits) {
  EncodeTaggedMixes();
  RemoveFrames({1s, 1s});
  EXPECT_EQ(FindViolations(), (Clauses{{"wrong_samples/fingerprint", 1}}));
}

TEST_F(SampleCheckTest, CatchesManifestThatDiffersFromDigest) {
  GetMix(4s).matches_manifest_digest = false;
  EXPECT_EQ(FindViolations(), (Clauses{{"wrong_samples/manifest_digest", 1}}));
}

TEST_F(SampleCheckTest, AcceptsCorrectOpusMix) {
  EncodeOpusMixes(1, 1);
  EXPECT_EQ(FindViolations(), Clauses{});
  EXPECT_GT(GetMetric("verified_mix_count"), 0);
}

TEST_F(SampleCheckTest, CatchesOpusMixWithWrongLevelInOneEar) {
  for (const float factor : {0.5F, 2.0F}) {
    EncodeOpusMixes(1, factor);
    EXPECT_THAT(FindViolations(),
                testing::ElementsAre(testing::Key("wrong_samples/reference_mix")));
  }
}

TEST_F(SampleCheckTest, CatchesOpusMixOfOtherFrames) {
  EncodeOpusMixes(1, 1, 1);
  EXPECT_THAT(FindViolations(), testing::ElementsAre(testing::Key("wrong_samples/reference_mix")));
}

TEST_F(SampleCheckTest, CatchesOpusMixWithoutPayload) {
  EncodeOpusMixes(1, 1);
  for (PlayedMix& mix : mixes) mix.payload = {};
  EXPECT_THAT(FindViolations(), testing::ElementsAre(testing::Key("wrong_samples/undecodable")));
}

}  // namespace
}  // namespace localemix
