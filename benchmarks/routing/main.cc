// Measures the traffic and CPU time of routing alone: every mixer's PeerNetwork and Router run on
// one thread in virtual time, with real encryption and no system calls.

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <ctime>

#include "benchmarks/routing/player_driver.h"
#include "workload/scenario.h"

namespace localemix {
namespace {

constexpr Duration kWarmUpDuration = 1100ms;
constexpr Duration kVoiceWarmUpDuration = 600ms;

struct Options {
  size_t mixers_per_site = 1;
  size_t player_count = 20'000;
  int seconds = 2;
  float region_size = 0;
};

// Sums over all mixers, since their start.
std::vector<std::pair<const char*, double>> ReadTotals(RoutingCluster& cluster) {
  std::vector<std::pair<const char*, double>> totals;
  for (size_t index = 0; index < cluster.members.size(); ++index) {
    const PeerCounters& peers = cluster.GetNetwork(index).GetCounters();
    const RouterCounters& router = cluster.GetRouter(index).GetCounters();
    decltype(totals) sums = {
        {"packets", peers.sent_packets},
        {"heartbeat packets", peers.heartbeat_packets},
        {"relayed packets", peers.relayed_packets},
        {"frames", router.sent_frames},
        {"Mbit", peers.sent_bytes * 8e-6},
        {"inter-site Mbit", peers.inter_site_bytes * 8e-6},
        {"subscription Mbit", router.subscription_bytes * 8e-6},
        {"presence Mbit", router.presence_bytes * 8e-6},
        {"reliable messages", cluster.GetNetwork(index).GetReliableMessageCount()}};
    for (size_t row = 0; row < totals.size(); ++row) sums[row].second += totals[row].second;
    totals = std::move(sums);
  }
  return totals;
}

// Returns the CPU seconds spent in the routers, the peer networks and the virtual network.
double PlayTrace(RoutingCluster& cluster, PlayerDriver& driver, Duration start, Duration duration) {
  std::clock_t cpu_time = 0;
  for (Duration time = start; time < start + duration; time += PlayerDriver::kStep) {
    driver.PrepareStep(time);
    const std::clock_t step_start = std::clock();
    driver.PlayStep();
    cluster.wire.RunFor(PlayerDriver::kStep);
    cpu_time += std::clock() - step_start;
  }
  return static_cast<double>(cpu_time) / CLOCKS_PER_SEC;
}

void PrintRates(RoutingCluster& cluster, PlayerDriver& driver, Duration start, Duration duration) {
  const auto initial_totals = ReadTotals(cluster);
  double datagram_count = 0;
  cluster.wire.SetObserver([&](const Address&, const Address&, ByteView) { ++datagram_count; });
  const double cpu_seconds = PlayTrace(cluster, driver, start, duration);
  cluster.wire.SetObserver({});
  const auto totals = ReadTotals(cluster);
  const double scale = 1 / (static_cast<double>(cluster.members.size()) * ToSeconds(duration));
  fmt::print("{:12.3f} datagrams sent\n", datagram_count * scale);
  for (size_t row = 0; row < totals.size(); ++row) {
    fmt::print("{:12.3f} {} sent\n", (totals[row].second - initial_totals[row].second) * scale,
               totals[row].first);
  }
  fmt::print("{:12.3f} ms of CPU time\n", cpu_seconds * 1000 * scale);
  std::fflush(stdout);
}

void RunBenchmark(const Options& options) {
  const Geography geography = LoadGeography({}, {}).value();
  const ScenarioConfig scenario{
      .player_count = options.player_count,
      .duration = kWarmUpDuration + options.seconds * 2s + kVoiceWarmUpDuration};
  const Trace trace = GenerateScenario(scenario, geography.cities, geography.matrix).value();
  std::vector<size_t> cities;
  for (const std::string& name : GetDefaultSiteNames()) {
    cities.push_back(geography.matrix.FindCityIndex(name).value());
  }
  RoutingCluster cluster(cities.size(), options.mixers_per_site);
  for (size_t first = 0; first < cities.size(); ++first) {
    for (size_t second = 0; second < first; ++second) {
      cluster.SetSiteLinks(first, second,
                           {geography.matrix.GetDelay(cities[first], cities[second])});
    }
  }
  cluster.StartAllNodes();
  for (size_t index = 0; index < cluster.members.size(); ++index)
    cluster.GetNode(index).output_interval = kSlotDuration / 2;
  const size_t mixer_count = cluster.members.size();
  for (size_t index = 0; index < mixer_count; ++index)
    cluster.GetRouter(index).SetRelayEnabled(true);

  PlayerDriver driver(cluster, trace, geography.matrix, cities, options.region_size);
  PlayTrace(cluster, driver, 0s, kWarmUpDuration);
  const Duration quiet_duration = options.seconds * 1s;
  fmt::print("{} players on {} mixers. Per mixer and second, without voice:\n",
             options.player_count, mixer_count);
  PrintRates(cluster, driver, kWarmUpDuration, quiet_duration);

  // Sources measure their load before they use gateways, which forward one trip later.
  driver.EnableVoice();
  PlayTrace(cluster, driver, kWarmUpDuration + quiet_duration, kVoiceWarmUpDuration);
  fmt::print("With voice:\n");
  PrintRates(cluster, driver, kWarmUpDuration + quiet_duration + kVoiceWarmUpDuration,
             quiet_duration / 25);
}

}  // namespace
}  // namespace localemix

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  localemix::Options options;
  CLI::App app("Routing traffic and CPU time per mixer, in scenario `world` on 12 sites");
  app.add_option("--mixers-per-site", options.mixers_per_site)->check(CLI::Range(1, 1000));
  app.add_option("--players", options.player_count)->check(CLI::Range(1, 1'000'000));
  app.add_option("--seconds", options.seconds)->check(CLI::Range(1, 50));
  app.add_option("--region-size", options.region_size,
                 "Metres of world that share a random mixer. 0 gives each mixer one territory")
      ->check(CLI::Range(0, 100'000));
  CLI11_PARSE(app, argc, argv);
  localemix::RunBenchmark(options);
}
