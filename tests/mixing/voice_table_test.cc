#include <gmock/gmock.h>

#include <map>

#include "base/random.h"
#include "mixing/voice_decoder.h"
#include "tests/codec/reference_decoder.h"

namespace localemix {
namespace {

using testing::ElementsAre;
using testing::FloatNear;
using testing::Pointwise;

constexpr SampleLayout kLayout{24000};
constexpr size_t kFrameSize = kLayout.CountSamples(kFrameDuration);

class VoiceTableTest : public testing::Test {
 protected:
  // The frame is due in the slot `sequence * kSlotsPerFrame`.
  SlotBatch MakeBatch(uint32_t sequence, const DecodedReference& decoded = nullptr,
                      StreamId stream_id = 0) const {
    const auto frame = std::make_shared<ReleasedFrame>();
    frame->decoded = decoded.get();
    frame->content = {.stream_id = stream_id,
                      .sequence = sequence,
                      .due_slot = Slot{sequence} * kSlotsPerFrame,
                      .spurt_index = static_cast<uint8_t>(sequence)};
    frame->content.payload = payloads[sequence % payloads.size()];
    return {.entries = {{frame.get()}},
            .frame_owner = frame,
            .sample_owner = std::make_shared<DecodedReference>(decoded)};
  }
  void AddBatch(const SlotBatch& batch, Slot earliest_slot = 0) {
    voices.AddBatches({{std::make_shared<const SlotBatch>(batch)}}, earliest_slot, filter);
  }
  Voice& AdvanceAllFrames() {
    while (voices.GetNextDueSlot() != kDistantFutureSlot)
      voices.AdvanceToSlot(voices.GetNextDueSlot());
    return *voices.FindVoice({}, 0);
  }
  void ExpectLibopusSamples(const Voice& voice) {
    SequentialDecoder reference;
    std::vector<float> expected(kFrameSize);
    for (const ScheduledFrame& frame : voice.frames) {
      reference.Decode(payloads[frame.sequence], expected);
      const float* samples = frame.decoded->GetSource().samples;
      ASSERT_THAT(expected,
                  Pointwise(FloatNear(1e-4F), std::vector(samples, samples + kFrameSize)));
    }
  }

