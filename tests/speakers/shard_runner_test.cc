#include "speakers/shard_runner.h"

#include <gmock/gmock.h>

#include <barrier>
#include <map>
#include <set>
#include <thread>

#include "codec/tagged_codec.h"
#include "tests/codec/reference_decoder.h"

namespace localemix {
namespace {

using testing::FloatNear;
using testing::Pointwise;

constexpr SampleLayout kLayout{24000};
constexpr size_t kFrameSize = kLayout.CountSamples(kFrameDuration);
constexpr Slot kFirstSlot = FloorToSlot(TimePoint{1000s});

std::span<const float> GetSamples(const ReleasedFrame& frame) {
  return {frame.decoded->GetSource().samples, kFrameSize};
}

// The shard side of one engine, with a listener at `listener_position`.
struct TestCore {
  TestCore(ShardExchange& exchange, ShardIndex index, Codec codec, Vector3 listener_position = {})
      : runner(exchange, index, codec, kLayout) {
    runner.PublishAudience(std::make_shared<const Audience>(
        std::vector<Audience::Member>{
            {.player_id = PlayerId{UINT32_MAX}, .position = listener_position}},
        40, false));
  }

  // The frame arrives in the next slot.
  void InsertFrame(uint32_t speaker_id, uint32_t sequence, ByteView payload) {
    const TimePoint time = GetSlotTime(slot + 1);
    runner.InsertFrame(time, {.speaker_id = PlayerId{speaker_id},
                              .sequence = sequence,
                              .spurt_index = static_cast<uint8_t>(std::min(sequence, 255U)),
                              .capture_time = time - kFrameDuration,
                              .pose = {.time = time},
                              .payload = payload});
  }
  void InsertFrame(uint32_t speaker_id, uint32_t sequence) {
    InsertFrame(speaker_id, sequence, MakeTaggedFrame(PlayerId{speaker_id}, sequence));
  }

  // Polls at `now`, and returns the last slot that the core may mix.
  Slot Poll(TimePoint now) {
    runner.BufferFrames(now, slot, false);
    const Slot ready_slot = runner.ReleaseFrames(FloorToSlot(now), false);
    runner.ReceiveBatches([&](SharedBatch& batch) {
      for (const SlotBatch::Entry& entry : batch->entries) {
        const ReleasedFrame& frame = *entry.frame;
        frames[ToInteger(frame.content.speaker_id)].emplace_back(batch, &frame);
        late_count += frame.content.due_slot <= slot ? 1 : 0;
      }
    });
    return slot = ready_slot;
  }
  void PollNextSlot() { Poll(GetSlotTime(slot + 1)); }

  ShardRunner runner;
  Slot slot = kFirstSlot;
  std::map<uint32_t, std::vector<std::shared_ptr<const ReleasedFrame>>> frames;  // By speaker.
  int late_count = 0;
};

void RunFrames(std::initializer_list<TestCore*> cores, int frame_count) {
  for (int count = 0; count < frame_count * kSlotsPerFrame; ++count) {
    for (TestCore* core : cores) core->PollNextSlot();
  }
}

class ShardRunnerTest : public testing::Test {
 protected:
  ShardRunnerTest() { RunFrames({&first, &second}, 1); }

  static ShardExchange& ActivateBothCores(ShardExchange& exchange) {
    exchange.GetActiveCores() = 0b11;
    return exchange;
  }
  std::vector<float> DecodeInOrder(uint32_t sequence) {
    std::vector<float> samples(kFrameSize);
    reference.Decode(payloads[sequence], samples);
    return samples;
  }
  uint64_t CountDecodedFrames() const {
    return first.runner.GetCounters().decoded_frames + second.runner.GetCounters().decoded_frames;
  }

