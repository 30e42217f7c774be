// The resources that the servers used.

#include "checker/metric.h"

namespace localemix {
namespace {

class CostMetric : public Metric {
 public:
  explicit CostMetric(const RunFacts& facts) : facts_(facts) {}

  void AddListener(const ListenerAudit& audit) override {
    online_time_ += audit.listener->GetOnlineTime();
    const PlayerHistory& history = audit.listener->history;
    played_time_ += history.played_duration;
    copy_count_ += history.uplink_copy_count;
    frame_count_ += history.captured_frame_count;
  }

  void WriteKeys(RunReport& report) const override {
    const RunCosts& costs = facts_.GetEvidence().costs;
    const auto get_count_per_core = [&](Duration total_time) -> std::optional<double> {
      if (costs.mixer_cores.value_or(0) <= 0) return std::nullopt;
      return ToMilliseconds(total_time) / ToMilliseconds(facts_.GetSetup().end_time) /
             *costs.mixer_cores;
    };
    report["mixer_cores"] = ToJson(costs.mixer_cores);
    report["active_listeners_per_core"] = ToJson(get_count_per_core(played_time_));
    report["players_per_core"] = ToJson(get_count_per_core(online_time_));
    report["inter_site_mbit_s"] = ToJson(costs.inter_site_mbit_s);
    report["mixer_rss_max_mib"] = ToJson(costs.mixer_rss_max_mib);
    report["solve_p99_ms"] = ToJson(costs.solve_p99_ms);
    report["single_owner_locale_percent"] = ToJson(costs.single_owner_locale_percent);
    report["uplink_copies_per_frame"] =
        static_cast<double>(copy_count_) / std::max<uint64_t>(frame_count_, 1);
  }

 private:
  const RunFacts& facts_;
  Duration online_time_{};
  Duration played_time_{};
  uint64_t copy_count_ = 0;
  uint64_t frame_count_ = 0;
};

}  // namespace

std::unique_ptr<Metric> MakeCostMetric(const RunFacts& facts) {
  return std::make_unique<CostMetric>(facts);
}

}  // namespace localemix
