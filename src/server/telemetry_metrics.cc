#include "server/telemetry_metrics.h"

#include "server/process/metrics.h"

namespace localemix {
namespace {

void AddQualityMetrics(MetricsWriter& writer, const LocaleMap& map,
                       const QualitySnapshot& quality) {
  const MeasuredQuality& total = quality.total;
  for (const auto& [cause, weight] : {std::pair("overhead", total.overhead_weight),
                                      std::pair("full_site", total.full_site_weight),
                                      std::pair("conflict", total.conflict_weight)}) {
    writer.AddGauge("pair_miss_ratio",
                    "Share of the feasible pairs that miss 150 ms, as clients measure it.",
                    total.GetRatio(weight), {{"cause", cause}});
  }
  writer.AddGauge("pair_physics_ratio", "Share of all pairs that miss 150 ms and are not feasible.",
                  total.GetPhysicsRatio());
  writer.AddGauge("measured_listeners", "Listeners from whom pair_miss_ratio is computed.",
                  total.CountListeners());
  writer.AddGauge("speech_glitch_rate", "Glitches in each minute of played speech.",
                  total.GetGlitchesPerMinute());
  for (const Site& site : map.GetSites().ListRecords()) {
    writer.AddGauge("city_pair_miss_ratio", "The sum of pair_miss_ratio, by nearest site.",
                    quality.cohorts[ToInteger(site.id)].GetMissRatio(), {{"city", site.name}});
  }
}

void AddCapacityMetrics(MetricsWriter& writer, const LocaleMap& map,
                        std::span<const SiteAdvice> sites) {
  const auto add_gauge = [&](std::string_view name, std::string_view help,
                             uint32_t SiteAdvice::*count) {
    for (const SiteAdvice& site : sites)
      writer.AddGauge(name, help, site.*count, {{"site", map.GetSiteName(site.id)}});
  };
  add_gauge("site_refused_players", "Players who are being refused for load.",
            &SiteAdvice::refused_count);
  add_gauge("site_headroom_players", "Further players that the site would admit.",
            &SiteAdvice::free_join_count);
  add_gauge("site_demand_players", "Players that the site would mix if every site had room.",
            &SiteAdvice::demand);
  add_gauge("site_available_mixers", "Mixers that may get listeners.", &SiteAdvice::mixer_count);
  add_gauge("site_recommended_mixers", "Mixers for the demand, with the failover reserve.",
            &SiteAdvice::recommended_mixer_count);
}

}  // namespace

std::string FormatTelemetryMetrics(const LocaleMap& map, const QualitySnapshot& quality,
                                   std::span<const SiteAdvice> sites) {
  MetricsWriter writer;
  AddQualityMetrics(writer, map, quality);
  AddCapacityMetrics(writer, map, sites);
  return writer.GetText();
}

}  // namespace localemix
