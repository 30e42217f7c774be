// Refused joins, and whether the mixers' load justifies them.

#include "checker/metric.h"

namespace localemix {
namespace {

using thresholds::kMaxGap;

// Returns the number of listeners from which a mixer counts as full. It may keep room for its share
// of the largest site's listeners, or with a single site, of one other mixer's.
double GetFullListenerCount(const RunSetup& setup) {
  std::array<size_t, kMaxSites> site_sizes{};
  for (const auto& [mixer_id, site] : setup.mixer_sites) ++site_sizes[ToInteger(site)];
  const size_t mixer_count = setup.mixer_sites.size();
  const size_t largest_size = std::ranges::max(site_sizes);
  const double lost_count = largest_size < mixer_count ? largest_size : 1;
  return thresholds::kMinAdmittedFraction * setup.mixer_capacity *
         std::max(1 - lost_count / mixer_count, 0.5);
}

class AdmissionMetric : public Metric {
 public:
  explicit AdmissionMetric(const RunFacts& facts)
      : facts_(facts), full_listener_count_(GetFullListenerCount(facts.GetSetup())) {}

  void AddListener(const ListenerAudit& audit) override {
    const PlayerFacts& player = *audit.listener;
    refused_joins_.total += player.sessions.size();
    refused_joins_.part += std::ranges::count_if(player.refused_times, IsLong);
    if (!player.refused_times.empty()) refused_players_.push_back(&player);
    CountListener(player.history);
  }

  void AddViolations(ViolationLog& log) const override {
    if (refused_players_.empty()) return;
    std::map<NodeId, IntervalList> unavailable_times;
    for (const auto& [mixer_id, site] : facts_.GetSetup().mixer_sites)
      unavailable_times[mixer_id] = FindUnavailableTimes(mixer_id, site);
    for (const PlayerFacts* player : refused_players_) {
      for (const JoinRefusal& refusal : player->history.join_refusals) CheckRefusal(refusal, log);
      for (const Interval refused : player->refused_times)
        CheckWait(player->GetId(), refused, unavailable_times, log);
    }
  }

  void WriteKeys(RunReport& report) const override {
    report["refused_join_percent"] = refused_joins_.GetPercent().value_or(0);
  }

 private:
  static bool IsLong(Interval interval) { return interval.GetLength() > kMaxGap; }
  static Duration FloorToSecond(Duration time) {
    return std::chrono::floor<std::chrono::seconds>(time);
  }

  // A listener occupies its mixer from before its first emission until after its last.
  void CountListener(const PlayerHistory& history) {
    std::map<NodeId, IntervalList> times_by_mixer;
    for (const EmissionRun& run : history.emission_runs)
      AppendInterval(times_by_mixer[run.mixer_id], run.send_times.Widen(kMaxGap), 1s);
    for (const auto& [mixer_id, times] : times_by_mixer) {
      for (const auto [start, end] : times) {
        for (Duration time = FloorToSecond(start); time <= end; time += 1s)
          ++listener_counts_[{mixer_id, time / 1s}];
      }
    }
  }

  uint32_t GetListenerCount(NodeId mixer_id, Duration time) const {
    const auto found = listener_counts_.find({mixer_id, FloorToSecond(time) / 1s});
    return found == listener_counts_.end() ? 0 : found->second;
  }

  bool IsFullOrOverloaded(NodeId mixer_id, Duration time) const {
    return GetListenerCount(mixer_id, time) + 1 > full_listener_count_ ||
           facts_.IsOverloaded(mixer_id, {time, time + 1s});
  }

  IntervalList FindUnavailableTimes(NodeId mixer_id, SiteId site) const {
    const RunSetup& setup = facts_.GetSetup();
    // Mixers are still starting while placement settles.
    std::vector<Interval> times = {{-kUnboundedTime, 0s}};
    for (Duration time = 0s; time < setup.end_time; time += 1s) {
      if (IsFullOrOverloaded(mixer_id, time)) times.push_back({time, time + 1s});
    }
    const std::string& city = setup.site_cities[ToInteger(site)];
    for (const auto& [fault, fault_times] : facts_.GetFaults()) {
      if (fault.node_id == mixer_id || fault.city == city || fault.other_city == city)
        times.push_back({fault_times.start, fault_times.end + kMaxGap});
    }
    return UniteIntervals(std::move(times));
  }

  void CheckRefusal(const JoinRefusal& refusal, ViolationLog& log) const {
    if (IsFullOrOverloaded(refusal.mixer_id, refusal.time)) return;
    log.AddViolation({Violation::kUnjustifiedNotice, "join_refused_without_load"},
                     "mixer {} refused player {} at {}, with {} listeners of {} and no overload",
                     refusal.mixer_id, refusal.player_id, refusal.time,
                     GetListenerCount(refusal.mixer_id, refusal.time),
                     facts_.GetSetup().mixer_capacity);
  }

  void CheckWait(PlayerId player_id, Interval refused,
                 const std::map<NodeId, IntervalList>& unavailable_times, ViolationLog& log) const {
    for (const auto& [mixer_id, times] : unavailable_times) {
      const IntervalList available = SubtractIntervals(refused, times);
      const auto wait = std::ranges::find_if(available, IsLong);
      if (wait == available.end()) continue;
      log.AddViolation({Violation::kUnjustifiedNotice, "join_refused_over_2s"},
                       "player {} stayed refused from {} to {}, while mixer {} had {} listeners of "
                       "{} and no overload",
                       player_id, wait->start, wait->end, mixer_id,
                       GetListenerCount(mixer_id, wait->start), facts_.GetSetup().mixer_capacity);
      return;
    }
  }

  const RunFacts& facts_;
  double full_listener_count_;
  WeightedShare refused_joins_;
  std::vector<const PlayerFacts*> refused_players_;
  absl::flat_hash_map<std::pair<NodeId, int64_t>, uint32_t> listener_counts_;  // By second.
};

}  // namespace

std::unique_ptr<Metric> MakeAdmissionMetric(const RunFacts& facts) {
  return std::make_unique<AdmissionMetric>(facts);
}

}  // namespace localemix
