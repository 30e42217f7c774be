// `localemix etcd` with five real etcd members.

#include <absl/strings/escaping.h>
#include <gmock/gmock.h>

#include <csignal>
#include <fstream>
#include <nlohmann/json.hpp>

#include "base/random.h"
#include "net/clock.h"
#include "server/etcd_log.h"
#include "server/etcd_membership.h"
#include "server/files.h"
#include "server/http_client.h"
#include "server/launcher.h"
#include "tests/support/temporary_directory.h"

namespace localemix {
namespace {

namespace fs = std::filesystem;
using Indices = std::vector<size_t>;
using nlohmann::json;

class EtcdLifeCycleTest : public testing::Test {
 protected:
  void SetUp() override {
    std::signal(SIGPIPE, SIG_IGN);
    StartMembers(all);
    WaitUntilReady();
  }

  void TearDown() override {
    if (!HasFailure()) return;
    for (const size_t index : all) std::cerr << members[index].name << ":\n" << ReadLog(index);
  }

  void StartMembers(const Indices& indices) {
    for (const size_t index : indices) ASSERT_TRUE(launcher.StartProcess(members[index].node_id));
  }

  void KillMembers(const Indices& indices) {
    for (const size_t index : indices) launcher.KillProcess(members[index].node_id);
  }

  void WaitUntilReady() {
    const Result<> result = launcher.WaitUntilReady();
    ASSERT_TRUE(result) << result.error();
  }

  fs::path GetDisk(size_t index) const { return layout.GetDataDirectory(members[index]); }
  std::string ReadLog(size_t index) const {
    return ReadFile(layout.GetLogFile(members[index])).value();
  }

  void SaveDisk(size_t index) const {
    fs::copy(GetDisk(index), saved_disk, fs::copy_options::recursive);
  }

  void RestoreDisk(size_t index) const {
    fs::remove_all(GetDisk(index));
    fs::rename(saved_disk, GetDisk(index));
  }

  // Returns null if the call fails.
  json CallMember(size_t index, const std::string& path, const json& request) const {
    const auto response = SendHttpRequest({.server = members[index].http_listen,
                                           .method = HttpMethod::kPost,
                                           .path = path,
                                           .body = request.dump(),
                                           .timeout = 1s,
                                           .secrets_directory = layout.GetSecretsDirectory()});
    return response && response->status == 200 ? json::parse(response->body) : json();
  }

  // Returns true, and expects the key from now on, if the member acknowledges the write.
  bool TryToWriteKey(size_t index) {
    const std::string key = absl::Base64Escape("test-key-" + std::to_string(++write_count));
    if (CallMember(index, "/v3/kv/put", {{"key", key}}).is_null()) return false;
    acknowledged_keys.push_back(key);
    return true;
  }

  void WriteKey(size_t index) {
    ASSERT_TRUE(WaitUntil([&] { return TryToWriteKey(index); }, 30s));
  }

  void ExpectAcknowledgedKeys(const Indices& indices) const {
    const json every_key = {{"key", "AA=="}, {"range_end", "AA=="}};
    for (const size_t index : indices) {
      json response;
      WaitUntil(
          [&] { return !(response = CallMember(index, "/v3/kv/range", every_key)).is_null(); },
          30s);
      std::vector<std::string> keys;
      for (const json& entry : response["kvs"]) keys.push_back(entry.at("key"));
      EXPECT_THAT(keys, testing::IsSupersetOf(acknowledged_keys)) << members[index].name;
    }
  }

  void ExpectFiveVoters() const {
    EXPECT_THAT(
        EtcdMembership(members[0].http_listen, layout.GetSecretsDirectory()).ListMembers().value(),
        testing::AllOf(testing::SizeIs(5),
                       testing::Each(testing::Field(&RaftMember::is_learner, false))));
  }

