#include "mixing/decode_queue.h"

#include <gmock/gmock.h>

#include <barrier>
#include <thread>

#include "codec/tagged_codec.h"
#include "tests/codec/reference_decoder.h"

namespace localemix {
namespace {

using testing::FloatNear;
using testing::Pointwise;

constexpr SampleLayout kLayout{24000};
constexpr size_t kFrameSize = kLayout.CountSamples(kFrameDuration);

// The decoding part of one engine.
struct DecodingCore {
  explicit DecodingCore(SharedFrameCache& cache, Codec codec = Codec::kTagged)
      : queue({.codec = codec, .sample_rate = kLayout.sample_rate}, speakers, cache) {}

  Speaker& InsertFrame(uint32_t speaker_id, uint32_t sequence, ByteView payload) {
    const TimePoint time{1000s + sequence * kFrameDuration};
    const VoiceFrame frame{.speaker_id = PlayerId{speaker_id},
                           .sequence = sequence,
                           .spurt_index = static_cast<uint8_t>(std::min(sequence, 255U)),
                           .capture_time = time,
                           .payload = payload};
    Speaker& speaker = *speakers.InsertFrame(time + kFrameDuration, frame, slot + 1).first;
    queue.OfferFrame(speaker);
    return speaker;
  }
  Speaker& InsertFrame(uint32_t speaker_id, uint32_t sequence) {
    return InsertFrame(speaker_id, sequence, MakeTaggedFrame(PlayerId{speaker_id}, sequence));
  }

  void ReleaseAllFrames(bool is_heard = true) {
    while (speakers.GetNextDueSlot() != kDistantFutureSlot) {
      slot = speakers.GetNextDueSlot();
      for (Speaker* speaker : speakers.ReleaseFrames(slot)) {
        if (is_heard) queue.RequestFrames(*speaker, 1);
      }
      queue.DecodeFrames();
    }
  }

  std::span<const float> GetSamples(const Speaker& speaker) const {
    return {speakers.GetRecord(speaker.active_index).samples, kFrameSize};
  }
  std::span<const float> PlayFrame(uint32_t sequence, ByteView payload) {
    const Speaker& speaker = InsertFrame(1, sequence, payload);
    ReleaseAllFrames();
    return GetSamples(speaker);
  }

  uint64_t CountDecodedFrames() const {
    MixEngineCounters counters;
    queue.AddCounters(counters);
    return counters.decoded_frames;
  }

  SpeakerTable speakers{kLayout};
  DecodeQueue queue;
  Slot slot = 0;
};

class DecodeQueueTest : public testing::Test {
 protected:
  std::vector<float> DecodeWithLibopus(uint32_t sequence) {
    std::vector<float> samples(kFrameSize);
    reference.Decode(payloads[sequence], samples);
    return samples;
  }

