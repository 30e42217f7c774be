#include "server/admin/admin_reports.h"

#include <fmt/core.h>

#include <set>

#include "controller/delay_report.h"
#include "server/admin/admin_telemetry.h"

namespace localemix {
namespace {

void AddSummary(const DelaySummary& summary, Json& result) {
  result["sample_count"] = summary.sample_count;
  result["median_ms"] = ToMilliseconds(summary.median);
  result["p99_ms"] = ToMilliseconds(summary.p99);
  result["physics_percent"] = RoundNumber(summary.physics_percent);
  result["placement_percent"] = RoundNumber(summary.placement_percent);
}

Json DescribePlayer(const LocaleMap& map, const ReportedListener& player) {
  const ListenerReport& report = player.report;
  const Assignment assignment =
      map.FindAssignment({report.player_id, report.instance, report.position, report.cohort});
  return {{"player_id", std::to_string(ToInteger(report.player_id))},
          {"instance", ToInteger(report.instance)},
          {"city", map.GetSiteName(report.cohort)},
          {"mixer", ToInteger(player.mixer)},
          {"mixer_site", map.GetSiteName(map.FindMember(player.mixer)->site)},
          {"owner", ToInteger(assignment.owner)},
          {"over_budget_speaker_count", report.over_budget_count}};
}

Json DescribeRoute(const LocaleMap& map, const PairRoute& route) {
  Json sites = Json::array({map.GetSiteName(route.ingress_site)});
  if (route.relay_site) sites.push_back(map.GetSiteName(*route.relay_site));
  if (route.listener_site != route.ingress_site)
    sites.push_back(map.GetSiteName(route.listener_site));
  return {{"sites", sites}, {"delay_ms", ToMilliseconds(route.GetDelay())}};
}

Json DescribeStages(const PairEstimate& estimate) {
  const std::pair<const char*, Duration> stages[] = {
      {"capture", kFrameDuration},          {"codec_look_ahead", 2 * kCodecLookAhead},
      {"uplink", estimate.route.uplink},    {"backbone", estimate.route.backbone},
      {"mix_wait", estimate.mix_wait},      {"processing", kProcessingDelay},
      {"downlink", estimate.route.downlink}};
  Json result;
  for (const auto& [name, delay] : stages) {
    result.push_back({{"stage", name}, {"delay_ms", ToMilliseconds(delay)}});
  }
  return result;
}

std::string_view DescribeVerdict(std::optional<DelayCause> cause) {
  if (!cause) return "within_budget";
  return cause == DelayCause::kPhysics ? "over_budget_physics" : "over_budget_placement";
}

Json DescribeTile(const LocaleMap& map, const LocaleId& id, const ViewTile& tile) {
  std::set<uint32_t> owners;
  if (tile.is_locale) {
    for (const Shard& shard : map.GetPlacement().GetLocales().FindRecord(id)->shards) {
      if (tile.listener_counts[ToInteger(shard.site)] > 0) owners.insert(ToInteger(shard.owner));
    }
  }
  std::vector<uint32_t> counts(tile.listener_counts.begin(), tile.listener_counts.end());
  while (!counts.empty() && counts.back() == 0) counts.pop_back();
  const int32_t size = 1 << id.level;
  return Json::array({id.x * size, id.y * size, size, counts, owners});
}

}  // namespace

Json DescribeDelays(const LocaleMap& map, const ListenerTable& listeners,
                    const QualitySnapshot& quality) {
  const DelayReport report = BuildDelayReport(map, listeners.GetInput());
  Json result = {{"budget_ms", ToMilliseconds(kDelayBudget)},
                 {"measured", DescribeQuality(quality.total)}};
  AddSummary(report.total, result["total"]);
  Json& cities = result["cities"] = Json::array();
  for (const auto& [site, city] : report.cities) {
    cities.push_back({{"city", map.GetSiteName(site)},
                      {"listener_count", city.listener_count},
                      {"over_budget_listener_count", city.over_budget_listener_count},
                      {"over_budget_pair_count", city.over_budget_pair_count},
                      {"pair_miss_percent",
                       RoundNumber(100 * quality.cohorts[ToInteger(site)].GetMissRatio())}});
  }
  Json& pairs = result["city_pairs"] = Json::array();
  for (const auto& [sites, summary] : report.city_pairs) {
    pairs.push_back({{"speaker_city", map.GetSiteName(sites.first)},
                     {"listener_city", map.GetSiteName(sites.second)},
                     {"share_percent", RoundNumber(100 * summary.weight / report.total.weight)}});
    AddSummary(summary, pairs.back());
  }
  return result;
}

Result<Json> ExplainPair(const LocaleMap& map, const ListenerTable& listeners, PlayerId speaker_id,
                         PlayerId listener_id) {
  const ReportedListener* speaker = listeners.FindListener(speaker_id);
  const ReportedListener* listener = listeners.FindListener(listener_id);
  if (speaker == nullptr || listener == nullptr) {
    return MakeError(fmt::format("no mixer reports player {}",
                                 ToInteger(speaker == nullptr ? speaker_id : listener_id)));
  }
  const auto estimate = DelayModel(map, listeners.GetInput()).EstimatePair(*speaker, *listener);
  if (!estimate) {
    return MakeError(fmt::format("no route from player {} to player {} is measured yet",
                                 ToInteger(speaker_id), ToInteger(listener_id)));
  }
  const float distance = GetLength(speaker->report.position - listener->report.position);
  const bool is_in_range = speaker->report.instance == listener->report.instance &&
                           distance <= map.GetWorldSettings().hearing_range;
  return Json{{"speaker", DescribePlayer(map, *speaker)},
              {"listener", DescribePlayer(map, *listener)},
              {"distance_m", RoundNumber(distance)},
              {"is_in_range", is_in_range},
              {"route", DescribeRoute(map, estimate->route)},
              {"best_route", DescribeRoute(map, estimate->best_route)},
              {"mouth_to_ear_ms", ToMilliseconds(estimate->GetMouthToEarDelay())},
              {"budget_ms", ToMilliseconds(kDelayBudget)},
              {"verdict", DescribeVerdict(estimate->FindOverBudgetCause())},
              {"stages", DescribeStages(*estimate)}};
}

Json DescribeWorldView(const LocaleMap& map, const WorldView& view) {
  Json result = {{"cell_size", 1 << view.cell_level}};
  if (const std::optional<ViewBounds>& bounds = view.instance_bounds) {
    result["instance_bounds"] = {bounds->min_x, bounds->min_y, bounds->max_x, bounds->max_y};
  }
  Json& tiles = result["tiles"] = Json::array();
  for (const auto& [id, tile] : view.tiles) tiles.push_back(DescribeTile(map, id, tile));
  Json& crowds = result["crowds"] = Json::array();
  for (const Crowd& crowd : view.crowds) {
    crowds.push_back({RoundNumber(crowd.center.x), RoundNumber(crowd.center.y),
                      crowd.listener_count, crowd.over_budget_count,
                      std::to_string(ToInteger(crowd.player_id)), ToInteger(crowd.site)});
  }
  return result;
}

}  // namespace localemix
