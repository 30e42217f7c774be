#pragma once

#include <deque>
#include <memory>

#include "base/task_runner.h"
#include "controller/listener_table.h"
#include "controller/mixer_monitor.h"
#include "peer/peer_network.h"

namespace localemix {

inline constexpr int kMaxPendingQueryCount = 8;

struct PlacementStatus {
  // The leader has just started or resumed, so it may lack reports of healthy mixers.
  bool is_warming_up = true;
  uint32_t listener_count = 0;
  uint64_t solve_count = 0;
  Duration solve_p50{};  // The three cover the last 1,024 solves, with the decoding of reports.
  Duration solve_p99{};
  Duration solve_max{};
  double single_owner_locale_percent = 100;
};

// Runs on the TaskRunner's thread, between two solves.
using ListenerQuery = std::function<void(const LocaleMap&, const ListenerTable&)>;

// Collects reports and runs the Placer, for one term of leadership.
class PlacementService : public std::enable_shared_from_this<PlacementService> {
 public:
  PlacementService(const LocaleMap& map, TaskRunner& task_runner);

  void HandleReport(TimePoint arrival, NodeId sender, ByteView message);
  // Call with each delta that is applied to `map`.
  void HandleDelta(const MapDelta& delta) { unsent_deltas_.push_back(delta); }
  void Poll(TimePoint now, const SiteMatrix& site_matrix);

  // Returns a solve's result once. No other solve starts until FinishChange is called.
  std::optional<PlacementChange> TakeChange() { return std::exchange(change_, std::nullopt); }
  void FinishChange() { is_committing_ = false; }
  // Sends those of the latest solve, once.
  void SendStandbyHints(PeerNetwork& network);

  // Passes both functions to the task runner. Returns false instead if kMaxPendingQueryCount
  // queries are pending, so that queries cannot starve the solver.
  bool QueryListeners(ListenerQuery query, const TaskRunner::Completion& completion);
  PlacementStatus GetStatus() const;
  std::vector<MixerHealth> ListMixers() const { return mixers_.ListMixers(poll_time_, map_); }

 private:
  struct Solver;

  void StartTask(TimePoint now, const SiteMatrix& site_matrix, bool may_solve);
  void FinishTask(Duration elapsed, bool has_solved);

  const LocaleMap& map_;
  TaskRunner& task_runner_;
  std::shared_ptr<Solver> solver_;  // A running task keeps it alive.
  MixerMonitor mixers_;
  ReportBuffer reports_;
  std::vector<MapDelta> unsent_deltas_;

  TimePoint poll_time_ = kDistantPast;
  TimePoint next_task_time_{};
  TimePoint warm_up_end_ = kDistantFuture;
  TimePoint task_start_time_ = kDistantPast;
  int pending_query_count_ = 0;
  bool is_task_running_ = false;
  bool is_committing_ = false;
  std::optional<PlacementChange> change_;
  MixerHints standby_hints_;
  PlacementStatus status_;
  std::deque<Duration> solve_times_;
};

}  // namespace localemix
