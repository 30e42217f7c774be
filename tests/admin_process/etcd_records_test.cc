#include "server/etcd/etcd_records.h"

#include <gmock/gmock.h>

#include <future>
#include <nlohmann/json.hpp>

#include "map/map_delta.h"
#include "net/clock.h"
#include "net/socket_address.h"
#include "server/cluster/launcher.h"
#include "server/etcd/etcd_transaction.h"
#include "tests/support/temporary_directory.h"

namespace localemix {
namespace {

Bytes MakeRecord(size_t size, uint64_t seed) {
  Bytes record(size);
  std::generate(record.begin(), record.end(), Random(seed));
  return record;
}

// It needs two chunks.
Bytes MakeSnapshot(uint64_t epoch) {
  const Site site{.name = std::string(kEtcdChunkSize, 'x')};
  return EncodeDelta({.epoch = Epoch{epoch}, .change = {.sites = {.upserted = {site}}}});
}

ClusterLayout CreateCluster(const std::filesystem::path& directory) {
  ClusterLayout layout = PlanCluster({.sites = {"Tokyo"}}, directory).value();
  EXPECT_TRUE(WriteCluster(layout));
  return layout;
}

class EtcdRecordsTest : public testing::Test {
 protected:
  void SetUp() override { StartEtcd(); }

  void StartEtcd() {
    ASSERT_TRUE(launcher_.StartProcess(etcd_.node_id));
    ASSERT_TRUE(launcher_.WaitUntilReady());
  }

  bool AppendRecord(uint64_t epoch, const Bytes& record) {
    return AppendEtcdRecord(client_, Epoch{epoch - 1}, Epoch{epoch}, record).value();
  }
  std::vector<Bytes> ReadRecords(uint64_t after) {
    return ReadEtcdRecords(client_, Epoch{after}).value().records;
  }

  std::vector<EtcdEntry> ReadChunks() {
    return RunTransaction(client_, {.reads = {{"/localemix/chunk/", "/localemix/chunk0"}}})
        .value()
        .entries;
  }

