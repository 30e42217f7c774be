#include "tests/checker/synthetic_run.h"

namespace localemix {
namespace {

class OwnershipCheckTest : public SyntheticRun {
 protected:
  void AddEmission(Duration time, uint32_t mixer_id, uint32_t fencing_token) {
    emissions.push_back({time, kListener, NodeId{mixer_id}, 1, fencing_token});
    std::ranges::stable_sort(emissions, {}, &SentEmission::send_time);
  }
};

TEST_F(OwnershipCheckTest, AcceptsHandoverAndReturn) {
  MoveLease(4s, 2);
  MoveLease(6s, 1);
  EXPECT_EQ(FindViolations(), Clauses{});
}

TEST_F(OwnershipCheckTest, CatchesOldHolderEvenIfItsPacketIsDropped) {
  MoveLease(4s, 2);
  AddEmission(4s + 1us, 1, 1);
  EXPECT_EQ(FindViolations(), (Clauses{{"duplicate_emitter/stale_token", 1}}));
}

TEST_F(OwnershipCheckTest, JudgesBySendTimeAndNotByEvidenceOrder) {
  MoveLease(4s, 2);
  emissions.push_back({4s - 1us, kListener, NodeId{1}, 1, 1});
  EXPECT_EQ(FindViolations(), Clauses{});
}

TEST_F(OwnershipCheckTest, CatchesOverlapIfOldHoldersEvidenceArrivesFirst) {
  MoveLease(4s, 2);
  emissions.insert(std::ranges::find(emissions, NodeId{2}, &SentEmission::mixer_id),
                   {4s + 5ms, kListener, NodeId{1}, 1, 1});
  EXPECT_EQ(FindViolations(), (Clauses{{"duplicate_emitter/stale_token", 1}}));
}

TEST_F(OwnershipCheckTest, CatchesTwoMixersUnderOneToken) {
  AddEmission(4s + 1ms, 2, 1);
  EXPECT_EQ(FindViolations(), (Clauses{{"duplicate_emitter/shared_token", 1}}));
}

TEST_F(OwnershipCheckTest, CatchesEarlierLoginWithHigherCounter) {
  for (SentEmission& emission : emissions) emission.login = 2;
  AddEmission(4s + 1ms, 2, 9);
  EXPECT_EQ(FindViolations(), (Clauses{{"duplicate_emitter/stale_token", 1}}));
}

TEST_F(OwnershipCheckTest, CountsOrderingInsideClockErrorAsIndeterminate) {
  MoveLease(4s, 2);
  AddEmission(4s + 100us, 1, 1);
  evidence.clock_error = 200us;
  EXPECT_EQ(FindViolations(), Clauses{});
  EXPECT_EQ(GetMetric("indeterminate_orderings"), 1);
}

}  // namespace
}  // namespace localemix