  const std::vector<Bytes> payloads = MakeVoicePayloads(2, 12);
  FrameFilter filter;
  DecodedFrame::Pool shard_samples;
  VoiceTable voices;
  FrameCounters counters;
  FrameDecoder frame_decoder{Codec::kOpus, kLayout, counters};
  VoiceDecoder decoder{voices, frame_decoder};
};

TEST_F(VoiceTableTest, DecodesABacklogInOrder) {
  for (uint32_t sequence = 0; sequence < payloads.size(); ++sequence) AddBatch(MakeBatch(sequence));
  Voice& voice = AdvanceAllFrames();
  decoder.RequestFrames(voice, payloads.size());
  decoder.DecodeFrames();
  ExpectLibopusSamples(voice);
}

TEST_F(VoiceTableTest, IgnoresSamplesThatTheShardDecodedWithoutTheirPredecessor) {
  const DecodedReference shared = frame_decoder.AddFrame(shard_samples, nullptr, payloads[1]);
  frame_decoder.Flush();
  for (const SlotBatch& batch : {MakeBatch(0), MakeBatch(1, shared)}) {
    AddBatch(batch);
    if (Voice& voice = AdvanceAllFrames(); voice.GetLastDueFrame().decoded == nullptr)
      decoder.RequestFrames(voice, 1);
    decoder.DecodeFrames();
  }
  ExpectLibopusSamples(AdvanceAllFrames());
  EXPECT_EQ(counters.decoded_frames, 3);
}

TEST_F(VoiceTableTest, DecodesABacklogAgainOnceItHasFreedTheSharedSamples) {
  DecodedReference previous;
  for (uint32_t sequence = 0; sequence < payloads.size(); ++sequence) {
    DecodedReference samples =
        frame_decoder.AddFrame(shard_samples, previous.get(), payloads[sequence]);
    frame_decoder.Flush();
    AddBatch(MakeBatch(sequence, previous = samples));
  }
  Voice& voice = AdvanceAllFrames();
  voices.AdvanceToSlot(FloorToSlot(TimePoint{270ms}));
  voices.ExpireVoices(TimePoint{270ms});
  EXPECT_EQ(voice.frames[3].decoded, nullptr);
  EXPECT_NE(voice.frames[4].decoded, nullptr);
  EXPECT_EQ(shard_samples.GetSize(), 1);
  decoder.RequestFrames(voice, payloads.size());
  decoder.DecodeFrames();
  ExpectLibopusSamples(voice);
  EXPECT_EQ(counters.decoded_frames, payloads.size() + 4);
}

TEST_F(VoiceTableTest, SilentVoiceKeepsItsEvidenceButNoSamples) {
  const SlotBatch batch = MakeBatch(0);
  AddBatch(batch);
  const Voice& voice = AdvanceAllFrames();
  auto evidence = std::make_shared<PoseEvidence>(PoseEvidence{.departure_time = TimePoint{5ms}});
  const std::weak_ptr<PoseEvidence> weak_evidence = evidence;
  AddBatch({.updates = {{evidence.get()}}, .frame_owner = std::move(evidence)});
  voices.AdvanceToSlot(FloorToSlot(TimePoint{590ms}));
  voices.ExpireVoices(TimePoint{590ms});
  EXPECT_EQ(batch.sample_owner.use_count(), 1);
  EXPECT_EQ(voice.frames.back().decoded, nullptr);
  ASSERT_FALSE(weak_evidence.expired());
  EXPECT_EQ(voice.evidence->departure_time, TimePoint{5ms});
}

// The voices pause for random times, and their batches are sometimes late.
TEST_F(VoiceTableTest, NeverRefersToABatchThatItHasDropped) {
  constexpr StreamId kStreamCount = 6;
  Random random(1);
  std::map<std::pair<StreamId, uint32_t>, std::array<std::weak_ptr<const void>, 2>> owners;
  std::array<uint32_t, kStreamCount> next_sequences{};
  const DecodedReference samples = frame_decoder.AddFrame(shard_samples, nullptr, payloads[0]);
  frame_decoder.Flush();
  const DecodedReference shared = frame_decoder.AddFrame(shard_samples, samples.get(), payloads[1]);
  frame_decoder.Flush();
  for (uint32_t sequence = 0; sequence < 2000; ++sequence) {
    const Slot slot = Slot{sequence} * kSlotsPerFrame;
    for (StreamId stream_id = 0; stream_id < kStreamCount; ++stream_id) {
      if (sequence < next_sequences[stream_id]) continue;
      if (random() % 8 == 0) next_sequences[stream_id] = sequence + random() % 50;
      SlotBatch batch = MakeBatch(sequence, shared, stream_id);
      batch.entries[0].speaker_index = stream_id;
      owners[{stream_id, sequence}] = {batch.frame_owner, batch.sample_owner};
      AddBatch(batch, slot + (random() % 20 == 0 ? 60 : 0));
    }
    while (voices.GetNextDueSlot() <= slot) voices.AdvanceToSlot(voices.GetNextDueSlot());
    voices.ExpireVoices(GetSlotTime(slot));
    for (const Voice* voice : voices.GetActiveVoices()) {
      for (const ScheduledFrame& frame : voice->frames) {
        const auto& [frame_owner, sample_owner] = owners.at({voice->stream_id, frame.sequence});
        ASSERT_FALSE(frame_owner.expired());
        ASSERT_TRUE(frame.decoded == nullptr || !sample_owner.expired());
      }
    }
  }
  AdvanceAllFrames();
  voices.ExpireVoices(TimePoint{100s});
  for (const auto& [key, owner] : owners) ASSERT_TRUE(owner[0].expired() && owner[1].expired());
}

TEST_F(VoiceTableTest, KeepsNothingOfAFrameAtAPositionThatIsNotSelected) {
  struct : FrameFilter {
    bool SelectsPosition(InstanceId, Vector3) const override { return false; }
  } distant_filter;
  const SlotBatch batch = MakeBatch(0);
  voices.AddBatches({{std::make_shared<const SlotBatch>(batch)}}, 0, distant_filter);
  EXPECT_EQ(voices.FindVoice({}, 0), nullptr);
  EXPECT_EQ(batch.sample_owner.use_count(), 1);
  EXPECT_EQ(batch.frame_owner.use_count(), 1);
}

TEST_F(VoiceTableTest, SeparatesTwoStreamsThatHaveHadTheSameSpeakerIndex) {
  AddBatch(MakeBatch(0));
  AddBatch(MakeBatch(1, nullptr, 7));
  EXPECT_EQ(AdvanceAllFrames().frames.size(), 1);
  EXPECT_EQ(voices.FindVoice({}, 7)->frames.size(), 1);
}

TEST_F(VoiceTableTest, LateBatchesCatchUpAndCountTheirCuts) {
  AddBatch(MakeBatch(0));
  for (uint32_t sequence = 1; sequence < 6; ++sequence) AddBatch(MakeBatch(sequence), 20);
  std::vector<std::tuple<Slot, bool, int>> frames;
  for (const ScheduledFrame& frame : AdvanceAllFrames().frames)
    frames.emplace_back(frame.due_slot, frame.has_new_delay, frame.cut_slot_count);
  using Row = std::tuple<Slot, bool, int>;
  EXPECT_THAT(frames, ElementsAre(Row{0, true, 0}, Row{20, true, 0}, Row{24, true, 4},
                                  Row{28, true, 8}, Row{32, true, 12}, Row{40, false, 0}));
}

TEST_F(VoiceTableTest, DropsFramesThatAnotherShardHasReleasedBefore) {
  for (const uint32_t sequence : {0, 2, 1, 2}) AddBatch(MakeBatch(sequence));
  const Voice& voice = AdvanceAllFrames();
  ASSERT_EQ(voice.frames.size(), 2);
  EXPECT_EQ(voice.frames[1].sequence, 2);
  EXPECT_EQ(voice.frames[1].missing_count, 1);
}

TEST_F(VoiceTableTest, FreesABatchOnceItsVoicesAreSilentOrHaveMovedOn) {
  std::vector<std::weak_ptr<const void>> batches;
  for (uint32_t sequence = 0; sequence < 40; ++sequence) {
    const SlotBatch batch = MakeBatch(sequence);
    batches.push_back(batch.frame_owner);
    AddBatch(batch);
    AdvanceAllFrames();
    voices.ExpireVoices(TimePoint{sequence * kFrameDuration});
  }
  EXPECT_TRUE(batches.front().expired());
  EXPECT_FALSE(batches.back().expired());
  voices.ExpireVoices(TimePoint{2s});
  EXPECT_TRUE(batches.back().expired());
}

}  // namespace
}  // namespace localemix
