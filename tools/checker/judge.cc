#include "checker/judge.h"

#include <atomic>
#include <thread>

#include "base/serialization.h"
#include "checker/channel_audit.h"
#include "checker/gap_check.h"
#include "checker/map_check.h"
#include "checker/metric.h"
#include "checker/notice_check.h"
#include "checker/omission_check.h"
#include "checker/ownership_check.h"
#include "checker/pair_gap_check.h"
#include "checker/playout_age_check.h"
#include "checker/position_snapshot.h"
#include "checker/range_check.h"
#include "checker/report_check.h"
#include "workload/trace_lookup.h"

namespace localemix {
namespace {

// Bounds the number of listeners whose pair audits are in memory at once.
constexpr size_t kBatchSize = 512;

void RunInParallel(size_t task_count, size_t thread_count,
                   const std::function<void(size_t)>& run_task) {
  std::atomic<size_t> next_index = 0;
  const auto run_tasks = [&] {
    for (size_t index = next_index++; index < task_count; index = next_index++) run_task(index);
  };
  std::vector<std::jthread> threads;
  for (size_t index = 1; index < thread_count; ++index) threads.emplace_back(run_tasks);
  run_tasks();
}

Result<ShardResult> MergeShards(const Trace& trace, std::span<const Bytes> shard_results) {
  ShardResult merged;
  std::vector<bool> has_history(trace.players.size());
  for (size_t shard_index = 0; shard_index < shard_results.size(); ++shard_index) {
    ShardResult shard;
    if (!Deserialize(shard_results[shard_index], shard)) {
      return MakeError(fmt::format("the result of checker shard {} is malformed", shard_index));
    }
    for (PlayerHistory& history : shard.players) {
      const std::optional<size_t> index = FindPlayerIndex(trace, history.id);
      if (!index || has_history[*index]) {
        return MakeError(fmt::format(
            "checker shard {} has player {}, who is in another shard or not in the trace",
            shard_index, ToInteger(history.id)));
      }
      has_history[*index] = true;
      merged.players.push_back(std::move(history));
    }
    std::ranges::copy(shard.epoch_events, std::back_inserter(merged.epoch_events));
    std::ranges::copy(shard.served_epochs, std::back_inserter(merged.served_epochs));
    merged.violations.MergeFrom(shard.violations);
    merged.verified_mix_count += shard.verified_mix_count;
  }
  return merged;
}

// Adds one second's samples of `crowd_size` and `on_owner`, if the player is online.
void AddCompanySample(const PositionSnapshot& snapshot, size_t second, size_t player_index,
                      ListenerAudit& audit) {
  const Duration time = std::chrono::seconds(second);
  const PlayerFacts& listener = *audit.listener;
  const Interval* session = listener.FindLatestSession(time);
  if (!session || time >= session->end) return;
  const size_t count = snapshot.CountNeighbors(player_index, listener.is_checked ? SIZE_MAX : 1);
  audit.crowd_size += count / std::ceil(ToSeconds(listener.GetOnlineTime()));
  const std::vector<OwnerState>& states = listener.history.owner_states;
  if (count > 0 && second < states.size() && states[second] != OwnerState::kUnknown) {
    audit.on_owner.AddSample(states[second] == OwnerState::kOnOwner ? 1 : 0);
  }
}

// Each round builds one second's snapshot on each thread.
void SampleCompany(const RunFacts& facts, size_t thread_count, std::span<ListenerAudit> audits) {
  const RunSetup& setup = facts.GetSetup();
  const size_t second_count = std::chrono::ceil<std::chrono::seconds>(setup.end_time).count();
  for (size_t first = 0; first < second_count; first += thread_count) {
    std::vector<std::optional<PositionSnapshot>> snapshots(
        std::min(thread_count, second_count - first));
    RunInParallel(snapshots.size(), thread_count, [&](size_t offset) {
      snapshots[offset].emplace(*setup.trace, std::chrono::seconds(first + offset),
                                facts.GetHearingRange());
    });
    RunInParallel(audits.size(), thread_count, [&](size_t index) {
      for (size_t offset = 0; offset < snapshots.size(); ++offset)
        AddCompanySample(*snapshots[offset], first + offset, index, audits[index]);
    });
  }
}

void RunListenerChecks(const RunFacts& facts, ListenerAudit& audit) {
  const PlayerFacts& listener = *audit.listener;
  ViolationLog& log = audit.violations;
  const IntervalList unjustified_refusals = CheckNotices(facts, listener, log);
  if (listener.is_checked) {
    audit.pairs = AuditListener(facts, listener, unjustified_refusals);
    audit.channel_pairs = AuditChannels(facts, listener, log);
    audit.recovery_times = MeasureRecoveryTimes(facts, listener);
    audit.undisturbed_times = FindUndisturbedTimes(facts, audit);
  }
  audit.indeterminate_count =
      CheckOwnership(listener.history, facts.GetEvidence().clock_error, log);
  audit.teleport_in_flight_count = CheckTeleportConflicts(facts, listener, log);
  CheckGaps(facts, listener, audit.pairs, log);
  audit.stalled_playout_count = CheckPlayoutAges(facts, listener, log);
  for (const PairAudit& pair : audit.pairs) {
    CheckOmissions(facts, pair, log);
    audit.stalled_gap_count += CheckPairGaps(facts, pair, log);
    CheckOverBudgetReport(pair, log);
  }
  for (const PairAudit& pair : audit.channel_pairs) {
    CheckOmissions(facts, pair, log);
    audit.stalled_gap_count += CheckPairGaps(facts, pair, log);
  }
}

// Frames that the bots never captured are required of nobody, and would make every check pass.
std::optional<std::string> FindMissingSpeech(const RunFacts& facts) {
  for (const PlayerFacts& player : facts.GetPlayers()) {
    int64_t missing_count = 0;
    for (const TalkSpurt& spurt : player.trace->talk_spurts) {
      for (const Interval session : player.sessions) {
        // The session ends before the device delivers its last capture block.
        const Duration length = std::min(spurt.end, session.end - player.trace->capture_block) -
                                std::max(spurt.start, session.start);
        // Clock drift and the partial frames at both ends.
        missing_count += std::max<int64_t>(0, (length - length / 5000) / kFrameDuration - 2);
      }
    }
    missing_count -= player.history.captured_frame_count;
    if (missing_count > 0) {
      return fmt::format("player {} captured {} frames fewer than the trace prescribes",
                         ToInteger(player.GetId()), missing_count);
    }
  }
  return std::nullopt;
}

void WriteViolations(const ViolationLog& log, RunReport& report) {
  std::array<uint64_t, kViolationNames.size()> counts{};
  RunReport details = RunReport::array();
  for (const ViolationEntry& entry : log.GetEntries()) {
    counts[ToInteger(entry.violation)] += entry.count;
    details.push_back({{"violation", kViolationNames[ToInteger(entry.violation)]},
                       {"clause", entry.clause},
                       {"count", entry.count},
                       {"examples", entry.examples}});
  }
  for (size_t index = 0; index < counts.size(); ++index)
    report["violations"][kViolationNames[index]] = counts[index];
  report["violation_details"] = std::move(details);
}

RunReport DescribeRun(const RunFacts& facts) {
  const RunEvidence& evidence = facts.GetEvidence();
  std::vector<std::string> invalid_reasons = evidence.invalid_reasons;
  if (std::optional<std::string> reason = FindMissingSpeech(facts))
    invalid_reasons.push_back(*reason);
  return {{"label", evidence.is_simulated ? "simulated" : "measured"},
          {"valid", invalid_reasons.empty()},
          {"invalid_reasons", invalid_reasons},
          {"violations", RunReport::object()},
          {"clock_error_us", evidence.clock_error.count()},
          {"listener_count", facts.GetPlayers().size()},
          {"checked_listener_count", facts.GetSetup().checked_listeners.size()},
          {"fault_count", facts.GetFaults().size()},
          {"acknowledged_change_count",
           std::ranges::count(evidence.epoch_events, EpochEvidenceKind::kAcknowledged,
                              &EpochEvent::kind)}};
}

}  // namespace

Result<RunReport> JudgeRun(const RunSetup& setup, const RunEvidence& evidence,
                           size_t thread_count) {
  Result<ShardResult> merged = MergeShards(*setup.trace, evidence.shard_results);
  if (!merged) return MakeError(merged.error());
  const RunFacts facts(setup, evidence, std::move(merged->players));
  ViolationLog& log = merged->violations;
  std::vector<EpochEvent>& epoch_events = merged->epoch_events;
  std::ranges::copy(evidence.epoch_events, std::back_inserter(epoch_events));
  std::ranges::stable_sort(epoch_events, {}, &EpochEvent::time);
  CheckDurability(evidence, epoch_events, log);
  uint64_t indeterminate_count = CheckEpochOrder(facts, epoch_events, merged->served_epochs, log);
  uint64_t teleport_in_flight_count = 0;

  std::vector<ListenerAudit> audits;
  for (const PlayerFacts& player : facts.GetPlayers()) audits.push_back({&player});
  SampleCompany(facts, thread_count, audits);
  const std::array metrics = {
      MakePairMissMetric(facts), MakeDeliveryMetric(facts), MakeAdmissionMetric(facts),
      MakeLossMetric(),          MakeGlitchMetric(),        MakeNoticeCoverageMetric(facts),
      MakeDelayMetric(facts),    MakeRecoveryMetric(),      MakeStabilityMetric(facts),
      MakeCostMetric(facts),     MakeCityPairMetric(),      MakeMissTimelineMetric(facts)};
  for (size_t first = 0; first < audits.size(); first += kBatchSize) {
    const auto batch =
        std::span(audits).subspan(first, std::min(kBatchSize, audits.size() - first));
    RunInParallel(batch.size(), thread_count,
                  [&](size_t index) { RunListenerChecks(facts, batch[index]); });
    for (ListenerAudit& audit : batch) {
      for (const std::unique_ptr<Metric>& metric : metrics) metric->AddListener(audit);
      log.MergeFrom(audit.violations);
      indeterminate_count += audit.indeterminate_count;
      teleport_in_flight_count += audit.teleport_in_flight_count;
      audit = {};
    }
  }
  for (const std::unique_ptr<Metric>& metric : metrics) metric->AddViolations(log);

  RunReport report = DescribeRun(facts);
  report["epoch_event_count"] = epoch_events.size();
  report["verified_mix_count"] = merged->verified_mix_count;
  report["indeterminate_orderings"] = indeterminate_count;
  report["teleport_in_flight"] = teleport_in_flight_count;
  WriteViolations(log, report);
  for (const std::unique_ptr<Metric>& metric : metrics) metric->WriteKeys(report);
  return report;
}

bool HasPassed(const RunReport& report) {
  return report.at("valid").get<bool>() && report.at("violation_details").empty();
}

}  // namespace localemix
