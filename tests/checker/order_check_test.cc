#include "codec/segment.h"
#include "tests/checker/synthetic_run.h"

namespace localemix {
namespace {

using OrderCheckTest = SyntheticRun;

TEST_F(OrderCheckTest, CatchesRepeatedMixOfUncheckedListener) {
  setup.checked_listeners.clear();
  GetMix(4020ms).mix_sequence = GetMix(4s).mix_sequence;
  EXPECT_EQ(FindViolations(), (Clauses{{"out_of_order/mix", 1}}));
}

TEST_F(OrderCheckTest, CatchesSwappedMixes) {
  std::swap(GetMix(4020ms).mix_sequence, GetMix(4s).mix_sequence);
  EXPECT_EQ(FindViolations(), (Clauses{{"out_of_order/mix", 1}}));
}

TEST_F(OrderCheckTest, CatchesMixScheduledBeforeItsPredecessor) {
  GetMix(4s).play_time -= 21ms;
  EXPECT_EQ(FindViolations(), (Clauses{{"out_of_order/mix", 1}}));
}

TEST_F(OrderCheckTest, CatchesMixUnderOldToken) {
  MoveLease(3s, 2);
  GetMix(4s).fencing_token = 1;
  EXPECT_EQ(FindViolations(), (Clauses{{"out_of_order/mix", 1}}));
}

TEST_F(OrderCheckTest, CatchesFrameRepeatedAfterHandover) {
  MoveLease(4020ms + kMixAge, 2);
  GetMix(4020ms).frames = {GetMix(4s).frames[0], GetMix(4020ms).frames[0]};
  EXPECT_EQ(FindViolations(), (Clauses{{"out_of_order/frame", 1}}));
}

TEST_F(OrderCheckTest, CatchesSwappedFrames) {
  std::swap(GetMix(1020ms).frames, GetMix(1s).frames);
  EXPECT_EQ(FindViolations(), (Clauses{{"out_of_order/frame", 1}}));
}

TEST_F(OrderCheckTest, CatchesPartOfEarlierFrameUnlessItFadesOut) {
  MixedFrame& earlier = GetMix(4020ms).frames.emplace_back(GetMix(4s).frames[0]);
  earlier.entry.part_index = 2;
  EXPECT_EQ(FindViolations(), (Clauses{{"out_of_order/frame", 1}}));
  earlier.entry.blend = ToInteger(Blend::kFadeOut);
  EXPECT_EQ(FindViolations(), Clauses{});
}

TEST_F(OrderCheckTest, AcceptsContinuationButDoesNotCountItAsPlayed) {
  GetMix(4020ms).frames = GetMix(4s).frames;
  GetMix(4020ms).frames[0].entry.part_index = 4;
  GetMix(5s).frames[0].entry.part_index = 2;
  EXPECT_EQ(FindViolations(), (Clauses{{"unexplained_omission/steady_state", 2}}));
}

TEST_F(OrderCheckTest, CatchesFramePlayedOver500MsAfterItsRoutesDelay) {
  const auto count_old_frames = [&] { return FindViolations()["out_of_order/old_frame"]; };
  SetDelay(501ms, 11900ms);
  EXPECT_EQ(count_old_frames(), 0);
  SetDelay(502ms, 11900ms);
  EXPECT_EQ(count_old_frames(), 3);
  evidence.hosts = {{.stalls = {{11870ms, 11910ms}}}};
  EXPECT_EQ(count_old_frames(), 2);
  evidence.faults.push_back({11990ms, FaultAction::kDelay, NodeId{1}, "", "", 1ms});
  EXPECT_EQ(count_old_frames(), 0);
}

TEST_F(OrderCheckTest, CatchesOldMixOfUncheckedListener) {
  setup.checked_listeners.clear();
  SetDelay(kMixAge + 501ms, 11900ms);
  EXPECT_EQ(FindViolations(), (Clauses{{"out_of_order/old_mix", 3}}));
}

}  // namespace
}  // namespace localemix
