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

template <typename Predicate>
bool IsMissed(const PairGroup& group, const Predicate& is_late) {
  LateFrameCount count;
  for (const CountedRun& counted : group)
    count.AddFrames(counted.run->frames.frame_count, is_late(counted));
  return count.IsP99Late();
}

template <typename Predicate>
double GetMissedFraction(const std::vector<PairGroup>& groups, const Predicate& is_late) {
  const auto is_missed = [&](const PairGroup& group) { return IsMissed(group, is_late); };
  return static_cast<double>(std::ranges::count_if(groups, is_missed)) / groups.size();
}

bool WasLate(const CountedRun& counted) { return counted.run->IsLate(); }

bool WouldBeLate(const CountedRun& counted, SiteId mixing_site) {
  const PairAudit& pair = *counted.pair;
  return counted.run->network->GetBestRoute(pair.speaker->route_end, mixing_site,
                                            pair.listener->route_end) >
         kDelayBudget - kIdealOverhead;
}

// The listener keeps one site for as long as the network stays the same.
double GetIdealMissedFraction(const std::vector<PairGroup>& groups) {
  std::map<const InjectedNetwork*, SiteId> ideal_sites;
  const auto find_ideal_site = [&](const InjectedNetwork* network) {
    return std::ranges::min(network->GetLiveSites(), {}, [&](SiteId site) {
      return GetMissedFraction(groups, [&](const CountedRun& counted) {
        return counted.run->network == network && WouldBeLate(counted, site);
      });
    });
  };
  return GetMissedFraction(groups, [&](const CountedRun& counted) {
    const InjectedNetwork* network = counted.run->network;
    if (!ideal_sites.contains(network)) ideal_sites[network] = find_ideal_site(network);
    return WouldBeLate(counted, ideal_sites[network]);
  });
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
    for (Variant& variant : variants_) {
      const std::vector<PairGroup> groups = GroupFeasiblePairs(audit.pairs, variant.max_route);
      if (groups.empty()) continue;
      const double missed_fraction = GetMissedFraction(groups, WasLate);
      variant.missed.AddSample(missed_fraction);
      variant.limit.AddSample(GetIdealMissedFraction(groups));
      if (variant.max_route != thresholds::kFeasibleRoute) continue;
      std::prev(missed_by_crowd_size_.upper_bound(audit.crowd_size))
          ->second.AddSample(missed_fraction);
      for (const PairGroup& group : groups) {
        if (IsMissed(group, WasLate)) weight_by_cause_[FindMainCause(group)] += 1.0 / groups.size();
      }
    }
  }

  void WriteKeys(RunReport& report) const override {
    for (const Variant& variant : variants_) {
      report[variant.key + "_percent"] = ToJson(variant.missed);
      report[variant.key + "_limit_percent"] = ToJson(variant.limit);
    }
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
};

}  // namespace

std::unique_ptr<Metric> MakePairMissMetric(const RunFacts& facts) {
  return std::make_unique<PairMissMetric>(facts);
}

}  // namespace localemix
