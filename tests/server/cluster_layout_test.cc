#include "server/cluster/cluster_layout.h"

#include <gmock/gmock.h>

#include <set>

#include "net/socket_address.h"
#include "placement/load_model.h"
#include "server/cluster/host_directories.h"
#include "server/config/secrets.h"
#include "server/process/files.h"
#include "tests/support/temporary_directory.h"

namespace localemix {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;

std::vector<std::string> GetMixerHosts(const ClusterOptions& options) {
  std::vector<std::string> hosts;
  for (const auto& mixer :
       PlanCluster(options, "unused").value().GetProcesses(ProcessRole::kMixer)) {
    hosts.push_back(FormatHost(mixer.listen));
  }
  return hosts;
}

TEST(ClusterLayoutTest, DefaultCapacityIsBelowWhatAMeasuredCoreCarries) {
  ClusterOptions options;
  options.threads_per_mixer = 2;
  EXPECT_EQ(PlanCluster(options, "unused").value().options.capacity, 1200);
}

// Measured cheers lost protected voices with 2,100 players on 5 threads, and with 4,000 on 16.
TEST(ClusterLayoutTest, CrowdCapacityLeavesAMarginBelowTheCheersThatLostFrames) {
  for (const auto& [thread_count, player_count] : {std::pair{5, 2100}, {16, 4000}}) {
    ClusterOptions options;
    options.threads_per_mixer = thread_count;
    const uint32_t capacity = PlanCluster(options, "unused").value().options.capacity;
    EXPECT_EQ(capacity, std::min(600 * thread_count, 6400));
    EXPECT_LT(ComputeCapacityLimits(capacity, thread_count).crowd_capacity, 0.85 * player_count);
  }
}

TEST(ClusterLayoutTest, BootstrapAddressesCoverEverySiteTwiceWithinTheLimit) {
  for (const auto& [site_count, mixers_per_site, expected_count] :
       {std::tuple{3, 1, 3}, {12, 10, 24}, {20, 2, 32}}) {
    ClusterOptions options;
    options.sites.resize(site_count);
    options.mixers_per_site = mixers_per_site;
    const ClusterLayout layout = PlanCluster(options, "unused").value();
    const std::vector<Address> addresses = layout.SelectBootstrapAddresses(PlayerId{7});
    std::vector<SiteId> sites;
    for (const ProcessLayout& mixer : layout.GetProcesses(ProcessRole::kMixer)) {
      if (std::count(addresses.begin(), addresses.end(), mixer.client_address) == 1)
        sites.push_back(mixer.site);
    }
    EXPECT_EQ(sites.size(), expected_count);
    EXPECT_EQ(std::set(sites.begin(), sites.end()).size(), site_count);
  }
}

TEST(ClusterLayoutTest, SpreadsAnOddNumberOfControlSites) {
  for (const auto& [site_count, expected_count] :
       {std::pair{1, 1}, {2, 1}, {3, 3}, {4, 3}, {5, 5}, {12, 5}}) {
    ClusterOptions options;
    options.sites.resize(site_count);
    const ClusterLayout layout = PlanCluster(options, "unused").value();
    std::map<SiteId, Address> etcd_by_site;
    for (const ProcessLayout& etcd : layout.GetProcesses(ProcessRole::kEtcd)) {
      etcd_by_site[etcd.site] = etcd.http_listen;
    }
    EXPECT_EQ(etcd_by_site.size(), expected_count);
    for (const ProcessLayout& controller : layout.GetProcesses(ProcessRole::kController)) {
      EXPECT_EQ(controller.etcd_endpoints.size(), expected_count);
      EXPECT_EQ(controller.etcd_endpoints.front(), etcd_by_site.at(controller.site));
    }
  }
}

TEST(ClusterLayoutTest, DefaultControlSitesSurviveTheLossOfAnyHost) {
  for (size_t site_count = 3; site_count <= kMaxSites; ++site_count) {
    for (size_t host_count = 3; host_count <= site_count + 1; ++host_count) {
      ClusterOptions options{.hosts = {}, .first_port = 7400};
      options.sites.resize(site_count);
      while (options.hosts.size() < host_count)
        options.hosts.push_back("127.0.1." + std::to_string(options.hosts.size() + 1));
      const auto members = PlanCluster(options, "unused").value().GetProcesses(ProcessRole::kEtcd);
      std::map<std::string, size_t> member_counts;
      for (const ProcessLayout& member : members) {
        ASSERT_LT(2 * ++member_counts[FormatHost(member.listen)], members.size())
            << site_count << " sites on " << host_count << " hosts";
      }
    }
  }
}

TEST(ClusterLayoutTest, KeepsEachHostInOneSiteUnlessHostsAreFewer) {
  ClusterOptions options{
      .sites = {"A", "B"}, .mixers_per_site = 2, .hosts = {"127.0.0.2", "127.0.0.3", "127.0.0.4"}};
  EXPECT_THAT(GetMixerHosts(options),
              ElementsAre("127.0.0.2", "127.0.0.4", "127.0.0.3", "127.0.0.3"));
  options = {.sites = {"A", "B", "C"}, .hosts = {"127.0.0.2", "127.0.0.3"}};
  EXPECT_THAT(GetMixerHosts(options), ElementsAre("127.0.0.2", "127.0.0.3", "127.0.0.2"));
}

TEST(ClusterLayoutTest, NamesInvalidOptions) {
  EXPECT_THAT(PlanCluster({.control_sites = {"Mars"}}, "a").error(), HasSubstr("\"Mars\" is not"));
  EXPECT_THAT(PlanCluster({.first_port = 65530}, "a").error(), HasSubstr("first_port = 65530"));
  EXPECT_THAT(LoadTopology({}, {{"sites", "EU/West"}}).error(), HasSubstr("no slash"));
  EXPECT_THAT(LoadTopology({}, {{"sites", "A, a"}}).error(), HasSubstr("\"a\" is listed twice"));
  EXPECT_THAT(LoadTopology({}, {{"hearing_range", "nan"}}).error(), HasSubstr("--hearing-range"));
}

TEST(ClusterLayoutTest, AdvertisedAddressesReachEveryFile) {
  const TemporaryDirectory directory;
  ClusterLayout layout =
      PlanCluster({.sites = {R"(São "Paulo"\)"}, .policy = Policy::kMinSum}, directory.GetPath())
          .value();
  ASSERT_EQ(layout.processes.size(), 3);
  for (ProcessLayout& process : layout.processes) {
    process.peer_address = MakeIpv4Address(kLoopbackIp + 8, ToInteger(process.node_id));
  }
  ASSERT_TRUE(WriteCluster(layout));

  const auto get_file = [&](size_t index) { return layout.GetConfigFile(layout.processes[index]); };
  EXPECT_EQ(LoadMixerSettings(get_file(0)).value().controllers.at(0).peer_address,
            layout.processes[1].peer_address);
  const ControllerSettings controller = LoadControllerSettings(get_file(1)).value();
  EXPECT_EQ(controller.members, layout.GetMembers());
  EXPECT_EQ(controller.sites, layout.options.sites);
  EXPECT_EQ(controller.policy, Policy::kMinSum);
  EXPECT_TRUE(LoadSecrets(controller.server.secrets_directory));
  EXPECT_EQ(LoadEtcdSettings(get_file(2)).value().members.at(0).peer_address,
            layout.processes[2].peer_address);
  EXPECT_EQ(LoadCluster(directory.GetPath()).value().GetMembers(), layout.GetMembers());
}

TEST(ClusterLayoutTest, HostsGetOnlyTheirOwnProcessesAndSecrets) {
  const TemporaryDirectory directory;
  const ClusterLayout layout =
      PlanCluster({.sites = {"A", "B"}, .hosts = {"127.0.0.2", "127.0.0.3"}}, directory.GetPath())
          .value();
  ASSERT_TRUE(WriteCluster(layout));
  const fs::path mixer_host = directory.GetPath() / "hosts/127.0.0.3";
  ASSERT_TRUE(WriteFileAtomically(mixer_host / "secrets/admin.token", "of an earlier release"));
  ASSERT_TRUE(WriteHostDirectories(layout));
  std::set<std::string> files;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(mixer_host)) {
    if (entry.is_regular_file()) files.insert(entry.path().lexically_relative(mixer_host));
  }
  EXPECT_THAT(files,
              ElementsAre("cluster.toml", "mixer-2/config.toml", "secrets/ca.crt",
                          "secrets/https.crt", "secrets/https.key", "secrets/monitoring.token",
                          "secrets/peer.keys", "secrets/token.keys"));
}

}  // namespace
}  // namespace localemix
