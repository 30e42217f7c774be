#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "map/policy.h"
#include "mixing/mix_engine.h"
#include "workload/scenario.h"

namespace localemix {

enum class ExitStatus { kPassed, kViolation, kError, kInvalidRun };

// The command line of localemix-loadtest. An absent or empty value takes a default that depends on
// the workload and the machine.
struct LoadTestOptions {
  ScenarioConfig scenario;  // Its seed also applies with a trace.
  std::filesystem::path trace_directory;
  std::filesystem::path faults_file;
  bool has_random_faults = false;
  bool has_random_conditions = false;
  Duration max_queue_delay = 50ms;
  std::optional<double> access_loss_percent;
  std::filesystem::path latency_file;
  std::filesystem::path cities_file;

  std::vector<std::string> sites;
  std::vector<std::string> control_sites;
  std::optional<uint32_t> mixers_per_site;
  std::optional<uint32_t> threads_per_mixer;
  std::optional<uint32_t> capacity;
  MixEngineConfig engine{.codec = Codec::kTagged};
  Policy policy = Policy::kDeadline;

  bool is_simulated = false;
  double cost_scale = 1;
  bool has_cpu_delay = false;
  std::optional<size_t> seed_count;
  std::optional<size_t> load_thread_count;
  std::optional<size_t> relay_thread_count;
  std::optional<int> bundle_rate;
  Duration settle_time = 10s;
  std::optional<double> join_rate;  // Players a second.
  std::filesystem::path state_directory;

  std::vector<std::string> hosts;
  size_t host_index = 0;
  uint16_t base_port = 9000;
  bool pins_threads = false;
  bool uses_xdp = false;
  bool probes_hosts = false;
  std::filesystem::path secret_file;

  std::filesystem::path record_directory;
  std::filesystem::path report_file;
  std::filesystem::path wav_file;
};

// Returns the exit status instead after printing the help or an error.
tl::expected<LoadTestOptions, ExitStatus> ParseLoadTestOptions(int argument_count,
                                                               const char* const* arguments);

}  // namespace localemix
