#include "loadtest/run_config.h"

#include <fmt/format.h>

#include "base/text.h"
#include "checker/listener_sample.h"
#include "loadtest/listener_recording.h"
#include "loadtest/peak_pairs.h"
#include "loadtest/speech_synthesis.h"
#include "net/socket_address.h"
#include "net/thread_pool.h"
#include "placement/load_model.h"
#include "server/capacity_calibration.h"
#include "server/process/files.h"
#include "testbed/random_conditions.h"
#include "testbed/random_faults.h"
#include "workload/trace_lookup.h"

namespace localemix {
namespace {

constexpr size_t kSimulatedMixerThreads = 16;
constexpr size_t kPlayersPerMixerThread = 400;
constexpr size_t kPeakToMeanLoad = 3;           // Players are spread unevenly over the sites.
constexpr size_t kPlayersPerSiteMixer = 20000;  // 10 mixers per site for 200,000 players.
constexpr size_t kPlayersPerBotThread = 1000;
constexpr size_t kPlayersPerSimulationThread = 300;
// A crowd needs further threads: for its pairs, and on every mixer for decoding its voices.
constexpr size_t kPairsPerMixerPlayer = 2000;
constexpr size_t kCheckedPairsPerBotThread = 15000;
// Clients learn of a cheer's pairs within 0.3 s.
constexpr size_t kSampledPairsPerBotThread = 750000;
constexpr size_t kVoicesPerMixerThread = 1500;
constexpr size_t kMaxSimulatedGroups = 256;
constexpr size_t kMaxHosts = 1000;

size_t DivideRoundingUp(size_t dividend, size_t divisor) {
  return (dividend + divisor - 1) / divisor;
}
size_t CountHosts(const LoadTestOptions& options) {
  return std::max<size_t>(options.hosts.size(), 1);
}
bool IsRooms(const LoadTestOptions& options) { return options.scenario.name == "rooms"; }

std::vector<std::string> SelectSites(const LoadTestOptions& options, const LatencyMatrix& matrix) {
  std::vector<std::string> sites = options.sites;
  if (sites.empty())
    sites = IsRooms(options) ? std::vector{options.scenario.room_city} : ClusterOptions().sites;
  for (std::string& site : sites) {
    const std::optional<size_t> city = matrix.FindCityIndex(TrimText(site));
    if (city) site = matrix.GetCityNames()[*city];
  }
  return sites;
}

// A trace names its players' cities itself, so it needs no list of them.
Result<Geography> LoadRunGeography(const LoadTestOptions& options) {
  if (options.trace_directory.empty() || options.latency_file.empty()) {
    return LoadGeography(options.latency_file, options.cities_file);
  }
  return ReadLatencyMatrix(options.latency_file).map([](LatencyMatrix matrix) {
    return Geography{{}, std::move(matrix)};
  });
}

Result<Trace> LoadTrace(const LoadTestOptions& options, std::span<const City> cities,
                        const RunConfig& config) {
  if (!options.trace_directory.empty()) return ReadTrace(options.trace_directory);
  ScenarioConfig scenario = options.scenario;
  scenario.room_city = config.cluster.sites.front();
  return GenerateScenario(scenario, cities, config.matrix);
}

void SizeCluster(const LoadTestOptions& options, size_t player_count, size_t pair_count,
                 ClusterOptions& cluster) {
  cluster.mixers_per_site = options.mixers_per_site.value_or(
      IsRooms(options) ? 1 : std::max<size_t>(2, player_count / kPlayersPerSiteMixer));
  const size_t mixer_count = cluster.mixers_per_site * cluster.sites.size();
  const size_t players_per_mixer = DivideRoundingUp(player_count, mixer_count);
  const size_t peak_players =
      (players_per_mixer + pair_count / kPairsPerMixerPlayer / mixer_count) *
      std::min(cluster.sites.size(), kPeakToMeanLoad);
  const size_t core_count =
      GetCoreCount() * 3 / 4 / (options.hosts.empty() ? cluster.mixers_per_site : 1);
  const size_t real_threads = std::min(DivideRoundingUp(peak_players, kPlayersPerMixerThread) +
                                           pair_count / (player_count + 1) / kVoicesPerMixerThread,
                                       core_count);
  cluster.threads_per_mixer = options.threads_per_mixer.value_or(
      options.is_simulated ? kSimulatedMixerThreads : std::max<size_t>(real_threads, 1));
  cluster.capacity = options.capacity.value_or(GetDefaultCapacity(cluster.threads_per_mixer));
}

double FindHostSlowdown(const LoadTestOptions& options) {
  constexpr double kTimingTolerance = 1.25;  // Between two processes of one host.
  if (!options.is_simulated) return kTimingTolerance * MeasureCostScale(options.engine);
  return options.has_cpu_delay ? options.cost_scale : 1;
}

// A simulation's groups do not depend on the machine, so neither does its result.
size_t CountBotGroups(const LoadTestOptions& options, const RunConfig& config) {
  const size_t player_count = config.trace.players.size();
  if (options.is_simulated)
    return std::min(1 + 3 * (player_count / kPlayersPerSimulationThread), kMaxSimulatedGroups);
  const size_t pairs_per_thread = ChecksEveryListener(config.trace, config.trace.duration)
                                      ? kCheckedPairsPerBotThread
                                      : kSampledPairsPerBotThread;
  const size_t group_count =
      1 + player_count / kPlayersPerBotThread + config.peak_pair_count / pairs_per_thread;
  const size_t host_count = CountBotHosts(
      CountHosts(options), config.cluster.mixers_per_site * config.cluster.sites.size());
  return host_count *
         options.load_thread_count.value_or(std::min(DivideRoundingUp(group_count, host_count),
                                                     DivideRoundingUp(GetCoreCount() * 7, 16)));
}

Result<> OverrideTrace(const LoadTestOptions& options, RunConfig& config) {
  Trace& trace = config.trace;
  config.has_random_cores = options.has_random_conditions || options.has_random_faults;
  if (options.has_random_conditions) AddRandomConditions(config);
  for (TracePlayer& player : trace.players) {
    player.loss_percent = options.access_loss_percent.value_or(player.loss_percent);
  }
  if (options.has_random_faults) {
    AddRandomFaults(config.seed, config.cluster, trace);
    AddSecondLogins(config.seed, trace);
  }
  if (options.faults_file.empty()) return {};
  return ReadFaults(options.faults_file).map([&](std::vector<Fault> faults) {
    trace.faults = std::move(faults);
  });
}

// Slower joins leave the same time for placement to settle after the last.
void LimitJoinRate(double join_rate, RunConfig& config) {
  const auto player_count = std::ranges::count_if(
      config.trace.players, [](const TracePlayer& player) { return IsOnline(player, 0s); });
  const Duration connect_time =
      FromMilliseconds(1000 * static_cast<double>(player_count) / join_rate);
  if (connect_time <= config.settle_time / 4) return;
  config.connect_time = connect_time;
  config.settle_time += connect_time - config.settle_time / 4;
}

Result<> PrepareAudio(const LoadTestOptions& options, RunConfig& config) {
  if (options.engine.codec != Codec::kOpus) {
    return options.wav_file.empty() ? Result<>() : MakeError("--wav needs --codec opus");
  }
  if (!options.wav_file.empty()) config.recorded_listener = SelectRecordedListener(config.trace);
  return SynthesizeSpeechClips().map([&](SpeechClips clips) { config.speech = std::move(clips); });
}

// Differs, with high probability, between hosts that would derive different plans.
std::string DescribeRun(const RunConfig& config) {
  const ClusterOptions& cluster = config.cluster;
  uint64_t digest = config.seed;
  for (const TracePlayer& player : config.trace.players) {
    digest = HashInteger(digest + player.access_delay.count() + player.waypoints.size());
  }
  for (const Fault& fault : config.trace.faults) {
    digest = HashInteger(digest + fault.time.count() + ToInteger(fault.action));
  }
  return fmt::format("{} {} {} {} {} {} {} {}", digest, config.trace.duration.count(),
                     config.settle_time.count(), config.group_count, fmt::join(cluster.sites, ","),
                     cluster.mixers_per_site, cluster.first_port, ToInteger(cluster.engine.codec));
}

}  // namespace

Result<RunConfig> MakeRunConfig(const LoadTestOptions& options) {
  Result<Geography> geography = LoadRunGeography(options);
  if (!geography) return MakeError(geography.error());
  RunConfig config{.matrix = std::move(geography->matrix),
                   .cluster = {.engine = options.engine, .policy = options.policy},
                   .state_directory = options.state_directory,
                   .seed = options.scenario.seed,
                   .settle_time = options.settle_time,
                   .max_queue_delay = options.max_queue_delay,
                   .cost_scale = options.cost_scale,
                   .has_cpu_delay = options.has_cpu_delay,
                   .host_slowdown = FindHostSlowdown(options),
                   .writes_spools = !options.record_directory.empty(),
                   .has_second_logins = options.has_random_faults};
  config.cluster.sites = SelectSites(options, config.matrix);
  config.cluster.control_sites = options.control_sites;
  // The relay's port and the hosts' come first. A simulation binds none of them.
  if (options.is_simulated || !options.hosts.empty()) {
    config.cluster.first_port = options.base_port + 1 + options.hosts.size();
  }

  Result<Trace> trace = LoadTrace(options, geography->cities, config);
  if (!trace) return MakeError(trace.error());
  config.trace = std::move(*trace);
  if (!options.is_simulated) config.peak_pair_count = CountPeakPairs(config.trace);
  SizeCluster(options, config.trace.players.size(), config.peak_pair_count, config.cluster);
  config.group_count = CountBotGroups(options, config);
  LOCALEMIX_RETURN_IF_ERROR(OverrideTrace(options, config));
  if (options.join_rate) LimitJoinRate(*options.join_rate, config);
  config.has_mutes_and_instances = !config.trace.faults.empty() && !config.writes_spools;
  LOCALEMIX_RETURN_IF_ERROR(PrepareAudio(options, config));
  return config;
}

Result<HostConfig> MakeHostConfig(const LoadTestOptions& options, const RunConfig* config) {
  HostConfig host{.secret = GenerateKey(),
                  .pins_threads = options.pins_threads,
                  .uses_xdp = options.uses_xdp,
                  .relay_count = options.relay_thread_count,
                  .bundle_rate = options.bundle_rate.value_or(HostConfig{}.bundle_rate)};
  if (options.hosts.empty()) return host;
  if (options.host_index >= options.hosts.size() || options.hosts.size() > kMaxHosts) {
    return MakeError(fmt::format(
        "--host-index {} must be below the number of --hosts, {}, which must be at most {}",
        options.host_index, options.hosts.size(), kMaxHosts));
  }
  const Result<std::string> secret = ReadFile(options.secret_file);
  if (!secret) return MakeError(secret.error());
  if (secret->size() < sizeof(Key)) {
    return MakeError(fmt::format("--secret-file {} has {} bytes; expected at least {}",
                                 options.secret_file.string(), secret->size(), sizeof(Key)));
  }

  host.addresses.clear();
  host.index = options.host_index;
  host.relay_port = options.base_port;
  host.secret = DeriveKey({}, ToByteView(*secret));
  host.run_description = config != nullptr ? DescribeRun(*config) : "probe";
  for (const std::string& name : options.hosts) {
    const Result<Address> address =
        ResolveHost(name, options.base_port + 1 + host.addresses.size());
    if (!address) return MakeError("--hosts: " + address.error());
    host.addresses.push_back(*address);
  }
  return host;
}

size_t GetSimulationThreadCount(const LoadTestOptions& options, const RunConfig& config) {
  return options.load_thread_count.value_or(
      std::min(1 + config.trace.players.size() / kPlayersPerSimulationThread, GetCoreCount()));
}

}  // namespace localemix
