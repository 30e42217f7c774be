#include "codec/batch_decoder.h"

#include <gmock/gmock.h>
#include <hwy/targets.h>

#include <numeric>

#include "tests/codec/reference_decoder.h"
#include "tests/codec/tone.h"

namespace localemix {
namespace {

using testing::Each;

struct Stream {
  explicit Stream(int sample_rate = kSampleRate)
      : reference(sample_rate), samples(kFrameDuration * sample_rate / 1s, 1) {}

  DecodeRequest MakeRequest(ByteView payload) { return {&state, &state, payload, samples}; }

  ReferenceDecoder reference;
  DecoderState state;
  std::vector<float> samples;
};

// The parameter is a Highway target.
class BatchDecoderTest : public testing::TestWithParam<int64_t> {
 protected:
  BatchDecoderTest() {
    hwy::SetSupportedTargetsForTest(GetParam());
    decoder.emplace();
  }
  ~BatchDecoderTest() override { hwy::SetSupportedTargetsForTest(0); }

  // Decodes the clips side by side in shuffled lanes, and returns the number of invalid frames.
  size_t CompareClips(const std::vector<std::vector<Bytes>>& clips, int sample_rate,
                      bool has_loss = false) {
    std::vector<Stream> streams;
    std::generate_n(std::back_inserter(streams), clips.size(), [&] { return Stream(sample_rate); });
    std::vector<size_t> order(clips.size());
    std::iota(order.begin(), order.end(), 0);
    size_t invalid_count = 0;
    for (size_t frame = 0; frame < clips[0].size(); ++frame) {
      std::shuffle(order.begin(), order.end(), random);
      std::vector<DecodeRequest> requests(has_loss ? frame % clips.size() : clips.size());
      for (size_t lane = 0; lane < requests.size(); ++lane)
        requests[lane] = streams[order[lane]].MakeRequest(clips[order[lane]][frame]);
      decoder->DecodeFrames(requests);
      for (size_t lane = 0; lane < requests.size() && !HasFailure(); ++lane) {
        const Result<> result = streams[order[lane]].reference.CompareFrame(requests[lane]);
        EXPECT_TRUE(result) << "clip " << order[lane] << ", frame " << frame << ", " << sample_rate
                            << " Hz: " << result.error();
        invalid_count += requests[lane].is_valid ? 0 : 1;
      }
    }
    return invalid_count;
  }

  bool DecodeAlone(Stream& stream, ByteView payload) {
    DecodeRequest request = stream.MakeRequest(payload);
    decoder->DecodeFrames({&request, 1});
    return request.is_valid;
  }

  static std::vector<std::vector<Bytes>> MakeClientClips() {
    std::vector<std::vector<Bytes>> clips(BatchDecoder::kBatchSize + 3);
    for (size_t index = 0; index < clips.size(); ++index)
      clips[index] = MakeVoicePayloads(index, 60);
    return clips;
  }

  // Keeps the flags in most cases.
  void RandomizeBody(Bytes& payload) {
    payload.resize(3 + random() % (random() % 4 == 0 ? 20 : kMaxVoicePayloadSize - 2));
    std::generate(payload.begin() + 2, payload.end(), std::ref(random));
  }