  const Indices all = {0, 1, 2, 3, 4};
  const TemporaryDirectory directory;
  const fs::path saved_disk = directory.GetPath() / "saved_disk";
  const ClusterLayout layout = [&] {
    ClusterLayout plan = PlanCluster({}, directory.GetPath()).value();
    LOCALEMIX_CHECK(WriteCluster(plan));
    return plan;
  }();
  const std::vector<ProcessLayout> members = layout.GetProcesses(ProcessRole::kEtcd);
  Launcher launcher{layout};
  int write_count = 0;
  std::vector<std::string> acknowledged_keys;
};

TEST_F(EtcdLifeCycleTest, EmptyAndOldDisksRejoinAsLearners) {
  KillMembers({0});
  SaveDisk(0);
  StartMembers({0});
  WaitUntilReady();
  WriteKey(0);
  KillMembers({0, 1});
  RestoreDisk(0);
  ASSERT_TRUE(launcher.WipeProcess(members[1].node_id));
  for (const size_t index : {0, 1}) fs::remove(layout.GetLogFile(members[index]));

  StartMembers({0, 1});
  WaitUntilReady();
  for (const size_t index : {0, 1}) {
    EXPECT_THAT(ReadLog(index), testing::HasSubstr(R"("is_learner":true)"));
    EXPECT_THAT(ReadLog(index), testing::Not(testing::HasSubstr(R"("is_learner":false)")));
  }
  ExpectFiveVoters();
  KillMembers({3, 4});
  ExpectAcknowledgedKeys({0, 1, 2});
}

// Plain etcd would elect a leader among members 0, 1 and 2, none of which has the key.
TEST_F(EtcdLifeCycleTest, OldDiskFormsNoQuorumWithLaggingMembers) {
  KillMembers({0, 1});
  WriteKey(2);
  launcher.PauseProcess(members[2].node_id);
  SaveDisk(2);
  launcher.ResumeProcess(members[2].node_id);
  WriteKey(2);
  KillMembers(all);
  RestoreDisk(2);

  StartMembers({0, 1, 2});
  EXPECT_FALSE(WaitUntil([&] { return TryToWriteKey(2); }, 7s));
  EXPECT_THAT(ReadLog(2), testing::HasSubstr(members[3].name + " may have newer data"));
  StartMembers(all);
  WaitUntilReady();
  ExpectAcknowledgedKeys(all);
  ExpectFiveVoters();
}

TEST_F(EtcdLifeCycleTest, RestartsWithoutMembersThatAreDeclaredLost) {
  KillMembers({3, 4});
  WriteKey(0);
  KillMembers(all);
  for (const size_t index : {0, 1, 2}) {
    const fs::path file = layout.GetConfigFile(members[index]);
    EtcdSettings settings = LoadEtcdSettings(file).value();
    settings.lost_members = {members[3].name, members[4].name};
    ASSERT_TRUE(WriteFileAtomically(file, FormatSettings(settings)));
  }
  StartMembers({0, 1, 2});
  ExpectAcknowledgedKeys({0, 1, 2});
}

// Kills land in every phase of a rejoin and of a recovery.
TEST_F(EtcdLifeCycleTest, RandomKillsLoseNoAcknowledgedWrite) {
  Random random(GTEST_FLAG_GET(random_seed));
  WriteKey(0);
  for (int round = 0; round < 15; ++round) {
    Indices victims = all;
    std::shuffle(victims.begin(), victims.end(), random);
    victims.resize(1 + random() % 3);
    KillMembers(victims);
    StartMembers(all);
    for (const TimePoint end = ReadClock() + FromMilliseconds(1500 * random.DrawFraction());
         ReadClock() < end;) {
      TryToWriteKey(random() % all.size());
    }
  }
  WaitUntilReady();
  ExpectAcknowledgedKeys(all);
  ExpectFiveVoters();
}

TEST_F(EtcdLifeCycleTest, LogPositionAgreesWithEtcdAndIgnoresATornRecord) {
  WriteKey(0);
  ExpectAcknowledgedKeys({0});
  const json status = CallMember(0, "/v3/maintenance/status", json::object());
  const LogPosition expected{std::stoull(status.at("raftTerm").get<std::string>()),
                             std::stoull(status.at("raftIndex").get<std::string>())};
  const fs::path etcd_directory = GetDisk(0) / "etcd";
  EXPECT_TRUE(WaitUntil([&] { return ReadLogPosition(etcd_directory) == expected; }, 10s));
  KillMembers({0});

  std::fstream segment(etcd_directory / "member/wal/0000000000000000-0000000000000000.wal");
  std::string prefix(1 << 20, '\0');
  segment.read(prefix.data(), std::ssize(prefix));
  ASSERT_TRUE(segment.seekp(prefix.rfind("test-key-")).put('\0').flush());
  EXPECT_THAT(ReadLogPosition(etcd_directory).value().index,
              testing::AllOf(testing::Gt(all.size()), testing::Lt(expected.index)));
}

}  // namespace
}  // namespace localemix