  TemporaryDirectory directory_;
  const ClusterLayout layout_ = CreateCluster(directory_.GetPath());
  const ProcessLayout etcd_ = layout_.GetProcesses(ProcessRole::kEtcd)[0];
  const EtcdClientConfig config_{{etcd_.http_listen}, layout_.GetSecretsDirectory()};
  Launcher launcher_{layout_};
  EtcdClient client_{config_};
};

TEST_F(EtcdRecordsTest, WritesOnlyAtTheExpectedEpoch) {
  EXPECT_FALSE(AppendRecord(2, {9}));
  EXPECT_TRUE(AppendRecord(1, {1}));
  EXPECT_FALSE(AppendRecord(1, {9}));
  EXPECT_TRUE(AppendRecord(2, {2}));
  EXPECT_EQ(ReadRecords(0), (std::vector<Bytes>{{1}, {2}}));
  EXPECT_EQ(ReadRecords(1), std::vector<Bytes>{{2}});

  EXPECT_FALSE(WriteEtcdHeartbeat(client_, Epoch{1}).value());
  EXPECT_EQ(ReadEtcdRecords(client_, Epoch{2}).value().heartbeat_count, 0);
  EXPECT_TRUE(WriteEtcdHeartbeat(client_, Epoch{2}).value());
  EXPECT_GT(ReadEtcdRecords(client_, Epoch{2}).value().heartbeat_count, 0);
}

TEST_F(EtcdRecordsTest, WritesOnlyAtTheExpectedHeadDigest) {
  ASSERT_TRUE(AppendRecord(1, {1}));
  const Digest digest = HashBytes(Bytes{1});
  EXPECT_FALSE(CompactEtcdRecords(client_, Epoch{1}, Bytes{10}, digest + 1).value());
  ASSERT_TRUE(CompactEtcdRecords(client_, Epoch{1}, Bytes{10}, digest).value());
  EXPECT_EQ(ReadEtcdRecords(client_, Epoch{1}).value().head_digest, digest);
  for (const Digest expected_digest : {digest + 1, digest}) {
    EXPECT_EQ(WriteEtcdHeartbeat(client_, Epoch{1}, expected_digest), expected_digest == digest);
    EXPECT_EQ(AppendEtcdRecord(client_, Epoch{1}, Epoch{2}, Bytes{2}, expected_digest),
              expected_digest == digest);
  }
  ASSERT_TRUE(AppendRecord(3, {3}));
  EXPECT_TRUE(CompactEtcdRecords(client_, Epoch{2}, Bytes{20}, HashBytes(Bytes{2})).value());
  ASSERT_TRUE(RunTransaction(client_, {.puts = {{"/localemix/head_digest", "12 13"}}}));
  EXPECT_FALSE(ReadEtcdRecords(client_, Epoch{2}));
}

TEST_F(EtcdRecordsTest, ExactlyOneOfConcurrentChunkedAppendsIsCommitted) {
  const auto append_record = [this](uint64_t seed) {
    EtcdClient client(config_);
    const Bytes record = MakeRecord(kEtcdChunkSize + 1, seed);
    return AppendEtcdRecord(client, kNoEpoch, Epoch{1}, record).value() ? record : Bytes();
  };
  std::future<Bytes> other_result = std::async(std::launch::async, append_record, 1);
  std::vector<Bytes> committed = {append_record(2), other_result.get()};
  std::erase(committed, Bytes());
  EXPECT_EQ(committed.size(), 1);
  EXPECT_TRUE(ReadRecords(0) == committed);
}

TEST_F(EtcdRecordsTest, SnapshotAboveTheRequestLimitSurvivesACrashAndIsCompactedInTurn) {
  const Bytes snapshot = MakeRecord(4 << 20, 1);
  for (uint8_t epoch = 1; epoch <= 3; ++epoch) ASSERT_TRUE(AppendRecord(epoch, {epoch}));
  ASSERT_TRUE(CompactEtcdRecords(client_, Epoch{2}, snapshot).value());
  launcher_.KillProcess(etcd_.node_id);
  EXPECT_FALSE(ReadEtcdRecords(client_, kNoEpoch));
  StartEtcd();
  EXPECT_TRUE(ReadRecords(0) == (std::vector<Bytes>{snapshot, {3}}));

  ASSERT_TRUE(CompactEtcdRecords(client_, Epoch{3}, Bytes{30}).value());
  EXPECT_FALSE(CompactEtcdRecords(client_, Epoch{2}, Bytes{20}).value());
  EXPECT_EQ(ReadRecords(0), std::vector<Bytes>{{30}});
  const EtcdResponse response = RunTransaction(client_, {.reads = {{"/", "0"}}}).value();
  std::vector<std::string> keys(response.entries.size());
  std::ranges::transform(response.entries, keys.begin(), &EtcdEntry::key);
  EXPECT_EQ(keys, (std::vector<std::string>{"/localemix/epoch", "/localemix/head_digest",
                                            "/localemix/record/00000000000000000003"}));
}

TEST_F(EtcdRecordsTest, ClientTimesOutOnAPausedMemberAndRecovers) {
  ASSERT_TRUE(AppendRecord(1, {1}));
  launcher_.PauseProcess(etcd_.node_id);
  EXPECT_TRUE(WaitUntil([&] { return !ReadEtcdRecords(client_, kNoEpoch); }, 10s));
  launcher_.ResumeProcess(etcd_.node_id);
  EXPECT_TRUE(ReadRecords(1).empty());  // Not the late response to the earlier read.
}

// etcd's ReadIndex, which serves the reads that bypass the log, can be stale after a pause.
TEST_F(EtcdRecordsTest, AReadIsAnEntryOfRaftsLogEvenUnderTheSpaceAlarm) {
  const auto get_raft_index = [&] {
    return client_.CallMethod("/v3/maintenance/status", nlohmann::json::object())
        .value()
        .value("raftIndex", "");
  };
  ASSERT_TRUE(AppendRecord(1, {1}));
  ASSERT_TRUE(client_.CallMethod(
      "/v3/maintenance/alarm", {{"action", "ACTIVATE"}, {"alarm", "NOSPACE"}, {"memberID", "1"}}));
  const std::string initial_index = get_raft_index();
  EXPECT_EQ(ReadRecords(0), std::vector<Bytes>{{1}});
  EXPECT_NE(get_raft_index(), initial_index);
}

TEST_F(EtcdRecordsTest, ProbingADeadPreferredEndpointFailsNoCall) {
  const Address dead_endpoint = MakeIpv4Address(kLoopbackIp, 1);
  EtcdClient client({{dead_endpoint, etcd_.http_listen}, layout_.GetSecretsDirectory(), 10s});
  EXPECT_FALSE(ReadEtcdRecords(client, kNoEpoch));
  SleepUntil(ReadClock() + 1100ms);
  EXPECT_TRUE(ReadEtcdRecords(client, kNoEpoch));
}

TEST_F(EtcdRecordsTest, ARepeatedAppendWritesOnlyTheMissingChunks) {
  const Bytes record = MakeRecord(kEtcdChunkSize + 1, 1);
  ASSERT_FALSE(AppendEtcdRecord(client_, Epoch{9}, Epoch{1}, record).value());
  const std::vector<EtcdEntry> chunks = ReadChunks();
  ASSERT_EQ(chunks.size(), 2);
  ASSERT_TRUE(RunTransaction(client_, {.deletions = {{chunks[1].key}}}));

  ASSERT_TRUE(AppendRecord(1, record));
  EXPECT_EQ(ReadChunks().at(0).revision, chunks[0].revision);
  EXPECT_TRUE(ReadRecords(0) == std::vector<Bytes>{record});
}

TEST_F(EtcdRecordsTest, AnAppendedSnapshotDeletesWhatItSupersedes) {
  for (uint64_t epoch = 1; epoch <= 3; ++epoch) {
    ASSERT_TRUE(AppendRecord(epoch, MakeSnapshot(epoch)));
  }
  EXPECT_EQ(ReadChunks().size(), 2);
  EXPECT_TRUE(ReadRecords(0) == std::vector<Bytes>{MakeSnapshot(3)});
}

TEST_F(EtcdRecordsTest, ACompactionFreesUnusedChunksEvenIfItCannotWrite) {
  ASSERT_TRUE(AppendRecord(1, MakeSnapshot(1)));
  std::vector<EtcdEntry> superseded =
      RunTransaction(client_, {.reads = {{"/", "0"}}}).value().entries;
  std::erase_if(superseded, [](const EtcdEntry& entry) { return entry.key.ends_with("epoch"); });
  ASSERT_TRUE(AppendRecord(2, MakeSnapshot(2)));
  ASSERT_TRUE(RunTransaction(client_, {.puts = superseded}));  // Earlier releases left them.
  const Bytes large_delta = MakeRecord(kEtcdChunkSize + 1, 1);
  ASSERT_TRUE(AppendRecord(3, large_delta));
  for (const uint64_t epoch : {3, 1000}) {
    ASSERT_FALSE(AppendEtcdRecord(client_, Epoch{9}, Epoch{epoch}, MakeSnapshot(epoch)).value());
  }
  ASSERT_TRUE(client_.CallMethod(
      "/v3/maintenance/alarm", {{"action", "ACTIVATE"}, {"alarm", "NOSPACE"}, {"memberID", "1"}}));

  EXPECT_FALSE(CompactEtcdRecords(client_, Epoch{3}, Bytes{30}));
  EXPECT_EQ(ReadChunks().size(), 4);
  EXPECT_TRUE(ReadRecords(0) == (std::vector<Bytes>{MakeSnapshot(2), large_delta}));
}

TEST_F(EtcdRecordsTest, OnlyASnapshotIsAppendedAfterAForcedRecovery) {
  ASSERT_TRUE(AppendRecord(1, {1}));
  ASSERT_TRUE(RunTransaction(client_, {.puts = {{kForcedRecoveryKey}}}));
  EXPECT_TRUE(ReadEtcdRecords(client_, kNoEpoch).value().is_unverified);
  EXPECT_FALSE(WriteEtcdHeartbeat(client_, Epoch{1}).value());
  EXPECT_FALSE(AppendRecord(2, {2}));

  EXPECT_TRUE(AppendRecord(2, MakeSnapshot(2)));
  EXPECT_FALSE(ReadEtcdRecords(client_, kNoEpoch).value().is_unverified);
  EXPECT_TRUE(AppendRecord(3, {3}));
}

TEST_F(EtcdRecordsTest, AFailedReadResumesAtTheChunkThatItLacks) {
  ASSERT_TRUE(AppendRecord(1, MakeSnapshot(1)));
  const std::vector<EtcdEntry> chunks = ReadChunks();
  ASSERT_TRUE(RunTransaction(client_, {.deletions = {{chunks.at(1).key}}}));
  EtcdChunkCache cache;
  ASSERT_FALSE(ReadEtcdRecords(client_, kNoEpoch, &cache));

  ASSERT_TRUE(RunTransaction(client_, {.puts = {chunks[1]}, .deletions = {{chunks[0].key}}}));
  EXPECT_TRUE(ReadEtcdRecords(client_, kNoEpoch, &cache).value().records ==
              std::vector<Bytes>{MakeSnapshot(1)});
  EXPECT_TRUE(cache.empty());
}

// Each member evaluates conditions on its own database, so a damaged one must confirm nothing.
TEST_F(EtcdRecordsTest, AnEpochThatDiffersFromTheLastRecordIsNeitherReadNorContinued) {
  for (uint64_t epoch = 1; epoch <= 3; ++epoch)
    ASSERT_TRUE(AppendRecord(epoch, MakeRecord(9, epoch)));
  for (const uint64_t epoch : {0, 2, 4}) {
    SCOPED_TRACE(epoch);
    const EtcdTransaction deletion{.deletions = {{"/localemix/epoch"}}};
    const EtcdTransaction put{.puts = {{"/localemix/epoch", std::to_string(epoch)}}};
    ASSERT_TRUE(RunTransaction(client_, epoch == 0 ? deletion : put));
    EXPECT_FALSE(ReadEtcdRecords(client_, kNoEpoch));
    EXPECT_FALSE(ReadEtcdRecords(client_, Epoch{3}));
    EXPECT_EQ(WriteEtcdHeartbeat(client_, Epoch{epoch}), false);
    ASSERT_EQ(AppendEtcdRecord(client_, Epoch{epoch}, Epoch{9}, MakeRecord(9, 9)), false);
  }
}

}  // namespace
}  // namespace localemix
