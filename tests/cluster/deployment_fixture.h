#pragma once

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "tests/cluster/cluster_fixture.h"

namespace localemix {

// Follows docs/deployment.md, with loopback addresses as the hosts.
class DeploymentFixture : public ClusterFixture {
 protected:
  void SetUp() override {
    ASSERT_TRUE(
        WriteFileAtomically(GetPath("topology.toml"), fmt::format(R"(
        sites = ["A", "B", "C"]
        hosts = ["127.0.0.2", "127.0.0.3", "127.0.0.4"]
        threads_per_mixer = 2
        first_port = {})",
                                                                  ReserveFreeAddress().port)));
    const auto output =
        nlohmann::json::parse(RunCommand("localemix cluster init topology.toml --json"));
    for (const nlohmann::json& directory : output.at("host_directories")) {
      StartHost(directory.get<std::filesystem::path>().filename());
    }
    ASSERT_TRUE(WaitUntilReady());
  }

  void StartHost(const std::string& host) {
    RunCommand(fmt::format("cp -r .localemix/hosts/{} .", host));
    hosts.push_back(StartCommand("localemix cluster up --foreground --state-directory " + host));
    hosts.back().ExpectOutput("processes are ready");
  }

  std::vector<RunningProgram> hosts;
};

}  // namespace localemix