  const std::vector<Bytes> payloads = MakeVoicePayloads(2, 12);
  SequentialDecoder reference;
  ShardExchange exchange{2};
  TestCore first{ActivateBothCores(exchange), 0, Codec::kOpus};
  TestCore second{exchange, 1, Codec::kOpus};
};

TEST_F(ShardRunnerTest, BuffersAndDecodesEachFrameOnceWhicheverCoresReceiveIt) {
  for (uint32_t sequence = 0; sequence < payloads.size(); ++sequence) {
    (sequence % 2 == 0 ? first : second).InsertFrame(1, sequence, payloads[sequence]);
    if (sequence % 3 == 0) second.InsertFrame(1, sequence, payloads[sequence]);
    RunFrames({&first, &second}, 1);
  }
  RunFrames({&first, &second}, 5);
  ASSERT_EQ(first.frames[1].size(), payloads.size());
  EXPECT_EQ(first.frames, second.frames);
  for (uint32_t sequence = 0; sequence < payloads.size(); ++sequence) {
    const std::span samples = GetSamples(*first.frames[1][sequence]);
    ASSERT_THAT(DecodeInOrder(sequence),
                Pointwise(FloatNear(1e-4F), std::vector(samples.begin(), samples.end())));
  }
  EXPECT_EQ(CountDecodedFrames(), payloads.size());
  EXPECT_EQ(first.late_count + second.late_count, 0);
}

TEST_F(ShardRunnerTest, StartsDecodingAgainAfterALostFrame) {
  for (const uint32_t sequence : {0, 2}) {
    first.InsertFrame(1, sequence, payloads[sequence]);
    RunFrames({&first, &second}, 2);
  }
  RunFrames({&first, &second}, 5);
  const std::span samples = GetSamples(*second.frames[1].at(1));
  EXPECT_THAT(DecodeInOrder(2),
              Pointwise(FloatNear(1e-5F), std::vector(samples.begin(), samples.end())));
}

TEST_F(ShardRunnerTest, RunsTheShardOfAStalledCoreWithoutALateFrame) {
  second.InsertFrame(1, 0, payloads[0]);
  RunFrames({&first, &second}, 1);
  ASSERT_EQ(exchange.GetAssignments().FindShard(PlayerId{1}), 1);
  for (uint32_t sequence = 1; sequence < payloads.size(); ++sequence) {
    first.InsertFrame(1, sequence, payloads[sequence]);
    RunFrames({&first}, 1);
  }
  RunFrames({&first}, 5);
  EXPECT_EQ(first.frames[1].size(), payloads.size());
  EXPECT_EQ(first.late_count, 0);
  EXPECT_EQ(first.runner.GetLaggingShards(), 0);
}

TEST_F(ShardRunnerTest, CoreThatStallsInsideAShardHoldsUpAnotherForOneSlot) {
  second.InsertFrame(1, 0, payloads[0]);
  first.InsertFrame(2, 0, payloads[0]);
  RunFrames({&first, &second}, 5);
  exchange.GetShard(1).is_locked.test_and_set();
  first.PollNextSlot();  // The shard is one slot ahead.
  const Slot blocked_slot = first.slot + 1;
  EXPECT_EQ(first.Poll(GetSlotTime(blocked_slot)), blocked_slot - 1);
  EXPECT_EQ(first.Poll(GetSlotTime(blocked_slot + 1)), blocked_slot + 1);

  for (const uint32_t speaker_id : {1, 2}) first.InsertFrame(speaker_id, 5, payloads[5]);
  const Slot start_slot = first.slot;
  RunFrames({&first}, 5);
  EXPECT_EQ(first.slot, start_slot + 5 * kSlotsPerFrame);
  EXPECT_EQ(first.frames[1].size(), 1);
  EXPECT_EQ(first.frames[2].size(), 2);
  EXPECT_EQ(first.runner.GetLaggingShards(), ToShardMask(1));

  exchange.GetShard(1).is_locked.clear();
  RunFrames({&first}, 5);
  EXPECT_EQ(first.frames[1].size(), 2);
  EXPECT_EQ(first.runner.GetLaggingShards(), 0);
}

TEST_F(ShardRunnerTest, StalledCoreKeepsABoundedNumberOfBatchesAlive) {
  for (uint32_t sequence = 0; sequence < 3000; ++sequence) {
    first.InsertFrame(1, sequence, payloads[0]);
    RunFrames({&first}, 1);
  }
  EXPECT_LT(exchange.GetReader(1).batches.GetSize(), 1500);
}

TEST_F(ShardRunnerTest, RestoresTheFieldsThatAFrameFromAnotherMixerOmits) {
  const TimePoint time = GetSlotTime(first.slot + 1);
  const VoiceFrame frame{.speaker_id = PlayerId{1},
                         .issued_at = UnixTime{5s},
                         .capture_time = time - kFrameDuration,
                         .pose = {.time = time},
                         .best_delays = {{100, 200}},
                         .payload = payloads[0]};
  first.InsertFrame(1, 0, payloads[0]);
  first.runner.InsertFrame(time, frame);  // Only the slower copy has them.
  RunFrames({&first, &second}, 1);
  first.InsertFrame(1, 1, payloads[1]);
  RunFrames({&first, &second}, 5);
  EXPECT_EQ(second.frames[1].at(1)->content.issued_at, frame.issued_at);
  EXPECT_EQ(second.frames[1].at(1)->best_delays, frame.best_delays);
}

TEST_F(ShardRunnerTest, ReusesFramesAndSamplesOnlyAfterEveryCoreHasDroppedThem) {
  std::set<const ReleasedFrame*> frames;
  std::set<const DecodedFrame*> samples;
  for (uint32_t sequence = 0; sequence < 100; ++sequence) {
    first.InsertFrame(1, sequence, payloads[0]);
    RunFrames({&first, &second}, 1);
    for (const auto& frame : std::exchange(first.frames[1], {})) {
      frames.insert(frame.get());
      samples.insert(frame->decoded);
    }
    second.frames[1].resize(std::min<size_t>(second.frames[1].size(), 1));
  }
  EXPECT_THAT(frames, testing::SizeIs(testing::Le(8)));
  EXPECT_THAT(samples, testing::SizeIs(testing::Le(8)));
  EXPECT_EQ(second.frames[1].at(0)->content.sequence, 0);
  const std::span kept = GetSamples(*second.frames[1][0]);
  EXPECT_THAT(DecodeInOrder(0), Pointwise(FloatNear(1e-5F), std::vector(kept.begin(), kept.end())));
}

TEST(ShardSelectionTest, SpeakerGoesToTheCoreThatHearsItAndIsDecodedOnlyIfOneDoes) {
  for (const float listener_x : {30.0F, 70.0F, 300.0F}) {
    ShardExchange exchange(2);
    exchange.GetActiveCores() = 0b11;
    TestCore distant(exchange, 0, Codec::kTagged, {1000, 0, 0});
    TestCore other(exchange, 1, Codec::kTagged, {listener_x, 0, 0});
    RunFrames({&distant, &other}, 1);
    distant.InsertFrame(1, 0);
    RunFrames({&distant, &other}, 5);
    const bool is_heard = listener_x < 40;
    EXPECT_EQ(exchange.GetAssignments().FindShard(PlayerId{1}), listener_x < 90 ? 1 : 0);
    EXPECT_EQ(other.frames[1].at(0)->decoded != nullptr, is_heard);
  }
}

// The due slot of a frame that has waited for `wait` in the first core's socket.
Slot MeasureDueSlot(Duration wait, ShardMask active_cores, float other_listener_x) {
  ShardExchange exchange(2);
  exchange.GetActiveCores() = active_cores;
  TestCore core(exchange, 0, Codec::kTagged);
  TestCore other(exchange, 1, Codec::kTagged, {other_listener_x, 0, 0});
  RunFrames({&core}, 1);
  const TimePoint arrival = GetSlotTime(core.slot + 1) - wait;
  core.runner.InsertFrame(arrival, {.capture_time = arrival - kFrameDuration,
                                    .pose = {.time = arrival},
                                    .payload = MakeTaggedFrame({}, 0)});
  RunFrames({&core}, 3);
  return core.frames[0].at(0)->content.due_slot;
}

TEST(ShardDelayTest, SecondCoreDelaysOnlyAVoiceThatItHearsAndByAtMostOneSlot) {
  Slot added_slots = 0;
  for (Duration wait = 0us; wait < kSlotDuration; wait += 250us) {
    const Slot slot = MeasureDueSlot(wait, 0b01, 0);
    EXPECT_EQ(MeasureDueSlot(wait, 0b11, 1000), slot);
    const Slot shared_slot = MeasureDueSlot(wait, 0b11, 0);
    EXPECT_THAT(shared_slot - slot, testing::AnyOf(0, 1));
    added_slots += shared_slot - slot;
  }
  EXPECT_GT(added_slots, 0);
}

TEST(ShardSelectionTest, PlayerChangesItsShardOnlyAfterALongSilence) {
  ShardAssignments assignments(4);
  const auto assign_shard = [&](Duration time, ShardIndex proposal) {
    return assignments.AssignShard(GetSlotTime(kFirstSlot) + time, PlayerId{1},
                                   [&](std::optional<ShardIndex>) { return proposal; });
  };
  EXPECT_EQ(assign_shard(0s, 2), 2);
  for (Duration time = 0s; time <= 20s; time += 1900ms) EXPECT_EQ(assign_shard(time, 3), 2);
  EXPECT_EQ(assign_shard(25s, 3), 3);
}

TEST(FrameDecoderTest, FreeLanesTakeFramesThatAreNotYetDue) {
  constexpr uint32_t kSpeakerCount = 2 * BatchDecoder::kBatchSize;
  ShardExchange exchange(1);
  TestCore core(exchange, 0, Codec::kTagged);
  const FrameCounters& counters = core.runner.GetCounters();
  // The first speaker's frames are due 10 ms before those of the others.
  for (uint32_t sequence = 0; sequence < 10; ++sequence) {
    for (int count = 0; count < kSlotsPerFrame; ++count) {
      for (uint32_t id = 0; id <= kSpeakerCount; ++id) {
        if (count == (id == 0 ? 0 : kSlotsPerFrame / 2)) core.InsertFrame(id, sequence);
      }
      const uint64_t decoded_count = counters.decoded_frames;
      const size_t frame_count = core.frames[0].size();
      core.PollNextSlot();
      if (frame_count > 2 && core.frames[0].size() > frame_count) {
        EXPECT_THAT(counters.decoded_frames - decoded_count,
                    testing::AnyOf(0, BatchDecoder::kBatchSize));
      }
    }
  }
  RunFrames({&core}, 5);
  EXPECT_EQ(counters.decoded_frames, 10 * (kSpeakerCount + 1));
}

// Each core runs at its own pace, and sometimes sleeps while it has locked a shard.
TEST(ThreadedShardTest, EveryCoreGetsEachFrameOnceAndInOrder) {
  constexpr uint32_t kCoreCount = 4;
  constexpr uint32_t kSpeakerCount = 120;
  constexpr uint32_t kFrameCount = 40;
  ShardExchange exchange(kCoreCount);
  exchange.GetActiveCores() = ToShardMask(kCoreCount) - 1;
  std::barrier barrier(kCoreCount);
  std::atomic<uint64_t> decoded_count = 0;
  const auto run_core = [&](ShardIndex index) {
    TestCore core(exchange, index, Codec::kTagged);
    Random random(index);
    std::vector<uint32_t> counts(kSpeakerCount);
    std::vector<float> expected(kFrameSize);
    // The shards reuse a frame as soon as the slowest core has checked it.
    const auto check_frames = [&] {
      for (const auto& [id, frames] : std::exchange(core.frames, {})) {
        for (const auto& frame : frames) {
          ExpandTaggedFrame({PlayerId{id}, counts[id]++}, expected);
          ASSERT_TRUE(std::ranges::equal(GetSamples(*frame), expected));
        }
      }
    };
    barrier.arrive_and_wait();
    for (uint32_t sequence = 0; sequence < kFrameCount + 40; ++sequence) {
      if (sequence % 4 == 0 || sequence >= kFrameCount) barrier.arrive_and_wait();
      const Slot start_slot = kFirstSlot + Slot{sequence} * kSlotsPerFrame;
      const Slot ready_slot = std::exchange(core.slot, start_slot);
      for (uint32_t id = index; id < kSpeakerCount && sequence < kFrameCount; id += kCoreCount)
        core.InsertFrame(id, sequence);
      core.slot = ready_slot;
      for (Slot slot = start_slot + 1; slot <= start_slot + kSlotsPerFrame; ++slot)
        core.Poll(GetSlotTime(slot));
      if (random() % 4 == 0) check_frames();
      std::atomic_flag& lock = exchange.GetShard(random() % kCoreCount).is_locked;
      if (sequence < kFrameCount && random() % 4 == 0 && !lock.test_and_set()) {
        std::this_thread::sleep_for(1ms);
        lock.clear();
      }
    }
    check_frames();
    EXPECT_THAT(counts, testing::Each(kFrameCount));
    decoded_count += core.runner.GetCounters().decoded_frames;
  };
  {
    std::vector<std::jthread> threads;
    for (ShardIndex index = 0; index < kCoreCount; ++index) threads.emplace_back(run_core, index);
  }
  EXPECT_EQ(decoded_count, kSpeakerCount * kFrameCount);
}

}  // namespace
}  // namespace localemix
