// Replaces the processes of a running cluster of the last release, as docs/runbook.md describes.

#include <fmt/format.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "net/socket_address.h"
#include "placement/load_model.h"
#include "tests/cluster/cluster_fixture.h"

namespace localemix {
namespace {

using testing::HasSubstr;

constexpr char kOldProgram[] = "'" RELEASED_PROGRAM "'";
constexpr uint32_t kThreadCount = 8;

class UpgradeTest : public ClusterFixture {
 protected:
  // As `systemctl restart`.
  void RestartProcess(const std::string& program, const ProcessLayout& process) {
    if (const auto running = processes_.extract(process.name)) {
      kill(running.mapped().process.GetProcessId(), SIGTERM);
      ASSERT_TRUE(running.mapped().process.WaitForExit(45s)) << running.mapped().ReadOutput();
    }
    processes_.emplace(process.name,
                       StartCommand(fmt::format("{} {} --config {}/{}/config.toml", program,
                                                kProcessRoleNames[ToInteger(process.role)],
                                                FormatHost(process.listen), process.name)));
  }

  nlohmann::json FetchJson(const std::string& command) {
    return nlohmann::json::parse(RunCommand(command + " --json"));
  }

  std::map<std::string, RunningProgram> processes_;
};

TEST_F(UpgradeTest, RunningClusterCrossesTheWireVersion) {
  const std::string old_program = kOldProgram;
  ASSERT_TRUE(WriteFileAtomically(GetPath("topology.toml"),
                                  fmt::format(R"(
      sites = ["A", "B", "C"]
      hosts = ["127.0.0.2", "127.0.0.3", "127.0.0.4"]
      threads_per_mixer = {}
      first_port = {})",
                                              kThreadCount, ReserveFreeAddress().port)));
  RunCommand(old_program + " cluster init topology.toml");
  RunCommand("cp -r .localemix/hosts/. .");
  const ClusterLayout layout = LoadCluster(GetPath(".localemix")).value();
  std::vector<ProcessLayout> processes = layout.processes;
  std::ranges::stable_sort(processes, {}, &ProcessLayout::site);
  for (const ProcessLayout& process : processes) RestartProcess(old_program, process);
  RunCommand("localemix cluster wait all");
  RunCommand(old_program + " admin ban 9");
  RunCommand(fmt::format(
      "{0} admin member add 2 --site B --capacity 77 --peer-address {1} --client-address {1}",
      old_program, FormatAddress(layout.GetProcess(NodeId{2}).peer_address)));
  const nlohmann::json old_map = FetchJson(old_program + " admin map");
  ASSERT_NE(old_map["members"][0]["capacity"], GetDefaultCapacity(kThreadCount));
  RunCommand(old_program + " token --player-id 1 --position 3,0,0 > old.token");
  const RunningProgram old_client = StartCommand(old_program + " talk --player-id 5");
  old_client.ExpectOutput("state=connected");

  for (const ProcessLayout& process : processes) {
    RestartProcess("localemix", process);
    // Until the second site is upgraded, the remaining old servers still commit changes.
    if (process.name == "mixer-1") RunCommand(old_program + " admin mute 8");
    if (process.name == "mixer-2")
      processes_.at("mixer-1").ExpectOutput("protocol_version_mismatch");
  }
  RunCommand("localemix cluster wait all");
  EXPECT_TRUE(WaitUntilReady());

  const nlohmann::json sanctions = FetchJson("localemix admin sanctions").at("sanctions");
  ASSERT_EQ(sanctions.size(), 2);
  EXPECT_EQ(sanctions[0]["is_muted"], true);
  EXPECT_EQ(sanctions[1]["is_banned"], true);
  nlohmann::json map;
  const auto has_new_default = [&] {
    map = FetchJson("localemix admin map");
    return map["members"][0]["capacity"] == GetDefaultCapacity(kThreadCount);
  };
  EXPECT_TRUE(WaitUntil(has_new_default, 30s)) << map;
  EXPECT_EQ(map["members"][1]["capacity"], 77);
  EXPECT_GT(map["epoch"], old_map["epoch"]);

  old_client.ExpectOutput("version_mismatch");
  const RunningProgram speaker = StartSpeaker("--player-id 7 --site C");
  StartCommand("localemix talk --token $(cat old.token)").ExpectOutput("speaker_level player_id=7");
  EXPECT_THAT(RunCommand("localemix talk --player-id 9", 1), HasSubstr("banned"));
}

}  // namespace
}  // namespace localemix
