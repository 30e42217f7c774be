#include "benchmarks/placement/evaluator.h"

#include <absl/container/flat_hash_map.h>

#include "workload/trace_lookup.h"

namespace localemix {
namespace {

constexpr Duration kSettlingTime = 10s;
constexpr Duration kBudget = 150ms;
constexpr Duration kLimitOverhead = 40ms;
constexpr Duration kFrameLength = 20ms;
constexpr uint32_t kFramesPerStep = ClusterModel::kStep / kFrameLength;
constexpr float kRange = WorldSettings{}.hearing_range;
constexpr uint8_t kGridLevel = 6;
// Above this many players, the pairs of a sample of the listeners are tallied.
constexpr size_t kMaxTalliedListenerCount = 50'000;

using SiteDurations = std::array<Duration, kMaxSites>;

// The delays from one speaker to each site.
struct SpeakerDelays {
  SiteDurations taken;
  SiteDurations best;
};

class Evaluator {
 public:
  Evaluator(const EvaluatorConfig& config, const Trace& trace, const LatencyMatrix& matrix,
            WorkerPool& workers)
      : config_(config),
        trace_(trace),
        cluster_(config.cluster, trace, matrix, workers),
        players_(cluster_.GetPlayers()),
        sample_stride_(1 + players_.size() / kMaxTalliedListenerCount),
        tallies_(players_.size() / sample_stride_ + 1) {
    UpdateRouting();
  }

  Evaluation PlayTrace() {
    auto fault = trace_.faults.begin();
    for (Duration time = -kSettlingTime; time < trace_.duration; time += ClusterModel::kStep) {
      for (; fault != trace_.faults.end() && fault->time <= time; ++fault) ApplyFault(*fault);
      is_measuring_ = time >= config_.measurement_start;
      if (time <= config_.measurement_start) cluster_.GetCounters() = {};
      cluster_.AdvanceTime(time);
      if (time >= Duration{}) PlayVoices(time);
      if (is_measuring_) CountListeners();
    }
    return SummarizeRun();
  }

 private:
  void UpdateRouting() {
    routes_.emplace(cluster_.GetInput().site_matrix, cluster_.GetLiveSites());
    // The modelled delays are constant, so the sample time has no effect.
    ingress_selector_.SetSiteMatrix(TimePoint{}, cluster_.GetInput().site_matrix);
  }

  void ApplyFault(const Fault& fault) {
    if (fault.action == FaultAction::kKill && fault.target.kind == FaultTargetKind::kBusiestCity) {
      std::array<int, kMaxSites> counts{};
      for (const ModelPlayer& player : players_)
        counts[ToInteger(player.site)] += player.pose ? 1 : 0;
      cluster_.SetSiteAlive(
          static_cast<SiteId>(std::max_element(counts.begin(), counts.end()) - counts.begin()),
          false);
    } else if (fault.action == FaultAction::kRestart) {
      for (size_t site = 0; site < config_.cluster.site_names.size(); ++site)
        cluster_.SetSiteAlive(static_cast<SiteId>(site), true);
    }
    UpdateRouting();
  }

  void PlayVoices(Duration time) {
    absl::flat_hash_map<LocaleId, std::vector<uint32_t>> cells;
    for (uint32_t index = 0; index < players_.size(); ++index) {
      players_[index].is_hearing_voice = false;
      if (const auto& pose = players_[index].pose)
        cells[GetLocaleId({}, pose->position, kGridLevel)].push_back(index);
    }
    for (uint32_t speaker = 0; speaker < players_.size(); ++speaker) {
      if (!players_[speaker].pose || !IsTalking(*players_[speaker].trace, time)) continue;
      const Vector3 position = players_[speaker].pose->position;
      const LocaleId center = GetLocaleId({}, position, kGridLevel);
      std::vector<uint32_t> listeners;
      for (int offset = 0; offset < 9; ++offset) {
        for (const uint32_t index :
             cells[{{}, kGridLevel, center.x + offset % 3 - 1, center.y + offset / 3 - 1}]) {
          if (index == speaker || GetLength(players_[index].pose->position - position) > kRange)
            continue;
          players_[index].is_hearing_voice = true;
          listeners.push_back(index);
        }
      }
      const size_t mixer_count = cluster_.AddVoice(listeners);
      if (!is_measuring_ || listeners.empty()) continue;
      decoder_count_ += mixer_count;
      TallyVoice(speaker, listeners);
    }
  }

