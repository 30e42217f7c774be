#include "testbed/play_run.h"

#include <fmt/format.h>

#include <numeric>

#include "testbed/fault_injector.h"
#include "testbed/server_link_emulator.h"

namespace localemix {
namespace {

// A large simulation takes many seconds for each of the trace.
Duration GetProgressInterval(const RunPlan& plan) {
  return plan.GetConfig().trace.players.size() < 10000 ? 5s : 1s;
}

std::string FormatProgress(Duration time, Duration end_time, const ClusterObservation& cluster) {
  const auto counts = std::span(cluster.listener_counts).subspan(1);
  return fmt::format("{:6.1f} s of {:g}: {} players connected, at most {} on one mixer",
                     ToSeconds(time), ToSeconds(end_time),
                     std::reduce(counts.begin(), counts.end()),
                     *std::max_element(counts.begin(), counts.end()));
}

std::string FormatFault(const RunPlan& plan, const Fault& fault, std::span<const FiredFault> rows) {
  std::vector<std::string> names;
  for (const FiredFault& row : rows) {
    if (row.node_id != kNoNode) names.push_back(plan.GetLayout().GetProcess(row.node_id).name);
  }
  return fmt::format("{:6.1f} s: {} {}{}{}", ToSeconds(fault.time),
                     GetFaultActionName(fault.action), FormatFaultTarget(fault.target),
                     names.empty() ? "" : " = ", fmt::join(names, ", "));
}

}  // namespace

Result<RunOutcome> PlayRun(const RunPlan& plan, Testbed& testbed,
                           const ProgressHandler& report_progress) {
  const Duration end_time = plan.GetSetup().end_time;
  const std::vector<Fault> faults = ExpandFaults(plan);
  FaultInjector injector(plan, testbed);
  std::vector<FiredFault> fired;
  auto fault = faults.begin();
  const Duration interval = GetProgressInterval(plan);
  const Duration first_time = (1us - plan.GetConfig().settle_time) / interval * interval;
  for (Duration time = first_time;; time = std::min(time + interval, end_time)) {
    for (; fault != faults.end() && fault->time <= time; ++fault) {
      const auto rows =
          testbed.RunUntil(fault->time).and_then([&] { return injector.FireFault(*fault); });
      if (!rows) return MakeError(rows.error());
      fired.insert(fired.end(), rows->begin(), rows->end());
      report_progress(FormatFault(plan, *fault, *rows));
    }
    LOCALEMIX_RETURN_IF_ERROR(testbed.RunUntil(time));
    if (time == end_time) break;
    const Result<ClusterObservation> observation = testbed.ObserveCluster();
    if (!observation) return MakeError(observation.error());
    report_progress(FormatProgress(time, end_time, *observation));
  }

  LOCALEMIX_RETURN_IF_ERROR(testbed.StopLoad());
  if (fault != faults.end()) {
    report_progress(fmt::format("The trace ended before {} of the faults", faults.end() - fault));
  }
  LOCALEMIX_RETURN_IF_ERROR(injector.RestoreControlPlane());
  Result<RunOutcome> outcome = testbed.CollectOutcome();
  if (outcome) {
    outcome->evidence.faults = std::move(fired);
    outcome->evidence.epoch_events = MergeEpochEvents(std::move(outcome->evidence.epoch_events));
  }
  return outcome;
}

}  // namespace localemix
