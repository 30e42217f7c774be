#include "server/admin/admin_telemetry.h"

#include <fmt/chrono.h>

namespace localemix {
namespace {

// Indexed by NoticeReason.
constexpr const char* kNoticeReasonNames[] = {"refused_for_load", "late", "stale_position",
                                              "incomplete", "over_budget"};
static_assert(std::size(kNoticeReasonNames) == ToInteger(NoticeReason::kMaxValue) + 1);

double ToPercent(double part, double total) {
  return RoundNumber(100 * part / std::max(total, 1.0));
}

std::string FormatUtcTime(UnixTime time) {
  return fmt::format("{:%FT%TZ}", fmt::gmtime(time.time_since_epoch() / 1s));
}

// Empty for a mixer that has been removed.
std::string FindSiteName(const LocaleMap& map, NodeId mixer_id) {
  const Member* member = map.FindMember(mixer_id);
  return member == nullptr ? "" : std::string(map.GetSiteName(member->site));
}

Json DescribeEntry(const LocaleMap& map, const HistoryEntry& entry) {
  const PlayoutCounts& playout = entry.playout;
  Json result = {
      {"time", FormatUtcTime(UnixTime{int64_t{entry.minute} * 1min})},
      {"mixer", ToInteger(entry.mixer_id)},
      {"site", FindSiteName(map, entry.mixer_id)},
      {"round_trip_ms", playout.round_trip_ms},
      {"speech_seconds", RoundNumber(playout.frame_count * ToMilliseconds(kFrameDuration) / 1000)},
      {"mean_delay_ms", playout.mean_delay_ms},
      {"max_delay_ms", playout.max_delay_ms},
      {"over_budget_percent", ToPercent(playout.over_budget_frame_count, playout.frame_count)},
      {"mix_loss_percent",
       ToPercent(playout.lost_mix_count, playout.mix_count + playout.lost_mix_count)},
      {"frame_loss_percent",
       ToPercent(playout.missing_frame_count,
                 static_cast<double>(playout.frame_count) + playout.missing_frame_count)},
      {"glitch_count", playout.glitch_count},
      {"refused_join_count", entry.refused_join_count},
      {"notices", Json::object()}};
  for (size_t reason = 0; reason < playout.notice_counts.size(); ++reason) {
    if (playout.notice_counts[reason] > 0)
      result["notices"][kNoticeReasonNames[reason]] = playout.notice_counts[reason];
  }
  if (entry.failover_count > 0) {
    result["failover"] = {{"count", entry.failover_count},
                          {"failed_mixer", ToInteger(entry.failed_mixer_id)},
                          {"failed_site", FindSiteName(map, entry.failed_mixer_id)},
                          {"max_gap_ms", entry.max_failover_gap_ms}};
  }
  return result;
}

}  // namespace

Json DescribeQuality(const MeasuredQuality& quality) {
  const auto get_percent = [&](double weight) {
    return ToPercent(weight, quality.feasible_weight);
  };
  return {{"listener_count", quality.CountListeners()},
          {"pair_miss_percent", RoundNumber(100 * quality.GetMissRatio())},
          {"overhead_percent", get_percent(quality.overhead_weight)},
          {"full_site_percent", get_percent(quality.full_site_weight)},
          {"conflict_percent", get_percent(quality.conflict_weight)},
          {"physics_percent", RoundNumber(100 * quality.GetPhysicsRatio())},
          {"glitches_per_minute", RoundNumber(quality.GetGlitchesPerMinute())}};
}

Json DescribeFailovers(const LocaleMap& map, const TelemetryService& telemetry) {
  Json failovers = Json::array();
  for (const FailoverEvent& event : telemetry.GetQuality().GetFailovers()) {
    failovers.push_back({{"time", FormatUtcTime(telemetry.ToUnixTime(event.time))},
                         {"failed_site", map.GetSiteName(event.failed_site)},
                         {"listener_count", event.listener_count}});
  }
  return {{"failovers", failovers}};
}

Json DescribeCapacity(const LocaleMap& map, std::span<const SiteAdvice> sites) {
  Json rows = Json::array();
  for (const SiteAdvice& site : sites) {
    rows.push_back({{"site", map.GetSiteName(site.id)},
                    {"listener_count", site.listener_count},
                    {"capacity", site.capacity},
                    {"headroom", site.free_join_count},
                    {"refused_count", site.refused_count},
                    {"demand", site.demand},
                    {"mixer_count", site.mixer_count},
                    {"recommended_mixer_count", site.recommended_mixer_count}});
  }
  return {{"sites", rows}};
}

Json DescribePlayerHistory(const LocaleMap& map, PlayerId player_id,
                           const std::optional<ReportedListener>& connection,
                           const CollectedHistory& history) {
  Json result = DescribeSanction(player_id, map.GetSanction(player_id));
  result["is_connected"] = connection.has_value();
  if (connection) {
    result["connection"] = {{"mixer", ToInteger(connection->mixer)},
                            {"site", FindSiteName(map, connection->mixer)},
                            {"nearest_site", map.GetSiteName(connection->report.cohort)},
                            {"instance", ToInteger(connection->report.instance)}};
  }
  result["history"] = Json::array();
  for (const HistoryEntry& entry : history.entries)
    result["history"].push_back(DescribeEntry(map, entry));
  AddUnreachableMixers(history.silent_mixers, map, result);
  return result;
}

}  // namespace localemix
