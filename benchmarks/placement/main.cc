// Evaluates a placement policy on a moving workload, without packets. See docs/placement.md.

#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "benchmarks/placement/evaluator.h"
#include "net/thread_pool.h"
#include "workload/scenario.h"

namespace localemix {
namespace {

struct BenchmarkOptions {
  ScenarioConfig scenario{.player_count = 20'000};
  EvaluatorConfig evaluator;
  std::string policy = "deadline";
  std::filesystem::path latency_file;
  size_t thread_count = 1;
};

void AddDurationOption(CLI::App& app, const std::string& name, Duration unit, Duration& duration,
                       const std::string& description) {
  const auto set_duration = [unit, &duration](double value) {
    duration = std::chrono::duration_cast<Duration>(value * unit);
  };
  app.add_option_function<double>(name, set_duration, description)
      ->default_str(fmt::to_string(duration / unit));
}

void AddCostModelOptions(CLI::App& app, DeadlineConfig& config) {
  app.add_option("--fairness-weight", config.fairness_weight, "Cost of 50 ms of excess");
  app.add_option("--marginal-weight", config.marginal_weight,
                 "Weight of best routes of 100-110 ms");
  app.add_option("--sunk-cost-share", config.sunk_cost_share,
                 "Share of the loss at the current site that a move costs");
  app.add_option("--handover-price", config.handover_price, "Cost of a move to another site");
  app.add_option("--busy-site-cost", config.busy_site_cost, "Cost of a site that is 85% busy");
  app.add_option("--target-move-rate", config.target_move_rate,
                 "Moves for each listener and minute above which their price rises");
  app.add_option("--min-urgent-gain", config.min_urgent_gain, "Gain that exempts a move from both");
  app.add_option("--max-move-rate", config.max_move_rate, "Limit of those moves");
  AddDurationOption(app, "--lateness-ramp-ms", 1ms, config.lateness_ramp,
                    "From routes that never miss to those that always do");
  app.add_option("--min-unfair-weight", config.min_unfair_weight, "Lowest cost of an unfair route");
  app.add_option("--max-unfair-weight", config.max_unfair_weight,
                 "Highest cost of an unfair route");
  app.add_option("--max-unfair-share", config.max_unfair_share,
                 "Share of pairs that may be unfair");
  AddDurationOption(app, "--fair-excess-ms", 1ms, config.fair_excess,
                    "Largest excess that is never unfair");
  AddDurationOption(app, "--unfair-excess-ms", 1ms, config.unfair_excess,
                    "Smallest excess that is always unfair");
  AddDurationOption(app, "--return-seconds", 1s, config.return_interval,
                    "Interval of free returns");
  using LookaheadValues = std::vector<std::array<float, 3>>;
  const auto set_lookaheads = [&config](const LookaheadValues& values) {
    config.lookaheads.clear();
    for (const auto& [seconds, margin, weight] : values)
      config.lookaheads.push_back({FromMilliseconds(1000 * seconds), margin, weight});
  };
  app.add_option_function<LookaheadValues>("--lookahead", set_lookaheads,
                                           "SECONDS,MARGIN,WEIGHT ...")
      ->delimiter(',');
}

void AddOptions(CLI::App& app, BenchmarkOptions& options) {
  app.option_defaults()->always_capture_default();
  EvaluatorConfig& evaluator = options.evaluator;
  app.add_option("--scenario", options.scenario.name)->check(CLI::IsMember(GetScenarioNames()));
  app.add_option("--players", options.scenario.player_count);
  app.add_option("--seed", options.scenario.seed);
  AddDurationOption(app, "--seconds", 1s, options.scenario.duration, "Length of the trace");
  AddDurationOption(app, "--start-seconds", 1s, evaluator.measurement_start,
                    "Start of the measurement");
  app.add_option("--latency", options.latency_file, "Round trips, with cities.csv beside them");
  app.add_option("--policy", options.policy);
  app.add_option("--mixers-per-site", evaluator.cluster.mixers_per_site)
      ->check(CLI::PositiveNumber);
  app.add_option("--capacity", evaluator.cluster.mixer_capacity, "Listeners per mixer");
  app.add_option("--threads", options.thread_count, "Workers of the solver")
      ->check(CLI::PositiveNumber);
  AddDurationOption(app, "--overhead-ms", 1ms, evaluator.cluster.overhead,
                    "Mouth-to-ear delay minus the route");
  app.add_option("--saturation", evaluator.cluster.hosts.saturation_count,
                 "Listeners that take all CPU time of a mixer; 0 for no limit");
  app.add_option("--slow-host-share", evaluator.cluster.hosts.slow_host_share,
                 "Share of the hosts that lose about half of their CPU time");
  AddDurationOption(app, "--delay-noise-ms", 1ms, evaluator.cluster.delay_noise,
                    "Largest error of a reported delay");
  app.add_flag("!--no-overrides", evaluator.cluster.uses_overrides);
  app.add_flag("!--no-relays", evaluator.uses_relays);
  app.add_flag("!--no-second-uplinks", evaluator.uses_second_uplinks);
  AddCostModelOptions(app, evaluator.cluster.deadline);
}

void PrintEvaluation(const Evaluation& evaluation) {
  const auto print = [](std::string_view key, double value) {
    fmt::print("{:<34}{:.3f}\n", key, value);
  };
  print("pair_miss_percent", evaluation.misses.miss_percent);
  print("pair_miss_limit_percent", evaluation.misses.limit_percent);
  print("pair_miss_110_percent", evaluation.misses_110.miss_percent);
  print("pair_miss_110_limit_percent", evaluation.misses_110.limit_percent);
  print("excess_p99_ms", evaluation.excess_p99_ms);
  print("handovers_per_listener_minute", evaluation.handovers_per_listener_minute);
  print("site_changes_per_listener_minute", evaluation.site_changes_per_listener_minute);
  print("tile_changes_per_listener_minute", evaluation.tile_changes_per_listener_minute);
  print("saturated_percent", evaluation.saturated_percent);
  print("late_percent", evaluation.late_percent);
  print("on_owner_percent", evaluation.on_owner_percent);
  print("feasible_percent", evaluation.misses.feasible_percent);
  print("hearing_percent", evaluation.hearing_percent);
  print("uplinks_per_frame", evaluation.uplinks_per_frame);
  print("mixers_per_frame", evaluation.mixers_per_frame);
  print("max_mixer_fill_percent", evaluation.max_mixer_fill_percent);
  print("locale_count", static_cast<double>(evaluation.locale_count));
  print("override_count", static_cast<double>(evaluation.override_count));
  print("snapshot_kib", static_cast<double>(evaluation.snapshot_bytes) / 1024);
  print("delta_kib_s", evaluation.delta_bytes_per_second / 1024);
  print("solve_p50_ms", ToMilliseconds(evaluation.solve_p50));
  print("solve_p99_ms", ToMilliseconds(evaluation.solve_p99));
}

Result<> RunBenchmark(BenchmarkOptions options) {
  if (options.evaluator.measurement_start + kSolveInterval > options.scenario.duration) {
    return MakeError("--start-seconds must be at least 0.5 below --seconds");
  }
  const Result<Policy> policy = ParsePolicy(options.policy);
  if (!policy) return MakeError(policy.error());
  options.evaluator.cluster.policy = *policy;
  return LoadGeography(options.latency_file, {}).and_then([&](const Geography& geography) {
    return GenerateScenario(options.scenario, geography.cities, geography.matrix)
        .map([&](const Trace& trace) {
          ThreadPool workers(options.thread_count);
          PrintEvaluation(EvaluatePlacement(options.evaluator, trace, geography.matrix, workers));
        });
  });
}

}  // namespace
}  // namespace localemix

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  localemix::BenchmarkOptions options;
  CLI::App app("Evaluates a placement policy on a moving workload, without packets");
  localemix::AddOptions(app, options);
  CLI11_PARSE(app, argc, argv);
  const localemix::Result<> result = localemix::RunBenchmark(options);
  if (!result) fmt::print(stderr, "error: {}\n", result.error());
  return result ? 0 : 1;
}