  SpeakerDelays RouteVoice(const ModelPlayer& speaker, SiteMask destinations) {
    const bool uses_routing = UsesRouting(config_.cluster.policy);
    IngressSites uplinks;
    if (uses_routing && config_.uses_second_uplinks) {
      uplinks = ingress_selector_.SelectSites(
          {speaker.site_delays, speaker.site, destinations, cluster_.GetLiveSites(), 0,
           cluster_.GetMap().GetPlacement().GetPenalties(speaker.site)});
    }
    uplink_count_ += 1 + uplinks.size();
    const SiteDelays best_delays = ingress_selector_.ComputeBestDelays(speaker.site_delays);
    const auto get_route = uses_routing && config_.uses_relays ? &RouteModel::GetRelayedRoute
                                                               : &RouteModel::GetDirectRoute;
    SpeakerDelays delays;
    delays.best.fill(FromCompactDelay(kUnreachable));
    for (size_t index = 0; index < best_delays.delays.size(); ++index) {
      const auto site = static_cast<SiteId>(index);
      SiteId ingress = speaker.site;
      for (const IngressSite& uplink : uplinks) {
        if ((uplink.destinations & ToSiteMask(site)) != 0) ingress = uplink.site;
      }
      const PairRoute route =
          std::invoke(get_route, *routes_, speaker.site_delays, ingress, SiteDelays{}, site);
      delays.taken[index] = route.uplink + route.backbone;
      if ((cluster_.GetLiveSites() & ToSiteMask(site)) != 0)
        delays.best[index] = FromCompactDelay(best_delays.GetDelay(site));
    }
    return delays;
  }

  void TallyVoice(uint32_t speaker, std::span<const uint32_t> listeners) {
    SiteMask destinations = 0;
    for (const uint32_t listener : listeners) destinations |= ToSiteMask(players_[listener].site);
    ++voice_count_;
    const SpeakerDelays delays = RouteVoice(players_[speaker], destinations);
    for (const uint32_t listener : listeners) {
      if (listener % sample_stride_ == 0)
        TallyPair(delays, players_[listener], tallies_[listener / sample_stride_][speaker]);
    }
  }

  void TallyPair(const SpeakerDelays& delays, const ModelPlayer& listener, PairTally& tally) const {
    Duration best_route = Duration::max();
    SiteMask timely_sites = 0;
    for (size_t site = 0; site < listener.site_delays.delays.size(); ++site) {
      const Duration route =
          delays.best[site] + FromCompactDelay(listener.site_delays.delays[site]);
      best_route = std::min(best_route, route);
      if (route + kLimitOverhead <= kBudget) timely_sites |= SiteMask{1} << site;
    }
    const Duration route = delays.taken[ToInteger(listener.site)] +
                           FromCompactDelay(listener.site_delays.GetDelay(listener.site));
    const Duration lateness = route + config_.cluster.overhead + listener.queue_delay - kBudget;
    if (lateness > Duration{}) {
      tally.late_count += kFramesPerStep;
    } else if (lateness + listener.handover_delay > Duration{}) {
      tally.late_count += 1 + (lateness + listener.handover_delay) / kFrameLength;
    }
    tally.frame_count += kFramesPerStep;
    tally.best_route = std::max(tally.best_route, best_route);
    tally.late_sites |= ~timely_sites;
    if (tally.excesses.empty() || tally.excesses.back().first != route - best_route)
      tally.excesses.emplace_back(route - best_route, 0);
    tally.excesses.back().second += kFramesPerStep;
  }

