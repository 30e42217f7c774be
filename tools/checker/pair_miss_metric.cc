// The share of feasible pairs that miss the delay budget, its limit and its causes.

#include "checker/lease_changes.h"
#include "checker/metric.h"

namespace localemix {
namespace {

using thresholds::kDelayBudget;
using thresholds::kIdealOverhead;

struct CountedRun {
  const PairAudit* pair = nullptr;
  const AuditedRun* run = nullptr;
};

// The frames of one pair, or of all of a listener's pairs with too few frames of their own.
using PairGroup = std::vector<CountedRun>;

// Faults change best routes, so a pair counts with the frames captured while it is feasible.
std::vector<PairGroup> GroupFeasiblePairs(std::span<const PairAudit> pairs, Duration max_route) {
  std::vector<PairGroup> groups;
  PairGroup pool;
  for (const PairAudit& pair : pairs) {
    PairGroup group;
    uint64_t frame_count = 0;
    for (const AuditedRun& run : pair.required_runs) {
      if (IsExcluded(run.outcome) || pair.GetBestRoute(run) > max_route) continue;
      group.push_back({&pair, &run});
      frame_count += run.frames.frame_count;
    }
    if (frame_count >= thresholds::kMinPairFrames) {
      groups.push_back(std::move(group));
    } else {
      pool.insert(pool.end(), group.begin(), group.end());
    }
  }
  if (!pool.empty()) groups.push_back(std::move(pool));
  return groups;
}

bool IsMissed(const PairGroup& group) {
  LateFrameCount count;
  for (const auto& [pair, run] : group) count.AddFrames(run->frames.frame_count, run->IsLate());
  return count.IsP99Late();
}

double GetMissedFraction(const std::vector<PairGroup>& groups) {
  return static_cast<double>(std::ranges::count_if(groups, IsMissed)) / groups.size();
}

bool WouldBeLate(const CountedRun& counted, SiteId mixing_site) {
  const PairAudit& pair = *counted.pair;
  return counted.run->network->GetBestRoute(pair.speaker->route_end, mixing_site,
                                            pair.listener->route_end) >
         kDelayBudget - kIdealOverhead;
}

// Returns the periods between which the listener could change its site unnoticed: the times of its
// required frames, split wherever none is required for a second, as after each of its teleports.
IntervalList FindListeningTimes(std::span<const PairAudit> pairs) {
  std::vector<Interval> times;
  for (const PairAudit& pair : pairs) {
    for (const AuditedRun& run : pair.required_runs)
      AppendInterval(times, {run.frames.first_capture, run.frames.last_capture}, 1s);
  }
  return UniteIntervals(std::move(times), 1s);
}

// While the listener keeps its site: how many frames of each group each site would make late.
struct SitePeriod {
  std::map<LateFrameCount*, std::array<uint64_t, kMaxSites>> late_counts;  // By the group's total.
  std::optional<SiteId> site;  // The choice that the totals include.

  // Picks the site with the fewest missed groups, given the choices of the other periods.
  void ChooseSite(std::span<const SiteId> live_sites) {
    const auto get_total = [&](const auto& entry, SiteId candidate) {
      LateFrameCount total = *entry.first;
      total.late_count += entry.second[ToInteger(candidate)];
      if (site) total.late_count -= entry.second[ToInteger(*site)];
      return total;
    };
    const SiteId best_site = std::ranges::min(live_sites, {}, [&](SiteId candidate) {
      std::pair<size_t, uint64_t> cost;
      for (const auto& entry : late_counts) {
        const LateFrameCount total = get_total(entry, candidate);
        cost = {cost.first + (total.IsP99Late() ? 1 : 0), cost.second + total.late_count};
      }
      return cost;
    });
    for (const auto& entry : late_counts) *entry.first = get_total(entry, best_site);
    site = best_site;
  }
};

// The listener has one site in each period. The result is exact for a single period, and otherwise
// that of a coordinate descent.
double GetIdealMissedFraction(const std::vector<PairGroup>& groups,
                              const IntervalList& listening_times) {
  constexpr int kPassCount = 2;
  std::vector<LateFrameCount> totals(groups.size());
  std::map<std::pair<const InjectedNetwork*, Duration>, SitePeriod> periods;
  for (size_t index = 0; index < groups.size(); ++index) {
    for (const CountedRun& counted : groups[index]) {
      const AuditedRun& run = *counted.run;
      totals[index].frame_count += run.frames.frame_count;
      const Interval listening =
          *std::ranges::lower_bound(listening_times, run.frames.first_capture, {}, &Interval::end);
      auto& late_counts = periods[{run.network, listening.start}].late_counts[&totals[index]];
      for (const SiteId site : run.network->GetLiveSites()) {
        if (WouldBeLate(counted, site)) late_counts[ToInteger(site)] += run.frames.frame_count;
      }
    }
  }
  for (int pass = 0; pass < kPassCount; ++pass) {
    for (auto& [key, period] : periods) period.ChooseSite(key.first->GetLiveSites());
  }
  return static_cast<double>(std::ranges::count_if(totals, &LateFrameCount::IsP99Late)) /
         totals.size();
}

std::string_view ClassifyLateRun(const RunFacts& facts, const PairAudit& pair,
                                 const AuditedRun& run) {
  const Duration time = run.frames.GetCaptureTime(run.frames.frame_count / 2);
  if (IsNearLeaseChange(*pair.listener, time) || IsNearLeaseChange(*pair.speaker, time))
    return "lease_change";
  if (!run.played) return kFrameOutcomeNames[ToInteger(run.outcome)];
  const Duration route = facts.GetRouteTaken(*pair.speaker, *pair.listener, run.played->path, time);
  if (route + kIdealOverhead <= kDelayBudget) return "overhead";
  const std::optional<SiteId> site = facts.FindHolderSite(*pair.listener, time);
  return site && WouldBeLate({&pair, &run}, *site) ? "listener_site" : "path_to_site";
}

class PairMissMetric : public Metric {
 public:
  explicit PairMissMetric(const RunFacts& facts) : facts_(facts) {}

