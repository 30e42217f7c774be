// Measures a real controller and etcd under the reports of synthetic mixers.

#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "benchmarks/controller/synthetic_world.h"
#include "net/clock.h"
#include "server/admin/admin_client.h"
#include "server/cluster/launcher.h"
#include "server/config/secrets.h"
#include "tests/support/temporary_directory.h"
#include "workload/scenario.h"
#include "workload/trace_lookup.h"

namespace localemix {
namespace {

using Json = nlohmann::ordered_json;

constexpr Duration kSettleTime = 12s;
constexpr size_t kRequestCount = 21;

struct Options {
  ScenarioConfig scenario{.player_count = 200'000};
  ClusterOptions cluster{
      .control_sites = {"Washington"}, .mixers_per_site = 10, .threads_per_mixer = 16};
  int seconds = 30;
  std::filesystem::path state_directory;
};

std::string SendRequestOrThrow(AdminClient& client, HttpMethod method, const std::string& path) {
  Result<std::string> body = client.SendRequest(method, path);
  if (!body) throw std::runtime_error(path + ": " + body.error());
  return std::move(*body);
}

// Sums the samples of each metric over its labels.
std::map<std::string, double> FetchMetrics(AdminClient& client) {
  const std::vector<std::string> lines = absl::StrSplit(
      SendRequestOrThrow(client, HttpMethod::kGet, "/metrics"), '\n', absl::SkipEmpty());
  std::map<std::string, double> metrics;
  for (const std::string& line : lines) {
    if (line[0] == '#') continue;
    metrics[line.substr(0, line.find_first_of("{ "))] += std::stod(line.substr(line.rfind(' ')));
  }
  return metrics;
}

Json MeasureCosts(AdminClient& client, int seconds) {
  const std::map<std::string, double> start = FetchMetrics(client);
  SleepUntil(ReadClock() + seconds * 1s);
  const std::map<std::string, double> end = FetchMetrics(client);
  const auto get_rate = [&](const char* name) { return (end.at(name) - start.at(name)) / seconds; };

  Json result = Json::parse(SendRequestOrThrow(client, HttpMethod::kGet, "/v1/status"));
  result["mixers"] = end.at("localemix_site_reporting_mixers");
  result["elections"] = end.at("localemix_controller_elections_total");
  result["locale_count"] = end.at("localemix_map_locales");
  result["cpu_cores"] = get_rate("localemix_cpu_seconds_total");
  result["peak_memory_mib"] = end.at("localemix_resident_memory_max_bytes") / (1 << 20);
  result["epochs_per_second"] = get_rate("localemix_controller_commits_total");
  result["committed_kb_s"] = get_rate("localemix_controller_committed_bytes_total") / 1e3;
  result["sent_inter_site_mbit_s"] = get_rate("localemix_inter_site_sent_bytes_total") * 8e-6;
  result["received_packets_per_second"] = get_rate("localemix_peer_packets_received_total");
  return result;
}

Json TimeOperation(const std::function<void()>& operation) {
  std::vector<Duration> times;
  Random random(1);
  while (times.size() < kRequestCount) {
    SleepUntil(ReadClock() + Duration{random() % 200'000});  // Varies the phase of the solver.
    const TimePoint start = ReadClock();
    operation();
    times.push_back(ReadClock() - start);
  }
  std::sort(times.begin(), times.end());
  return {{"median_ms", ToMilliseconds(times[kRequestCount / 2])},
          {"max_ms", ToMilliseconds(times.back())}};
}

Json MeasureRequests(AdminClient& client, const ClusterLayout& layout,
                     const std::string& explain_path) {
  const std::pair<HttpMethod, std::string> requests[] = {
      {HttpMethod::kGet, "/v1/status"},
      {HttpMethod::kGet, "/v1/map"},
      {HttpMethod::kGet, "/v1/delays"},
      {HttpMethod::kGet, "/v1/view?min_x=-20000&min_y=-20000&max_x=20000&max_y=20000"},
      {HttpMethod::kGet, explain_path},
      {HttpMethod::kGet, "/v1/capacity"},
      {HttpMethod::kGet, "/v1/players/1"},
      {HttpMethod::kPut, "/v1/players/1/mute"}};
  Json result;
  for (const auto& request : requests) {
    size_t size = 0;
    result[request.second] = TimeOperation(
        [&] { size = SendRequestOrThrow(client, request.first, request.second).size(); });
    result[request.second]["bytes"] = size;
  }
  std::vector<uint64_t> player_ids(1000);
  uint64_t next_id = 1'000'000;
  result["/v1/sanctions, 1,000 players"] = TimeOperation([&] {
    std::ranges::generate(player_ids, [&] { return next_id++; });
    const Json body = {{"action", "mute"}, {"player_ids", player_ids}};
    LOCALEMIX_CHECK(client.SendRequest(HttpMethod::kPost, "/v1/sanctions", body.dump()));
  });
  const TimePoint start = ReadClock();
  const size_t entry_count = BuildFullHistory().GetEntryCount();
  result["history_entry_us"] =
      1000 * ToMilliseconds(ReadClock() - start) / static_cast<double>(entry_count);
  result["localemix admin status"] = TimeOperation([&] {
    Result<ChildProcess> child = ChildProcess::Spawn(
        {GetSiblingProgram("localemix"), "admin", "status", "--state-directory", layout.directory},
        "/dev/null");
    LOCALEMIX_CHECK(child.value().WaitForExit(10s) == 0);
  });
  return result;
}

// Picks two players who are online throughout.
std::string MakeExplainPath(const Trace& trace) {
  std::vector<uint64_t> ids;
  for (const TracePlayer& player : trace.players) {
    if (GetSessions(player)[0] == TraceSession{.login = 1}) ids.push_back(ToInteger(player.id));
  }
  return fmt::format("/v1/explain?speaker={}&listener={}", ids.at(0), ids.at(1));
}

void RunBenchmark(Options options) {
  options.scenario.duration = kSettleTime + options.seconds * 1s + 30s;
  const Geography geography = LoadGeography({}, {}).value();
  Trace trace = GenerateScenario(options.scenario, geography.cities, geography.matrix).value();
  const std::string explain_path = MakeExplainPath(trace);
  const ClusterLayout layout = PlanCluster(options.cluster, options.state_directory).value();
  LOCALEMIX_CHECK(WriteCluster(layout));
  Launcher launcher(layout);
  for (const ProcessLayout& process : layout.processes) {
    if (process.role != ProcessRole::kMixer)
      LOCALEMIX_CHECK(launcher.StartProcess(process.node_id));
  }
  const SyntheticWorld world(layout, std::move(trace), geography.matrix);
  LOCALEMIX_CHECK(launcher.WaitUntilReady());
  SleepUntil(ReadClock() + kSettleTime);

  AdminClient client({layout.GetProcesses(ProcessRole::kController)[0].http_listen},
                     LoadSecrets(layout.GetSecretsDirectory()).value().admin_token);
  fmt::print("{}\n", MeasureCosts(client, options.seconds).dump());
  std::fflush(stdout);
  fmt::print("{}\n", MeasureRequests(client, layout, explain_path).dump());
}

int RunProgram(int argument_count, char** arguments) {
  const TemporaryDirectory directory;
  Options options{.state_directory = directory.GetPath()};
  CLI::App app("Measures the controller's CPU, memory, traffic and response times.");
  app.option_defaults()->always_capture_default();
  app.add_option("--scenario", options.scenario.name)->check(CLI::IsMember(GetScenarioNames()));
  app.add_option("--players", options.scenario.player_count)->check(CLI::Range(2, 2'000'000));
  app.add_option("--seed", options.scenario.seed);
  app.add_option("--mixers-per-site", options.cluster.mixers_per_site)->check(CLI::Range(1, 100));
  app.add_option("--seconds", options.seconds)->check(CLI::PositiveNumber);
  app.add_option("--state-directory", options.state_directory, "Lets `localemix admin` attach");
  CLI11_PARSE(app, argument_count, arguments);
  RunBenchmark(options);
  return 0;
}

}  // namespace
}  // namespace localemix

// NOLINTNEXTLINE(bugprone-exception-escape): the runtime prints the message.
int main(int argc, char** argv) { return localemix::RunProgram(argc, argv); }
