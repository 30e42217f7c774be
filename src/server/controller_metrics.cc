#include "server/controller_metrics.h"

#include "server/process/metrics.h"

namespace localemix {
namespace {

void AddMapMetrics(MetricsWriter& writer, const LocaleMap& map) {
  const PlacementMap& placement = map.GetPlacement();
  writer.AddGauge("controller_epoch", "Epoch of this controller's map.", ToInteger(map.GetEpoch()));
  writer.AddGauge("map_locales", "Locales in the map.", placement.GetLocales().GetRecords().size());
  writer.AddGauge("map_overrides", "Per-listener overrides in the map.",
                  placement.GetOverrides().GetRecords().size());
  writer.AddGauge("map_sanctions", "Muted, banned or kicked players.",
                  map.GetSanctions().GetRecords().size());
}

// Adds one sample for each site: the sum of `get_value` over the site's mixers.
template <typename Function>
void AddSiteGauge(MetricsWriter& writer, std::string_view name, std::string_view help,
                  const ControllerStatus& status, const LocaleMap& map, const Function& get_value) {
  std::array<double, kMaxSites> sums{};
  for (const MixerHealth& mixer : status.mixers) {
    sums[ToInteger(map.FindMember(mixer.id)->site)] += get_value(mixer);
  }
  for (const Site& site : map.GetSites().ListRecords()) {
    writer.AddGauge(name, help, sums[ToInteger(site.id)], {{"site", site.name}});
  }
}

void AddLeaderMetrics(MetricsWriter& writer, const ControllerStatus& status, const LocaleMap& map) {
  const PlacementStatus& placement = status.placement;
  writer.AddCounter("placement_solves_total", "Solves in this term.", placement.solve_count);
  writer.AddGauge("placement_solve_p99_seconds", "99th percentile of the last 1024 solves.",
                  ToMilliseconds(placement.solve_p99) / 1000);
  writer.AddGauge("placement_single_owner_locale_ratio", "Share of locales with one owner.",
                  placement.single_owner_locale_percent / 100);
  AddSiteGauge(writer, "site_mixers", "Mixers in the map.", status, map,
               [](const MixerHealth& /*mixer*/) { return 1; });
  AddSiteGauge(writer, "site_reporting_mixers", "Mixers that report to the leader.", status, map,
               [](const MixerHealth& mixer) { return mixer.is_reporting; });
  AddSiteGauge(writer, "site_listeners", "Listeners of the reporting mixers.", status, map,
               [](const MixerHealth& mixer) {
                 return mixer.is_reporting ? mixer.report.listener_count : 0;
               });
  AddSiteGauge(writer, "site_capacity_listeners", "Capacity of the available mixers.", status, map,
               [&](const MixerHealth& mixer) {
                 const uint32_t configured = map.FindMember(mixer.id)->capacity;
                 const uint32_t measured = mixer.report.measured_capacity;
                 if (!mixer.is_available) return 0U;
                 return measured == 0 ? configured : std::min(configured, measured);
               });
}

void AddDelayMetrics(MetricsWriter& writer, const DelayReport& delays, const LocaleMap& map) {
  for (const auto& [cause, percent] : {std::pair("physics", delays.total.physics_percent),
                                       std::pair("placement", delays.total.placement_percent)}) {
    writer.AddGauge("pairs_over_budget_ratio", "Estimated share of pairs in range beyond 150 ms.",
                    percent / 100, {{"cause", cause}});
  }
  const auto add_city_gauge = [&](std::string_view name, std::string_view help,
                                  uint32_t CityNotices::*count) {
    for (const Site& site : map.GetSites().ListRecords()) {
      const auto city = delays.cities.find(site.id);
      writer.AddGauge(name, help, city == delays.cities.end() ? 0 : city->second.*count,
                      {{"city", site.name}});
    }
  };
  add_city_gauge("city_listeners", "Listeners by their nearest site.",
                 &CityNotices::listener_count);
  add_city_gauge("city_over_budget_listeners",
                 "Listeners whose client measures a voice beyond 150 ms.",
                 &CityNotices::over_budget_listener_count);
}

}  // namespace

ServerReadiness GetControllerReadiness(const ControllerStatus& status, const LocaleMap& map) {
  switch (status.store_fault) {
    case StoreFault::kNoQuorum:
      return ServerReadiness::kNoQuorum;
    case StoreFault::kReadOnly:
      return ServerReadiness::kStoreReadOnly;
    case StoreFault::kLostData:
      return ServerReadiness::kStoreLostData;
    case StoreFault::kCorrupt:
      return ServerReadiness::kStoreCorrupt;
    case StoreFault::kNone:
      break;
  }
  if (map.GetEpoch() != kNoEpoch && map.FindMember(status.node_id) == nullptr) {
    return ServerReadiness::kNotMember;
  }
  return status.has_leader ? ServerReadiness::kReady : ServerReadiness::kNoLeader;
}

std::string FormatControllerMetrics(const ControllerStatus& status, const LocaleMap& map,
                                    const EtcdHealth& etcd_health,
                                    const std::optional<DelayReport>& delays) {
  MetricsWriter writer;
  writer.AddReadiness(GetControllerReadiness(status, map));
  for (const auto& [address, is_up] : etcd_health) {
    writer.AddGauge("etcd_member_up", "1 if the member serves this controller a linearizable read.",
                    is_up, {{"member", FormatAddress(address)}});
  }
  if (delays) AddDelayMetrics(writer, *delays, map);
  writer.AddGauge("controller_leader", "1 on the leading controller.", status.is_leader);
  writer.AddGauge("controller_store_available", "1 while the map store can commit.",
                  status.store_error.empty());
  writer.AddGauge("controller_backup_failing", "1 if the latest attempt to save a map failed.",
                  !status.backup_error.empty());
  writer.AddCounter("controller_elections_total", "Terms of leadership.", status.elections);
  writer.AddCounter("controller_commits_total", "Epochs committed.", status.committed_epochs);
  writer.AddCounter("controller_committed_bytes_total", "Size of the committed deltas.",
                    status.committed_bytes);
  writer.AddCounter("controller_store_failures_total", "Failed operations on the map store.",
                    status.store_failures);
  AddMapMetrics(writer, map);
  if (status.is_leader) AddLeaderMetrics(writer, status, map);
  writer.AddPeerCounters(status.peers);
  writer.AddProcessMetrics();
  return writer.GetText();
}

}  // namespace localemix