  std::optional<BatchDecoder> decoder;
  Random random{1};
};

TEST_P(BatchDecoderTest, MatchesLibopusOnClientPackets) {
  for (const int sample_rate : {24000, 48000})
    EXPECT_EQ(CompareClips(MakeClientClips(), sample_rate), 0);
}

TEST_P(BatchDecoderTest, MatchesLibopusWithPacketLossAndEveryBatchSize) {
  for (const int sample_rate : {24000, 48000})
    EXPECT_EQ(CompareClips(MakeClientClips(), sample_rate, /*has_loss=*/true), 0);
}

TEST_P(BatchDecoderTest, HalfRateKeepsLevelOfEveryFrequency) {
  for (int frequency = 250; frequency < 12000; frequency += 500) {
    AudioEncoder encoder;
    AudioDecoder libopus(1, 24000);
    Stream stream(24000);
    Bytes buffer(kMaxVoicePayloadSize);
    std::vector<float> expected(stream.samples.size());
    const auto sum_squares = [](const std::vector<float>& samples) {
      return std::inner_product(samples.begin(), samples.end(), samples.begin(), 0.0);
    };
    for (size_t index = 0; index < 4; ++index) {
      const ByteView payload =
          encoder.Encode(Tone{static_cast<double>(frequency)}.MakeFrame(index), buffer);
      ASSERT_TRUE(DecodeAlone(stream, payload));
      libopus.Decode(payload, expected);
      EXPECT_NEAR(10 * std::log10(sum_squares(stream.samples) / sum_squares(expected)), 0, 0.3)
          << frequency << " Hz, frame " << index;
    }
  }
}

TEST_P(BatchDecoderTest, MatchesLibopusAtEveryBitrateAndComplexity) {
  std::vector<std::vector<Bytes>> clips(33);
  for (int index = 0; index < std::ssize(clips); ++index) {
    clips[index] =
        MakeVoicePayloads(index, 30, {.complexity = index % 11, .bitrate = 6000 + 2500 * index});
  }
  for (const int sample_rate : {24000, 48000}) EXPECT_EQ(CompareClips(clips, sample_rate), 0);
}

TEST_P(BatchDecoderTest, MatchesLibopusOnRandomBodies) {
  std::vector<std::vector<Bytes>> clips = MakeClientClips();
  for (std::vector<Bytes>& clip : clips) {
    for (Bytes& payload : clip) RandomizeBody(payload);
  }
  for (const int sample_rate : {24000, 48000})
    EXPECT_LT(CompareClips(clips, sample_rate), clips.size() * clips[0].size() / 3);
}

TEST_P(BatchDecoderTest, DecodesSilenceToZeros) {
  Stream stream;
  Bytes buffer(kMaxVoicePayloadSize);
  // A new encoder for each frame, because the tail of its high-pass filter would last for seconds.
  for (const double amplitude : {0.5, 0.0, 0.0, 0.0, 0.0})
    ASSERT_TRUE(
        DecodeAlone(stream, AudioEncoder().Encode(Tone{500, amplitude}.MakeFrame(0), buffer)));
  EXPECT_THAT(stream.samples, Each(testing::FloatNear(0, 1e-15F)));
}

TEST_P(BatchDecoderTest, ResultDoesNotDependOnOtherLanes) {
  Stream single;
  std::vector<Stream> streams(BatchDecoder::kBatchSize);
  for (const Bytes& payload : MakeVoicePayloads(1, 100)) {
    std::vector<Bytes> payloads(streams.size(), payload);
    std::vector<DecodeRequest> requests;
    for (size_t index = 0; index < streams.size(); ++index) {
      if (index > 0) RandomizeBody(payloads[index]);
      if (index % 4 == 1) payloads[index][random() % 2] = random();
      requests.push_back(streams[index].MakeRequest(payloads[index]));
    }
    std::shuffle(requests.begin(), requests.end(), random);
    decoder->DecodeFrames(requests);
    ASSERT_TRUE(DecodeAlone(single, payload));
    ASSERT_EQ(streams[0].samples, single.samples);
  }
}

TEST_P(BatchDecoderTest, RejectsOtherSizesAndConfigurations) {
  Bytes valid(kMaxVoicePayloadSize);
  valid.resize(AudioEncoder().Encode(Tone{}.MakeFrame(0), valid).size());
  std::vector<Bytes> payloads;
  for (const size_t size : {size_t{0}, size_t{1}, size_t{2}, kMaxVoicePayloadSize + 1})
    payloads.emplace_back(valid).resize(size);
  for (int change = 1; change < 256; ++change) payloads.emplace_back(valid)[0] ^= change;
  Stream stream;
  for (const Bytes& payload : payloads) {
    ASSERT_TRUE(DecodeAlone(stream, valid));
    ASSERT_FALSE(DecodeAlone(stream, payload));
    ASSERT_THAT(stream.samples, Each(0));
    ASSERT_THAT(stream.state.history, Each(0));
  }
}

TEST_P(BatchDecoderTest, RejectsPredictedFrames) {
  // From complexity 5 on, libopus adds the pitch prefilter to the prediction of energies.
  for (const int complexity : {0, 5}) {
    const std::unique_ptr<OpusEncoder, void (*)(OpusEncoder*)> encoder(
        opus_encoder_create(kSampleRate, 1, OPUS_APPLICATION_RESTRICTED_LOWDELAY, nullptr),
        opus_encoder_destroy);
    opus_encoder_ctl(encoder.get(), OPUS_SET_COMPLEXITY(complexity));
    opus_encoder_ctl(encoder.get(), OPUS_SET_VBR(0));
    Bytes payload(80);
    for (size_t index = 0; index < 10; ++index) {
      ASSERT_EQ(opus_encode_float(encoder.get(), Tone{}.MakeFrame(index).data(), kFrameSamples,
                                  payload.data(), payload.size()),
                payload.size());
    }
    Stream stream;
    ASSERT_EQ(payload[0], 0xF8);
    EXPECT_FALSE(DecodeAlone(stream, payload));
  }
}

INSTANTIATE_TEST_SUITE_P(InstructionSets, BatchDecoderTest,
                         testing::ValuesIn(hwy::SupportedAndGeneratedTargets()),
                         [](const auto& info) { return hwy::TargetName(info.param); });

}  // namespace
}  // namespace localemix
