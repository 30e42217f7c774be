#include "loadtest/load_test.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "checker/record_writer.h"
#include "loadtest/host_report.h"
#include "loadtest/listener_recording.h"
#include "loadtest/process_testbed.h"
#include "loadtest/run_config.h"
#include "net/thread_pool.h"
#include "simulator/simulation.h"
#include "testbed/traffic_report.h"

namespace localemix {
namespace {

Result<std::unique_ptr<Testbed>> StartTestbed(const LoadTestOptions& options, const RunPlan& plan) {
  if (options.is_simulated) {
    return StartSimulation(plan, GetSimulationThreadCount(options, plan.GetConfig()));
  }
  return MakeHostConfig(options, &plan.GetConfig()).and_then([&](HostConfig host) {
    return StartProcessTestbed(plan, std::move(host));
  });
}

Result<> WriteOutputFiles(const LoadTestOptions& options, const RunPlan& plan,
                          const RunOutcome& outcome) {
  if (!options.wav_file.empty()) {
    LOCALEMIX_RETURN_IF_ERROR(
        WriteListenerRecording(outcome.recorded_mixes, plan.GetSetup().end_time, options.wav_file));
  }
  if (options.record_directory.empty()) return {};
  std::vector<std::filesystem::path> spool_paths;
  for (size_t index = 0; index < plan.GetConfig().group_count; ++index) {
    spool_paths.push_back(plan.GetSpoolPath(index));
  }
  return WriteRecord(plan.GetSetup(), outcome.evidence, spool_paths, options.record_directory);
}

RunReport DescribeSettings(const LoadTestOptions& options, const RunConfig& config) {
  const ClusterOptions& cluster = config.cluster;
  return {{"workload", options.trace_directory.empty() ? options.scenario.name : "trace"},
          {"seed", config.seed},
          {"policy", FormatPolicy(cluster.policy)},
          {"codec", cluster.engine.codec == Codec::kOpus ? "opus" : "tagged"},
          {"complexity", cluster.engine.complexity},
          {"bitrate", cluster.engine.bitrate},
          {"sample_rate", cluster.engine.sample_rate},
          {"sites", cluster.sites},
          {"mixers_per_site", cluster.mixers_per_site},
          {"threads_per_mixer", cluster.threads_per_mixer},
          {"capacity", cluster.capacity},
          {"join_rate", options.join_rate ? RunReport(*options.join_rate) : RunReport()},
          {"queue_ms", ToMilliseconds(config.max_queue_delay)},
          {"xdp", options.uses_xdp},
          {"pin_threads", options.pins_threads},
          {"cost_scale", config.cost_scale},
          {"host_slowdown", config.host_slowdown},
          {"cpu_delay", config.has_cpu_delay},
          {"mutes_and_instances", config.has_mutes_and_instances},
          {"hosts", std::max<size_t>(options.hosts.size(), 1)}};
}

}  // namespace

Result<RunReport> RunLoadTest(const LoadTestOptions& options,
                              const ProgressHandler& report_progress) {
  const auto created_plan = MakeRunConfig(options).and_then(RunPlan::Create);
  if (!created_plan) return MakeError(created_plan.error());
  const RunPlan& plan = **created_plan;

  report_progress(
      fmt::format("Starting {} mixers in {} sites ({}), then connecting players for {:g} s",
                  plan.GetMixerCount(), plan.GetSetup().site_cities.size(),
                  options.is_simulated ? "simulated" : "real processes",
                  ToSeconds(plan.GetConfig().settle_time)));
  const Result<RunOutcome> outcome =
      StartTestbed(options, plan).and_then([&](const std::unique_ptr<Testbed>& testbed) {
        return PlayRun(plan, *testbed, report_progress);
      });
  if (!outcome) return MakeError(outcome.error());
  if (options.host_index > 0) return RunReport();

  report_progress("Checking the evidence");
  LOCALEMIX_RETURN_IF_ERROR(WriteOutputFiles(options, plan, *outcome));
  Result<RunReport> report = JudgeRun(plan.GetSetup(), outcome->evidence,
                                      GetSimulationThreadCount(options, plan.GetConfig()));
  if (report) {
    Duration max_stall{};
    for (const HostSummary& host : outcome->hosts) max_stall = std::max(max_stall, host.max_stall);
    (*report)["host_stall_max_ms"] = ToMilliseconds(max_stall);
    (*report)["host_steal_percent"] = outcome->host_steal_percent;
    WriteTrafficKeys(plan.GetSetup(), outcome->evidence.faults, outcome->traffic, *report);
    (*report)["settings"] = DescribeSettings(options, plan.GetConfig());
    (*report)["load_generator"] = outcome->diagnostics;
    (*report)["hosts"] = DescribeHosts(outcome->hosts);
  }
  return report;
}

ExitStatus GetExitStatus(const RunReport& report) {
  if (HasPassed(report)) return ExitStatus::kPassed;
  return FormatViolationCounts(report).empty() ? ExitStatus::kInvalidRun : ExitStatus::kViolation;
}

std::string FormatViolationCounts(const RunReport& report) {
  std::vector<std::string> counts;
  for (const RunReport& detail : report.at("violation_details")) {
    counts.push_back(fmt::format("{}/{}={}", detail.at("violation").get<std::string>(),
                                 detail.at("clause").get<std::string>(),
                                 detail.at("count").dump()));
  }
  return fmt::to_string(fmt::join(counts, " "));
}

}  // namespace localemix
