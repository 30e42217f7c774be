// Delay and misses by the cities of speaker and listener.

#include "checker/metric.h"
#include "checker/report_check.h"

namespace localemix {
namespace {

// The report lists this many city pairs with the most player pairs, and as many again with the
// most misses.
constexpr size_t kListedCityPairCount = 100;

struct CityPair {
  const TracePlayer* speaker = nullptr;  // Any player of each city.
  const TracePlayer* listener = nullptr;
  WeightedShare missed;    // Of the feasible player pairs.
  WeightedShare reported;  // Of all player pairs.
  WeightedShare delivered;
  DelayDistribution delays;
  DelayDistribution best_routes;
  DelayDistribution delays_above_best_route;
};

class CityPairMetric : public Metric {
 public:
  void AddListener(const ListenerAudit& audit) override {
    for (const PairAudit& pair : audit.pairs) {
      if (pair.required_runs.empty()) continue;
      CityPair& cities =
          city_pairs_[{pair.speaker->route_end.city_index, pair.listener->route_end.city_index}];
      cities.speaker = pair.speaker->trace;
      cities.listener = pair.listener->trace;
      AddPair(pair, cities);
    }
  }

  void WriteKeys(RunReport& report) const override {
    std::vector<const CityPair*> listed;
    listed.reserve(city_pairs_.size());
    for (const auto& [key, cities] : city_pairs_) listed.push_back(&cities);
    std::ranges::stable_sort(listed, std::greater{},
                             [](const CityPair* cities) { return cities->reported.total; });
    if (listed.size() > 2 * kListedCityPairCount) {
      std::ranges::stable_sort(std::span(listed).subspan(kListedCityPairCount), std::greater{},
                               [](const CityPair* cities) { return cities->missed.part; });
      listed.resize(2 * kListedCityPairCount);
    }
    RunReport& rows = report["city_pairs"] = RunReport::array();
    for (const CityPair* cities : listed) {
      rows.push_back(
          {{"speaker_city", cities->speaker->city},
           {"listener_city", cities->listener->city},
           {"pair_count", static_cast<uint64_t>(cities->reported.total)},
           {"pair_miss_percent", ToJson(cities->missed)},
           {"reported_percent", ToJson(cities->reported)},
           {"delivered_percent", ToJson(cities->delivered)},
           {"best_route_p50_ms", ToJson(cities->best_routes.GetQuantile(0.5))},
           {"mouth_to_ear_p50_ms", ToJson(cities->delays.GetQuantile(0.5))},
           {"mouth_to_ear_p99_ms", ToJson(cities->delays.GetP99())},
           {"above_best_route_p99_ms", ToJson(cities->delays_above_best_route.GetP99())}});
    }
  }

 private:
  static void AddPair(const PairAudit& pair, CityPair& cities) {
    LateFrameCount feasible_frames;
    for (const AuditedRun& run : pair.required_runs) {
      if (IsExcluded(run.outcome)) continue;
      const int64_t count = run.frames.frame_count;
      const Duration best_route = pair.GetBestRoute(run);
      if (best_route <= thresholds::kFeasibleRoute) feasible_frames.AddFrames(count, run.IsLate());
      cities.delivered.AddSample(run.played ? 1 : 0, count);
      cities.best_routes.AddSample(best_route, count);
      if (!run.played) continue;
      cities.delays.AddSample(run.played->delay, count);
      cities.delays_above_best_route.AddSample(run.played->delay - best_route, count);
    }
    if (feasible_frames.frame_count > 0)
      cities.missed.AddSample(feasible_frames.IsP99Late() ? 1 : 0);
    cities.reported.AddSample(IsReportedOverBudget(pair) ? 1 : 0);
  }

  std::map<std::pair<size_t, size_t>, CityPair> city_pairs_;
};

}  // namespace

std::unique_ptr<Metric> MakeCityPairMetric() { return std::make_unique<CityPairMetric>(); }

}  // namespace localemix
