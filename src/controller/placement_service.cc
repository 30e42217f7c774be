#include "controller/placement_service.h"

#include "placement/placer.h"

namespace localemix {
namespace {

// Time for every mixer to learn of a new leader, pass its probation and report all its listeners.
constexpr Duration kWarmUpTime = 1500ms;
constexpr size_t kSolveTimeCount = 1024;

}  // namespace

// The state of the TaskRunner's thread. It has its own copy of the map, so it needs no lock.
struct PlacementService::Solver {
  Solver(LocaleMap initial_map, WorkerPool& workers)
      : map(std::move(initial_map)), placer(workers) {}

  void ApplyInputs(TimePoint now) {
    for (const MapDelta& delta : deltas) LOCALEMIX_CHECK(map.ApplyDelta(delta));
    deltas.clear();
    listeners.UpdateListeners(now, reports, GetReportInterval(map.GetMembers().size()));
    reports.Clear();
    listener_count = listeners.GetInput().listeners.size();
  }

  void SolvePlacement() {
    change = placer.Solve(map, listeners.GetInput());
    single_owner_percent = placer.GetSingleOwnerLocalePercent();
  }

  LocaleMap map;
  ListenerTable listeners;
  Placer placer;
  // The controller's thread uses the rest, but only while `is_task_running_` is false.
  std::vector<MapDelta> deltas;
  ReportBuffer reports;
  PlacementChange change;
  size_t listener_count = 0;
  double single_owner_percent = 100;
};

PlacementService::PlacementService(const LocaleMap& map, TaskRunner& task_runner)
    : map_(map),
      task_runner_(task_runner),
      solver_(std::make_shared<Solver>(map, task_runner.GetWorkers())) {}

void PlacementService::HandleReport(TimePoint arrival, NodeId sender, ByteView message) {
  // The first byte is the index of the variant's alternative.
  if (!message.empty() && message[0] == Report(ListenerReports{}).index()) {
    reports_.AddMessage(arrival, sender, message);
  } else if (Report report; Deserialize(message, report)) {
    if (const auto* mixer = std::get_if<MixerReport>(&report)) {
      mixers_.RecordReport(arrival, sender, *mixer);
    }
  }
}

void PlacementService::Poll(TimePoint now, const SiteMatrix& site_matrix) {
  // After its start or a pause, this process cannot tell which mixers are really silent.
  if (now - poll_time_ > MixerMonitor::kSilenceTimeout / 2) {
    next_task_time_ = warm_up_end_ = now + kWarmUpTime;
    status_.is_warming_up = true;
  }
  poll_time_ = now;
  if (is_task_running_ || now < next_task_time_) return;
  // While a commit is delayed, tasks only keep the listener table current.
  if (!is_committing_ || now >= next_task_time_ + kSolveInterval) {
    StartTask(now, site_matrix, !is_committing_);
  }
}

void PlacementService::StartTask(TimePoint now, const SiteMatrix& site_matrix, bool may_solve) {
  std::vector<ReportedMixer> mixers;
  for (const MixerHealth& mixer : ListMixers()) {
    if (mixer.is_available) mixers.push_back({mixer.id, mixer.report});
  }
  const bool solves = may_solve && !mixers.empty() && !mixers_.IsMajorityInTransition(now, map_);
  is_task_running_ = true;
  task_start_time_ = now;
  next_task_time_ = now + kSolveInterval;
  std::swap(solver_->deltas, unsent_deltas_);
  std::swap(solver_->reports, reports_);
  task_runner_.RunTask(
      [solver = solver_, mixers = std::move(mixers), site_matrix, now, solves] {
        solver->listeners.SetMixers(mixers, site_matrix);
        solver->ApplyInputs(now);
        if (solves) solver->SolvePlacement();
      },
      [weak_service = weak_from_this(), solves](Duration elapsed) {
        if (const auto service = weak_service.lock()) service->FinishTask(elapsed, solves);
      });
}

void PlacementService::FinishTask(Duration elapsed, bool has_solved) {
  is_task_running_ = false;
  status_.is_warming_up = task_start_time_ < warm_up_end_;
  status_.listener_count = solver_->listener_count;
  status_.single_owner_locale_percent = solver_->single_owner_percent;
  if (!has_solved) return;
  ++status_.solve_count;
  solve_times_.push_back(elapsed);
  if (solve_times_.size() > kSolveTimeCount) solve_times_.pop_front();
  standby_hints_ = solver_->placer.GetStandbyHints();
  if (solver_->change.IsEmpty()) return;
  change_ = std::move(solver_->change);
  is_committing_ = true;
}

void PlacementService::SendStandbyHints(PeerNetwork& network) {
  for (const auto& [mixer, hints] : std::exchange(standby_hints_, {})) {
    StandbyHints message;
    for (const StandbyHint& hint : hints) {
      message.push_back(hint);
      if (!message.full() && &hint != &hints.back()) continue;
      network.SendMessage(mixer, PeerChannel::kReport, Serialize(message));
      message.clear();
    }
  }
}

bool PlacementService::QueryListeners(ListenerQuery query,
                                      const TaskRunner::Completion& completion) {
  if (pending_query_count_ == kMaxPendingQueryCount) return false;
  ++pending_query_count_;
  task_runner_.RunTask(
      [solver = solver_, query = std::move(query)] { query(solver->map, solver->listeners); },
      [weak_service = weak_from_this(), completion](Duration elapsed) {
        if (const auto service = weak_service.lock()) --service->pending_query_count_;
        completion(elapsed);
      });
  return true;
}

PlacementStatus PlacementService::GetStatus() const {
  PlacementStatus status = status_;
  if (solve_times_.empty()) return status;
  std::vector<Duration> times(solve_times_.begin(), solve_times_.end());
  std::sort(times.begin(), times.end());
  const auto get_percentile = [&](size_t percent) {
    return times[(times.size() * percent + 99) / 100 - 1];
  };
  status.solve_p50 = get_percentile(50);
  status.solve_p99 = get_percentile(99);
  status.solve_max = times.back();
  return status;
}

}  // namespace localemix
