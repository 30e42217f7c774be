#include "tests/checker/synthetic_run.h"

namespace localemix {
namespace {

class MapCheckTest : public SyntheticRun {
 protected:
  using Kind = EpochEvidenceKind;

  void AddEvent(Duration time, uint32_t node_id, Kind kind, uint64_t epoch, uint64_t digest = 0) {
    evidence.epoch_events.push_back({time, NodeId{node_id}, kind, Epoch{epoch}, digest});
  }
};

TEST_F(MapCheckTest, AcceptsNodeThatCatchesUpAndNodeThatLags) {
  AddEvent(1s, 1, Kind::kSeen, 6);
  AddEvent(2s, 1, Kind::kApplied, 5);
  AddEvent(3s, 1, Kind::kActed, 6);
  AddEvent(4s, 2, Kind::kActed, 5);
  EXPECT_EQ(FindViolations(), Clauses{});
}

TEST_F(MapCheckTest, CatchesActionOnOldEpochAcrossRestart) {
  AddEvent(4s, 3, Kind::kActed, 5);
  AddEvent(1s, 3, Kind::kSeen, 6);
  FireFault(2s, FaultAction::kWipe, 3);
  FireFault(3s, FaultAction::kRestart, 3);
  EXPECT_EQ(FindViolations(), (Clauses{{"epoch_regression/acted_on_old_epoch", 1}}));
}

TEST_F(MapCheckTest, CatchesAcknowledgedEpochThatFinalReadLacks) {
  AddEvent(1s, 9, Kind::kAcknowledged, 5);
  AddEvent(2s, 9, Kind::kAcknowledged, 6);
  EXPECT_EQ(FindViolations(), (Clauses{{"lost_change/missing_epoch", 2}}));
  AddEvent(13s, 9, Kind::kFinal, 5);
  EXPECT_EQ(FindViolations(), (Clauses{{"lost_change/missing_epoch", 1}}));
  evidence.epoch_events.back().epoch = Epoch{7};
  EXPECT_EQ(FindViolations(), Clauses{});
}

TEST_F(MapCheckTest, CatchesReusedEpoch) {
  AddEvent(1s, 9, Kind::kAcknowledged, 5, 0xA);
  AddEvent(2s, 1, Kind::kApplied, 5, 0xB);
  AddEvent(13s, 9, Kind::kFinal, 6, 0xC);
  EXPECT_EQ(FindViolations(), (Clauses{{"lost_change/conflicting_digest", 1}}));
}

TEST_F(MapCheckTest, CatchesLostWriteAndUndoneRemoval) {
  evidence.map_changes = {{1s, "a", "old"}, {2s, "a", "new"}, {3s, "b", "added"}, {4s, "b", ""}};
  evidence.final_values = {{"a", "new"}};
  EXPECT_EQ(FindViolations(), Clauses{});
  evidence.final_values = {{"a", "old"}, {"b", "added"}};
  EXPECT_EQ(FindViolations(), (Clauses{{"lost_change/missing_value", 2}}));
}

TEST_F(MapCheckTest, AcceptsEitherOutcomeOfUnacknowledgedWrite) {
  evidence.map_changes = {{1s, "a", "old"}, {2s, "a", "new", false}};
  EXPECT_EQ(FindViolations(), (Clauses{{"lost_change/missing_value", 1}}));
  for (const char* value : {"old", "new"}) {
    evidence.final_values = {{"a", value}};
    EXPECT_EQ(FindViolations(), Clauses{});
  }
}

TEST_F(MapCheckTest, CatchesMixerThatKeepsServingAnOldMapWithoutAFault) {
  evidence.epoch_events = {{2s, NodeId{1}, EpochEvidenceKind::kSeen, Epoch{5}}};
  served_epochs = {{5s, NodeId{1}, Epoch{4}}, {9s, NodeId{2}, Epoch{4}}};
  EXPECT_EQ(FindViolations(), Clauses{});
  served_epochs.push_back({6s, NodeId{1}, Epoch{4}});
  EXPECT_EQ(FindViolations(), (Clauses{{"epoch_regression/served_old_map", 1}}));
  FireFault(2s, FaultAction::kKill, 4);
  EXPECT_EQ(FindViolations(), Clauses{});
}

TEST_F(MapCheckTest, CatchesDecisionThatCitesAnotherDigest) {
  evidence.epoch_events = {{1s, NodeId{4}, EpochEvidenceKind::kApplied, Epoch{5}, 77},
                           {2s, NodeId{1}, EpochEvidenceKind::kActed, Epoch{5}, 78}};
  EXPECT_EQ(FindViolations(), (Clauses{{"lost_change/conflicting_digest", 1}}));
}

}  // namespace
}  // namespace localemix
