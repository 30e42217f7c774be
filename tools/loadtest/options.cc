#include "loadtest/options.h"

#include <CLI/CLI.hpp>

#include "server/config/settings.h"

namespace localemix {
namespace {

constexpr size_t kMaxPlayers = 2'000'000;

CLI::Option* AddSecondsOption(CLI::App& app, const std::string& name, Duration& duration,
                              const std::string& description) {
  const auto set_duration = [&duration](double seconds) {
    duration = FromMilliseconds(seconds * 1000);
  };
  return app.add_option_function<double>(name, set_duration, description)
      ->default_str(std::to_string(duration / 1s));
}

void AddWorkloadOptions(CLI::App& app, LoadTestOptions& options) {
  app.option_defaults()->group("Workload");
  ScenarioConfig& scenario = options.scenario;
  CLI::Option* trace =
      app.add_option("--trace", options.trace_directory, "Play this trace directory")
          ->check(CLI::ExistingDirectory);
  app.add_option("--scenario", scenario.name, "Generate this workload")
      ->check(CLI::IsMember(GetScenarioNames()))
      ->capture_default_str()
      ->excludes(trace);
  app.add_option("--players", scenario.player_count, "Concurrent players")
      ->check(CLI::Range(size_t{1}, kMaxPlayers))
      ->capture_default_str()
      ->excludes(trace);
  AddSecondsOption(app, "--seconds", scenario.duration, "Length of the scenario")
      ->check(CLI::Range(1.0, 86400.0))
      ->excludes(trace);
  app.add_option("--seed", scenario.seed, "Seed of every random choice")
      ->check(CLI::Range(int64_t{0}, INT64_MAX).description(""))
      ->capture_default_str();
  app.add_option("--room-size", scenario.room_size, "Players in each room of the scenario rooms")
      ->check(CLI::Range(size_t{1}, kMaxPlayers))
      ->capture_default_str()
      ->excludes(trace);
  app.add_option("--talkers", scenario.talker_count, "Talkers in each room")
      ->check(CLI::Range(size_t{0}, kMaxPlayers))
      ->capture_default_str()
      ->excludes(trace);
  CLI::Option* faults =
      app.add_option("--faults", options.faults_file, "Replace the faults with this CSV file's")
          ->check(CLI::ExistingFile);
  app.add_flag("--random-faults", options.has_random_faults,
               "Replace the faults with a random schedule, and add second logins")
      ->excludes(faults);
  app.add_flag("--random-conditions", options.has_random_conditions,
               "Like --random-faults, with bad access links, vehicles, group teleports and logins, "
               "throttles and --cpu-delay")
      ->excludes(faults)
      ->excludes("--random-faults");
  app.add_option_function<double>(
         "--queue-ms",
         [&options](double delay_ms) { options.max_queue_delay = FromMilliseconds(delay_ms); },
         "Longest wait in the queue of the fault limit-packets")
      ->check(CLI::Range(1.0, static_cast<double>(kMaxInjectedDelay / 1ms)))
      ->default_str(std::to_string(options.max_queue_delay / 1ms));
  app.add_option("--access-loss", options.access_loss_percent,
                 "Replace every player's loss_percent")
      ->check(CLI::Range(0.0, 100.0));
  app.add_option("--latency", options.latency_file,
                 "CSV matrix of round trips (default: the built-in model)")
      ->check(CLI::ExistingFile);
  app.add_option("--cities", options.cities_file,
                 "CSV list of cities (default: cities.csv beside --latency)")
      ->check(CLI::ExistingFile);
}

void AddClusterOptions(CLI::App& app, LoadTestOptions& options) {
  app.option_defaults()->group("Cluster");
  app.add_option("--sites", options.sites, "Comma-separated cities with mixers (default: 12 sites)")
      ->delimiter(',');
  app.add_option("--control-sites", options.control_sites,
                 "Those with a controller and an etcd member (default: up to five)")
      ->delimiter(',');
  app.add_option("--mixers-per-site", options.mixers_per_site, "Default: 2 to 10, by the players")
      ->check(CLI::Range(1, 100));
  app.add_option("--threads-per-mixer", options.threads_per_mixer,
                 "Default: by the players and cores; 16 in a simulation")
      ->check(CLI::Range(1, 256));
  app.add_option("--capacity", options.capacity, "Listeners per mixer (default: the product's)")
      ->check(CLI::Range(size_t{1}, kMaxPlayers));
  const auto set_codec = [&options](const std::string& name) {
    options.engine.codec = name == "opus" ? Codec::kOpus : Codec::kTagged;
  };
  app.add_option_function<std::string>("--codec", set_codec, "Voice frames and mixes")
      ->check(CLI::IsMember({"tagged", "opus"}))
      ->default_str("tagged");
  const auto set_policy = [&options](const std::string& name) {
    const Result<Policy> policy = ParsePolicy(name);
    if (!policy) throw CLI::ValidationError("--policy", policy.error());
    options.policy = *policy;
  };
  app.add_option_function<std::string>("--policy", set_policy,
                                       "deadline, min-sum, nearest, nearest-routed or central")
      ->default_str("deadline");
  app.add_option("--complexity", options.engine.complexity, "Of the mixes' Opus encoder")
      ->check(CLI::Range(0, 10))
      ->capture_default_str();
  app.add_option("--sample-rate", options.engine.sample_rate, "Of mixing, in Hz")
      ->check(CLI::IsMember({24000, 48000}))
      ->capture_default_str();
  app.add_option("--bitrate", options.engine.bitrate, "Of the mixes, in bit/s")
      ->check(CLI::Range(kMinMixBitrate, kMaxMixBitrate))
      ->capture_default_str();
}

void AddRunOptions(CLI::App& app, LoadTestOptions& options) {
  app.option_defaults()->group("Run");
  CLI::Option* simulate = app.add_flag("--simulate", options.is_simulated,
                                       "Run the same state machines in virtual time");
  app.add_flag("--cpu-delay", options.has_cpu_delay,
               "Let simulated mixers' work take time, so that they can fall behind")
      ->needs(simulate);
  app.add_option("--cost-scale", options.cost_scale,
                 "Multiplies simulated CPU time; 0 rules out overload")
      ->check(CLI::Range(0.0, 1000.0))
      ->capture_default_str()
      ->needs(simulate);
  CLI::Option* seed_count =
      app.add_option("--seed-count", options.seed_count,
                     "Simulate this many seeds from --seed, and list those that fail")
          ->check(CLI::Range(1, 100'000'000))
          ->needs(simulate);
  app.add_option(
         "--load-threads", options.load_thread_count,
         "Bot threads on each host, or simulation threads (default: by the players and cores)")
      ->check(CLI::Range(1, 64));
  app.add_option("--relay-threads", options.relay_thread_count,
                 "Threads of this host's link emulator (default: by the players and mixers)")
      ->check(CLI::Range(1, 64))
      ->excludes(simulate);
  app.add_option(
         "--bundle-rate", options.bundle_rate,
         "Packets a second that this host sends to the others (default: 5000). More shorten "
         "the wait of a datagram, if the network carries them")
      ->check(CLI::Range(500, 1'000'000))
      ->excludes(simulate);
  app.add_flag("--pin-threads", options.pins_threads,
               "Give each busy thread a core, and let no core halt; for dedicated hosts")
      ->excludes(simulate);
  app.add_flag("--xdp", options.uses_xdp,
               "Make the link emulator cheaper with AF_XDP and packet rings. Needs root and Linux "
               "6.2, and sets route_localnet and accept_local on the loopback device")
      ->excludes(simulate);
  AddSecondsOption(app, "--settle-seconds", options.settle_time,
                   "Time to connect and place the first players")
      ->check(CLI::Range(0.0, 10.0));
  app.add_option("--join-rate", options.join_rate,
                 "For diagnosis: connect at most this many of the first players a second")
      ->check(CLI::Range(1.0, 1e9));
  app.add_option("--state-directory", options.state_directory,
                 "Keep the servers' files and logs in this new directory")
      ->check(CLI::NonexistentPath);
  app.add_option("--record", options.record_directory,
                 "Write the trace and the evidence to this directory")
      ->excludes(seed_count);
  app.add_option("--report", options.report_file,
                 "Write the JSON report here, not to standard output")
      ->excludes(seed_count);
  app.add_option("--wav", options.wav_file, "Write what one listener hears; needs --codec opus")
      ->excludes(seed_count);
}

void AddHostOptions(CLI::App& app, LoadTestOptions& options) {
  app.option_defaults()->group("Several hosts");
  CLI::Option* hosts =
      app.add_option("--hosts", options.hosts,
                     "Comma-separated names or IPv4 addresses; run the command on each")
          ->delimiter(',')
          ->excludes("--simulate")
          ->excludes("--record");
  hosts->needs(app.add_option("--host-index", options.host_index,
                              "This host's index in --hosts. Host 0 reports")
                   ->needs(hosts));
  hosts->needs(app.add_option("--secret-file", options.secret_file,
                              "At least 32 random bytes, the same on every host")
                   ->check(CLI::ExistingFile)
                   ->needs(hosts));
  app.add_flag("--probe-hosts", options.probes_hosts,
               "Play nothing, but rank the hosts by CPU speed, steal, stalls and network delay")
      ->excludes("--simulate");
  app.add_option("--base-port", options.base_port, "First of the consecutive ports to use")
      ->check(CLI::Range(1024, 60000))
      ->capture_default_str()
      ->needs(hosts);
}

}  // namespace

tl::expected<LoadTestOptions, ExitStatus> ParseLoadTestOptions(int argument_count,
                                                               const char* const* arguments) {
  CLI::App app(
      "Plays a workload through a localemix cluster with injected delays and faults, and checks "
      "every promise.",
      "localemix-loadtest");
  app.footer("Exit status: 0 passed, 1 violation, 2 error, 3 the load generator fell behind.");
  LoadTestOptions options;
  AddWorkloadOptions(app, options);
  AddClusterOptions(app, options);
  AddRunOptions(app, options);
  AddHostOptions(app, options);
  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return tl::unexpected(app.exit(error) == 0 ? ExitStatus::kPassed : ExitStatus::kError);
  }
  return options;
}

}  // namespace localemix
