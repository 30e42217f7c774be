#include "server/cluster/deployment_topology.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "net/socket_address.h"
#include "placement/load_model.h"
#include "server/process/files.h"
#include "tests/support/temporary_directory.h"

namespace localemix {
namespace {

using testing::HasSubstr;

std::string FormatHostTable(const std::string& address, const std::string& site,
                            const std::string& other_keys = "") {
  return fmt::format("[[host]]\naddress = '{}'\nsite = '{}'\n{}\n", address, site, other_keys);
}

class DeploymentTopologyTest : public testing::Test {
 protected:
  Result<ClusterLayout> PlanTopology(const std::string& text) const {
    const std::filesystem::path file = directory_.GetPath() / "topology.toml";
    EXPECT_TRUE(WriteFileAtomically(file, text));
    return LoadDeploymentTopology(file, {.threads_per_mixer = 0, .first_port = 7400})
        .and_then([&](const ClusterOptions& options) {
          return PlanCluster(options, directory_.GetPath());
        });
  }
  void ExpectError(const std::string& text, const std::string& expected_error) const {
    const Result<ClusterLayout> layout = PlanTopology(text);
    EXPECT_THAT(layout ? "no error" : layout.error(), HasSubstr(expected_error));
  }

  TemporaryDirectory directory_;
};

TEST_F(DeploymentTopologyTest, HostsListedByCityKeepTheirSitesAndSpreadTheControllers) {
  std::string text;
  for (int index = 0; index < 120; ++index) {
    text += FormatHostTable(fmt::format("10.0.{}.{}", index / 10, index % 10 + 1),
                            fmt::format("City {}", index / 10));
  }
  const ClusterLayout layout = PlanTopology(text).value();
  EXPECT_EQ(layout.GetProcesses(ProcessRole::kMixer).size(), 120);
  std::set<SiteId> control_sites;
  for (const ProcessLayout& process : layout.processes) {
    EXPECT_EQ(layout.options.sites[ToInteger(process.site)],
              fmt::format("City {}", process.listen.ip[14]));
    if (process.role == ProcessRole::kEtcd) control_sites.insert(process.site);
  }
  EXPECT_EQ(control_sites.size(), 5);
  EXPECT_THAT(DescribeHosts(layout), testing::ContainsRegex("10.0.11.10 +City 11 +mixer-120\n$"));
}

TEST_F(DeploymentTopologyTest, EachHostHasItsOwnMixersThreadsAndClientAddress) {
  const ClusterLayout planned =
      PlanTopology("threads_per_mixer = 2\n" + FormatHostTable("10.0.0.1", "A") +
                   FormatHostTable("10.0.0.2", "B") +
                   FormatHostTable("10.0.0.3", "a",
                                   "mixers = 2\nthreads = 8\nclient_address = '203.0.113.1'"))
          .value();
  ASSERT_TRUE(WriteCluster(planned));
  const ClusterLayout layout = LoadCluster(directory_.GetPath()).value();
  const std::vector<Member> members = layout.GetMembers();
  EXPECT_THAT(layout.options.sites, testing::ElementsAre("A", "B"));
  EXPECT_EQ(FormatAddress(members[2].peer_address), "10.0.0.3:7402");
  EXPECT_EQ(FormatAddress(members[2].client_address), "203.0.113.1:7402");
  EXPECT_EQ(members[0].capacity, GetDefaultCapacity(2));
  EXPECT_EQ(members[2].capacity, GetDefaultCapacity(8));
  EXPECT_EQ(LoadMixerSettings(layout.GetConfigFile(layout.processes[0])).value().threads, 2);
  EXPECT_EQ(LoadMixerSettings(layout.GetConfigFile(layout.processes[2])).value().threads, 8);
  EXPECT_THAT(DescribeHosts(layout), HasSubstr("10.0.0.1 has 1 of the 1 etcd members"));
}

TEST_F(DeploymentTopologyTest, RefusesAListOfHostsThatIsAmbiguousOrLeavesOneUnused) {
  const std::string hosts = "capacity = 9\nhosts = ['10.0.0.1', '10.0.0.2', '10.0.0.3']\n";
  ExpectError(hosts + "sites = ['A', 'B']\nmixers_per_site = 2", "several orders");
  ExpectError(hosts + "sites = ['A']", "leave 2 of the 3 hosts unused");
  EXPECT_TRUE(PlanTopology(hosts + "sites = ['A']\nmixers_per_site = 3"));
  EXPECT_TRUE(PlanTopology(hosts + "sites = ['A', 'B', 'C']"));
}

TEST_F(DeploymentTopologyTest, RefusesTablesThatContradictEachOtherOrAnotherKey) {
  const std::string host = FormatHostTable("10.0.0.1", "A");
  ExpectError("hosts = ['10.0.0.1']\n" + host, "conflicts with the [[host]] tables");
  ExpectError("mixers_per_site = 2\n" + host, "conflicts with the [[host]] tables");
  ExpectError("sites = ['A', 'B']\n" + host, "expected the sites of the [[host]] tables: A");
  ExpectError("sites = ['B']\n" + host, "expected the sites of the [[host]] tables: A");
  ExpectError(host + FormatHostTable("10.0.0.1", "B"), "two [[host]] tables have 10.0.0.1");
  ExpectError(host + FormatHostTable("10.0.0.2", "B", "client_address = '10.0.0.1'"),
              "client_address: two [[host]] tables");
  ExpectError("[[host]]\naddress = '10.0.0.1'", "site");
  ExpectError(FormatHostTable("10.0.0.1", "A/B"), "no slash");
}

}  // namespace
}  // namespace localemix