  void AddListener(const ListenerAudit& audit) override {
    const std::vector<PairGroup> channel_groups =
        GroupFeasiblePairs(audit.channel_pairs, thresholds::kFeasibleRoute);
    if (!channel_groups.empty()) channel_missed_.AddSample(GetMissedFraction(channel_groups));
    const IntervalList listening_times = FindListeningTimes(audit.pairs);
    for (Variant& variant : variants_) {
      const std::vector<PairGroup> groups = GroupFeasiblePairs(audit.pairs, variant.max_route);
      if (groups.empty()) continue;
      const double missed_fraction = GetMissedFraction(groups);
      variant.missed.AddSample(missed_fraction);
      variant.limit.AddSample(GetIdealMissedFraction(groups, listening_times));
      if (variant.max_route != thresholds::kFeasibleRoute) continue;
      std::prev(missed_by_crowd_size_.upper_bound(audit.crowd_size))
          ->second.AddSample(missed_fraction);
      for (const PairGroup& group : groups) {
        if (IsMissed(group)) weight_by_cause_[FindMainCause(group)] += 1.0 / groups.size();
      }
    }
  }

  void WriteKeys(RunReport& report) const override {
    for (const Variant& variant : variants_) {
      report[variant.key + "_percent"] = ToJson(variant.missed);
      report[variant.key + "_limit_percent"] = ToJson(variant.limit);
    }
    report["channel_pair_miss_percent"] = ToJson(channel_missed_);
    RunReport& causes = report["pair_miss_percent_by_cause"] = RunReport::object();
    for (const auto& [cause, weight] : weight_by_cause_) {
      causes[std::string(cause)] = ToJson(WeightedShare{weight, variants_[0].missed.total});
    }
    RunReport& crowds = report["pair_miss_by_crowd_size"] = RunReport::array();
    for (const auto& [min_size, missed] : missed_by_crowd_size_) {
      crowds.push_back({{"min_players_in_range", min_size},
                        {"listener_count", static_cast<uint64_t>(missed.total)},
                        {"pair_miss_percent", ToJson(missed)}});
    }
  }

 private:
  struct Variant {
    std::string key;
    Duration max_route{};
    WeightedShare missed;
    WeightedShare limit;
  };

  // Returns the cause of the largest number of the group's late frames.
  std::string_view FindMainCause(const PairGroup& group) const {
    std::map<std::string_view, int64_t> frames_by_cause;
    for (const auto& [pair, run] : group) {
      if (run->IsLate())
        frames_by_cause[ClassifyLateRun(facts_, *pair, *run)] += run->frames.frame_count;
    }
    return std::ranges::max_element(frames_by_cause, {},
                                    [](const auto& entry) { return entry.second; })
        ->first;
  }

  const RunFacts& facts_;
  std::array<Variant, 3> variants_ = {{{"pair_miss", thresholds::kFeasibleRoute},
                                       {"pair_miss_110", 110ms},
                                       {"pair_miss_125", 125ms}}};
  std::map<int, WeightedShare> missed_by_crowd_size_ = {{0, {}},  {4, {}},   {16, {}},
                                                        {64, {}}, {256, {}}, {1024, {}}};
  std::map<std::string_view, double> weight_by_cause_;
  WeightedShare channel_missed_;
};

}  // namespace

std::unique_ptr<Metric> MakePairMissMetric(const RunFacts& facts) {
  return std::make_unique<PairMissMetric>(facts);
}

}  // namespace localemix