  const std::vector<Bytes> payloads = MakeVoicePayloads(2, 12);
  AudioDecoder reference{1, kLayout.sample_rate};
  SharedFrameCache cache;
  DecodingCore first{cache, Codec::kOpus};
  DecodingCore second{cache, Codec::kOpus};
};

TEST_F(DecodeQueueTest, CoresContinueFromEachOthersFrames) {
  for (uint32_t sequence = 0; sequence < payloads.size(); ++sequence) {
    const auto samples =
        (sequence % 2 == 0 ? first : second).PlayFrame(sequence, payloads[sequence]);
    const auto shared =
        (sequence % 2 == 0 ? second : first).PlayFrame(sequence, payloads[sequence]);
    EXPECT_EQ(shared.data(), samples.data());
    ASSERT_THAT(DecodeWithLibopus(sequence),
                Pointwise(FloatNear(1e-4F), std::vector(shared.begin(), shared.end())));
  }
  EXPECT_EQ(first.CountDecodedFrames() + second.CountDecodedFrames(), payloads.size());
}

TEST_F(DecodeQueueTest, CoreWithTheLongestLagDecodesNothingAgain) {
  // The leading core also decodes one frame before it is due.
  ASSERT_EQ(payloads.size(), kMaxPositionAge / kFrameDuration + 2);
  for (DecodingCore* core : {&first, &second}) {
    for (uint32_t sequence = 0; sequence < payloads.size(); ++sequence)
      core->PlayFrame(sequence, payloads[sequence]);
  }
  EXPECT_EQ(first.CountDecodedFrames(), payloads.size());
  EXPECT_EQ(second.CountDecodedFrames(), 0);
}

TEST_F(DecodeQueueTest, IgnoresAFrameThatAnotherCoreDecodedWithoutItsPredecessor) {
  first.PlayFrame(0, payloads[0]);
  DecodeWithLibopus(0);
  second.PlayFrame(1, payloads[1]);
  const auto samples = first.PlayFrame(1, payloads[1]);
  EXPECT_THAT(DecodeWithLibopus(1),
              Pointwise(FloatNear(1e-4F), std::vector(samples.begin(), samples.end())));
  EXPECT_EQ(first.CountDecodedFrames(), 2);
}

TEST_F(DecodeQueueTest, StartsAgainAfterALostFrame) {
  first.PlayFrame(0, payloads[0]);
  const auto samples = first.PlayFrame(2, payloads[2]);
  EXPECT_THAT(DecodeWithLibopus(2),
              Pointwise(FloatNear(1e-5F), std::vector(samples.begin(), samples.end())));
}

TEST_F(DecodeQueueTest, DoesNotWaitForAStalledCoresClaim) {
  const std::shared_ptr<SharedStream> stream = cache.OpenStream(PlayerId{1}, 0);
  const std::shared_ptr<DecodedFrame> claim = DecodedFrame::Allocate(kLayout);
  ASSERT_EQ(stream->FindOrClaimFrame({.sequence = 0}, claim), claim);
  const auto samples = first.PlayFrame(0, payloads[0]);
  EXPECT_THAT(DecodeWithLibopus(0),
              Pointwise(FloatNear(1e-4F), std::vector(samples.begin(), samples.end())));
}

TEST_F(DecodeQueueTest, DecodesABacklogInOrder) {
  Speaker* speaker = nullptr;
  for (uint32_t sequence = 0; sequence < payloads.size(); ++sequence) {
    speaker = &first.InsertFrame(1, sequence, payloads[sequence]);
    first.ReleaseAllFrames(/*is_heard=*/false);
  }
  first.queue.RequestFrames(*speaker, payloads.size());
  first.queue.DecodeFrames();
  for (uint32_t sequence = 0; sequence < payloads.size(); ++sequence) {
    const float* samples =
        speaker->decoder.FindFrame(speaker->buffer, sequence)->GetSource().samples;
    ASSERT_THAT(DecodeWithLibopus(sequence),
                Pointwise(FloatNear(1e-4F), std::vector(samples, samples + kFrameSize)));
  }
}

TEST_F(DecodeQueueTest, FillsOneBatchWithFramesThatAreNotDue) {
  constexpr uint32_t kSpeakerCount = 2 * BatchDecoder::kBatchSize;
  DecodingCore core(cache);
  Speaker& requested = core.InsertFrame(kSpeakerCount, 0);
  core.ReleaseAllFrames(/*is_heard=*/false);
  for (uint32_t id = 0; id < kSpeakerCount; ++id) core.InsertFrame(id, 0);
  core.ReleaseAllFrames();
  for (uint32_t id = 0; id < kSpeakerCount; ++id) core.InsertFrame(id, 1);
  core.queue.DecodeFrames();
  EXPECT_EQ(core.CountDecodedFrames(), kSpeakerCount);
  core.queue.RequestFrames(requested, 1);
  core.queue.DecodeFrames();
  EXPECT_EQ(core.CountDecodedFrames(), kSpeakerCount + BatchDecoder::kBatchSize);
  core.ReleaseAllFrames();
  EXPECT_EQ(core.CountDecodedFrames(), 2 * kSpeakerCount + 1);
}

TEST_F(DecodeQueueTest, FreesAStreamOnceNoCoreHearsIt) {
  first.PlayFrame(0, payloads[0]);
  second.PlayFrame(0, payloads[0]);
  const std::weak_ptr<SharedStream> stream = cache.OpenStream(PlayerId{1}, 0);
  first.speakers.ExpireSpeakers(TimePoint{1010s});
  EXPECT_FALSE(stream.expired());
  second.speakers.ExpireSpeakers(TimePoint{1010s});
  EXPECT_TRUE(stream.expired());
}

TEST_F(DecodeQueueTest, ConcurrentCoresGetEveryFramesSamples) {
  constexpr int kCoreCount = 4;
  std::barrier frame_barrier(kCoreCount);
  const auto run_core = [&] {
    DecodingCore core(cache);
    std::vector<const Speaker*> speakers(200);
    std::vector<float> expected(kFrameSize);
    for (uint32_t sequence = 0; sequence < 20; ++sequence) {
      for (uint32_t id = 0; id < speakers.size(); ++id)
        speakers[id] = &core.InsertFrame(id, sequence);
      frame_barrier.arrive_and_wait();
      core.ReleaseAllFrames();
      EXPECT_TRUE(std::ranges::all_of(speakers, [&](const Speaker* speaker) {
        ExpandTaggedFrame({speaker->id, sequence}, expected);
        return std::ranges::equal(core.GetSamples(*speaker), expected);
      }));
    }
  };
  std::array<std::jthread, kCoreCount> threads;
  for (std::jthread& thread : threads) thread = std::jthread(run_core);
}

}  // namespace
}  // namespace localemix
