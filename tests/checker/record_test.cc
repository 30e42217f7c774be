#include <fstream>

#include "checker/record_reader.h"
#include "checker/record_writer.h"
#include "tests/checker/synthetic_run.h"
#include "tests/support/temporary_directory.h"

namespace localemix {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

class RecordTest : public SyntheticRun {
 protected:
  RunReport RecordRun() {
    spool_paths = {directory.GetPath() / "0.spool", directory.GetPath() / "1.spool"};
    RunReport report = JudgeEvidence();
    EXPECT_TRUE(WriteRecord(setup, evidence, spool_paths, directory.GetPath()));
    return report;
  }

  std::string ReadRecordFile(const std::string& name) {
    std::ifstream file(directory.GetPath() / name);
    return {std::istreambuf_iterator<char>(file), {}};
  }

  void AddEveryKindOfEvidence() {
    frames[1].copy_count = frames[1].dropped_copy_count = 2;
    dropped_mixes.push_back({kListener, 4s + kMixAge, GetMix(4s).frames});
    AddNotice(NoticeReason::kRefusedForLoad, {4020ms, 4040ms}, std::nullopt).beyond_distance = 7.5;
    AddNotice(NoticeReason::kIncomplete, {0s, 1s}, std::nullopt);
    Notice& over_budget = AddNotice(NoticeReason::kOverBudget, {8s, 9s});
    over_budget.estimated_delay = 160ms;
    over_budget.cause = DelayCause::kPhysics;
    FireFault(5s, FaultAction::kKill, 3);
    evidence.faults.push_back({6s, FaultAction::kDelay, kNoNode, "West", "East", 80ms});
    evidence.server_drops = {{4110ms, NodeId{1}, NodeId{2}}};
    evidence.gateway_routes[{NodeId{1}, kSpeaker}] = {{{4s, 5s}, NodeId{2}}};
    evidence.hosts = {{.stalls = {{4s, 4070ms}}}};
    planned_uplinks = {{1s, kSpeaker, {{NodeId{2}, 1}, {NodeId{3}, 2}}}, {9s, kSpeaker}};
    failover_grants = {{3s, kListener}};
    evidence.epoch_events = {{13s, NodeId{9}, EpochEvidenceKind::kFinal, Epoch{4}, 77},
                             {1s, NodeId{1}, EpochEvidenceKind::kSeen, Epoch{4}},
                             {2s, NodeId{1}, EpochEvidenceKind::kActed, Epoch{3}}};
  }

  TemporaryDirectory directory;
};

TEST_F(RecordTest, WritesDocumentedRows) {
  AddEveryKindOfEvidence();
  RecordRun();
  EXPECT_THAT(ReadRecordFile("run.json"),
              StartsWith(R"({"end_us":12000000,"clock_error_us":0,"checked_listeners":[1],)"
                         R"("mixers":{"1":"West","2":"West","3":"East"})"));
  EXPECT_THAT(ReadRecordFile("frames.csv"),
              StartsWith("capture_us,speaker_id,copy_count\n0,2,1\n20000,2,2\n"));
  EXPECT_THAT(ReadRecordFile("emissions.csv"),
              HasSubstr("\n20000,1,1,1,1,4294967197,\n40000,1,1,1,1,4294967198,40000\n"));
  EXPECT_THAT(ReadRecordFile("playout.csv"),
              HasSubstr("gain_right\n50000,1,40000,2,0,1000,0.0485"));
  EXPECT_EQ(ReadRecordFile("drops.csv"),
            "listener_id,mix_us,speaker_id,capture_us\n"
            ",,2,20000\n,,2,20000\n1,4040000,2,4000000\n");
  EXPECT_EQ(ReadRecordFile("notices.csv"),
            "start_us,end_us,listener_id,speaker_id,reason,detail\n"
            "4020000,4040000,1,,refused_for_load,beyond_m=7.5;received_us=4140000\n"
            "0,1000000,1,,incomplete,all;received_us=1100000\n"
            "8000000,9000000,1,2,over_budget,estimated_ms=160;cause=physics;received_us=9100000\n");
  EXPECT_EQ(ReadRecordFile("fired_faults.csv"),
            "time_us,action,target\n5000000,kill,3\n6000000,delay,link:West/East\n");
  EXPECT_EQ(ReadRecordFile("routes.csv"), "capture_us,listener_id,speaker_id,cities\n0,1,2,West\n");
  EXPECT_EQ(ReadRecordFile("server_drops.csv"), "send_us,source_id,destination_id\n4110000,1,2\n");
  EXPECT_EQ(ReadRecordFile("epochs.csv"),
            "time_us,node_id,event,epoch,digest\n"
            "1000000,1,seen,4,\n2000000,1,acted,3,\n13000000,9,final,4,77\n");
}

TEST_F(RecordTest, RecheckReproducesReport) {
  GetPlayer(kSpeaker).city = "East";
  AddEveryKindOfEvidence();
  RemoveFrames({4s, 4100ms});
  SetDelay(160ms, 8s);
  MoveLease(3s, 2);
  const RunReport report = RecordRun();
  EXPECT_EQ(report["violations"]["unexplained_omission"], 3);
  EXPECT_EQ(RunReport::diff(report, RecheckRecord(directory.GetPath(), matrix).value()).dump(),
            "[]");
}

TEST_F(RecordTest, RecheckNamesBadFieldAndMissingCity) {
  RecordRun();
  EXPECT_THAT(RecheckRecord(directory.GetPath(), LatencyMatrix({"East"})).error(),
              HasSubstr("West"));
  std::ofstream(directory.GetPath() / "frames.csv", std::ios::app) << "0,55,1\n";
  EXPECT_THAT(RecheckRecord(directory.GetPath(), matrix).error(),
              testing::ContainsRegex("frames.csv.*speaker_id.*55"));
  std::ofstream(directory.GetPath() / "run.json") << "{}";
  EXPECT_THAT(RecheckRecord(directory.GetPath(), matrix).error(),
              testing::ContainsRegex("run.json.*end_us"));
}

TEST_F(RecordTest, RejectsTruncatedSpool) {
  RecordRun();
  std::filesystem::resize_file(spool_paths[0], std::filesystem::file_size(spool_paths[0]) - 1);
  EXPECT_THAT(WriteRecord(setup, evidence, spool_paths, directory.GetPath()).error(),
              HasSubstr("truncated"));
}

}  // namespace
}  // namespace localemix