  void CountListeners() {
    std::vector<uint32_t> mixer_loads(cluster_.GetMap().GetMembers().size() + 1);
    for (const ModelPlayer& player : players_) {
      if (!player.pose) continue;
      ++listener_step_count_;
      if (player.is_hearing_voice) ++hearing_step_count_;
      if (!player.off_owner_since) ++on_owner_step_count_;
      max_mixer_load_ = std::max(max_mixer_load_, ++mixer_loads[ToInteger(player.mixer)]);
    }
    for (const auto& [id, report] : cluster_.GetInput().mixers) {
      if (report.overload_level >= OverloadLevel::kSaturated)
        saturated_step_count_ += report.listener_count;
      if (report.late_share > 0) late_step_count_ += report.listener_count;
    }
  }

  Evaluation SummarizeRun() {
    const auto divide = [](size_t dividend, double divisor) {
      return static_cast<double>(dividend) / divisor;
    };
    ClusterCounters& counters = cluster_.GetCounters();
    std::vector<Duration>& solve_times = counters.solve_times;
    std::sort(solve_times.begin(), solve_times.end());
    const double listener_minutes =
        divide(listener_step_count_, 60 / ToSeconds(ClusterModel::kStep));
    const PlacementMap& placement = cluster_.GetMap().GetPlacement();
    return {
        .misses = ComputeMissRates(tallies_, kMaxFeasibleRoute),
        .misses_110 = ComputeMissRates(tallies_, 110ms),
        .excess_p99_ms = ComputeExcessP99Ms(tallies_),
        .hearing_percent = 100 * divide(hearing_step_count_, listener_step_count_),
        .on_owner_percent = 100 * divide(on_owner_step_count_, listener_step_count_),
        .handovers_per_listener_minute = divide(counters.handover_count, listener_minutes),
        .site_changes_per_listener_minute = divide(counters.site_change_count, listener_minutes),
        .tile_changes_per_listener_minute = divide(counters.tile_change_count, listener_minutes),
        .saturated_percent = 100 * divide(saturated_step_count_, listener_step_count_),
        .late_percent = 100 * divide(late_step_count_, listener_step_count_),
        .uplinks_per_frame = divide(uplink_count_, voice_count_),
        .mixers_per_frame = divide(decoder_count_, voice_count_),
        .max_mixer_fill_percent = 100 * divide(max_mixer_load_, config_.cluster.mixer_capacity),
        .delta_bytes_per_second =
            divide(counters.delta_bytes, ToSeconds(trace_.duration - config_.measurement_start)),
        .locale_count = placement.GetLocales().GetRecords().size(),
        .override_count = placement.GetOverrides().GetRecords().size(),
        .snapshot_bytes = EncodeDelta(cluster_.GetMap().MakeSnapshot()).size(),
        .solve_p50 = solve_times.at(solve_times.size() / 2),
        .solve_p99 = solve_times.at((solve_times.size() * 99 - 1) / 100)};
  }

  const EvaluatorConfig& config_;
  const Trace& trace_;
  ClusterModel cluster_;
  std::span<ModelPlayer> players_;
  std::optional<RouteModel> routes_;
  IngressSelector ingress_selector_;
  size_t sample_stride_;
  std::vector<ListenerTallies> tallies_;
  bool is_measuring_ = false;
  size_t listener_step_count_ = 0;
  size_t hearing_step_count_ = 0;
  size_t on_owner_step_count_ = 0;
  size_t saturated_step_count_ = 0;
  size_t late_step_count_ = 0;
  size_t voice_count_ = 0;
  size_t uplink_count_ = 0;
  size_t decoder_count_ = 0;
  uint32_t max_mixer_load_ = 0;
};

}  // namespace

Evaluation EvaluatePlacement(const EvaluatorConfig& config, const Trace& trace,
                             const LatencyMatrix& matrix, WorkerPool& workers) {
  return Evaluator(config, trace, matrix, workers).PlayTrace();
}

}  // namespace localemix
