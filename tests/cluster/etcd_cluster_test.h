#pragma once

// A fixture that runs `localemix etcd` with five real etcd members.

#include <absl/strings/escaping.h>
#include <gmock/gmock.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "net/clock.h"
#include "server/cluster/launcher.h"
#include "server/etcd/etcd_membership.h"
#include "server/http/http_client.h"
#include "server/process/files.h"
#include "tests/support/temporary_directory.h"

namespace localemix {

class EtcdClusterTest : public testing::Test {
 protected:
  using Indices = std::vector<size_t>;
  using json = nlohmann::json;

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

  void WipeMembers(const Indices& indices) {
    KillMembers(indices);
    for (const size_t index : indices) ASSERT_TRUE(launcher.WipeProcess(members[index].node_id));
  }

  void OverrideSettings(const Indices& indices, const SettingOverrides& overrides) const {
    for (const size_t index : indices) {
      const std::filesystem::path file = layout.GetConfigFile(members[index]);
      ASSERT_TRUE(
          WriteFileAtomically(file, FormatSettings(LoadEtcdSettings(file, overrides).value())));
    }
  }

  void WaitUntilReady() {
    const Result<> result = launcher.WaitUntilReady();
    ASSERT_TRUE(result) << result.error();
  }

  std::filesystem::path GetDisk(size_t index) const {
    return layout.GetDataDirectory(members[index]);
  }
  std::filesystem::path GetEtcdDirectory(size_t index) const {
    return *std::filesystem::directory_iterator(GetDisk(index));
  }
  std::string ReadLog(size_t index) const {
    return ReadFile(layout.GetLogFile(members[index])).value();
  }

  void SaveDisk(size_t index) const {
    std::filesystem::copy(GetDisk(index), saved_disk, std::filesystem::copy_options::recursive);
  }

  void RestoreDisk(size_t index) const {
    std::filesystem::remove_all(GetDisk(index));
    std::filesystem::rename(saved_disk, GetDisk(index));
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

  RaftMembers ListRaftMembers() {
    EXPECT_TRUE(WaitUntil([&] { return first_member.HasQuorum(); }, 30s));
    return first_member.ListMembers().value();
  }

  void ExpectFiveVoters() {
    EXPECT_THAT(ListRaftMembers(),
                testing::AllOf(testing::SizeIs(5),
                               testing::Each(testing::Field(&RaftMember::is_learner, false))));
  }

  const Indices all = {0, 1, 2, 3, 4};
  const TemporaryDirectory directory;
  const std::filesystem::path saved_disk = directory.GetPath() / "saved_disk";
  const ClusterLayout layout = [&] {
    ClusterLayout plan = PlanCluster({}, directory.GetPath()).value();
    LOCALEMIX_CHECK(WriteCluster(plan));
    return plan;
  }();
  const std::vector<ProcessLayout> members = layout.GetProcesses(ProcessRole::kEtcd);
  Launcher launcher{layout};
  EtcdMembership first_member{members[0].http_listen, layout.GetSecretsDirectory()};
  int write_count = 0;
  std::vector<std::string> acknowledged_keys;
};

}  // namespace localemix
