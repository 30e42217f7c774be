#pragma once

#include "benchmarks/placement/mixer_model.h"
#include "mixer/ingress_selector.h"
#include "placement/load_model.h"
#include "placement/placer.h"
#include "placement/route_model.h"
#include "workload/geography.h"
#include "workload/trace.h"

namespace localemix {

struct ClusterModelConfig {
  std::vector<std::string> site_names = GetDefaultSiteNames();
  size_t mixers_per_site = 10;
  uint32_t mixer_capacity = GetDefaultCapacity(16);
  Policy policy = Policy::kDeadline;
  DeadlineConfig deadline;
  Duration overhead = 30ms;    // Mouth-to-ear delay minus the route.
  bool uses_overrides = true;  // If false, the solver's overrides are discarded.
  HostModelConfig hosts;
  Duration
      delay_noise{};  // The largest error of a reported delay, which changes every few seconds.
};

// A player of the trace, as the model sees it.
struct ModelPlayer {
  const TracePlayer* trace = nullptr;
  SiteDelays site_delays;
  SiteDelays reported_delays;
  SiteId cohort{};
  ListenerKey owned_key;     // When it was last on its owner.
  std::optional<Pose> pose;  // Empty while offline.
  NodeId mixer = kNoNode;
  SiteId site{};
  bool is_hearing_voice = false;  // Set by the caller.
  std::optional<Duration> off_owner_since;
  // How long a handover in the latest step held back the listener's speech.
  Duration handover_delay{};
  Duration queue_delay{};  // Of its mixer.
};

struct ClusterCounters {
  size_t handover_count = 0;
  size_t site_change_count = 0;
  size_t tile_change_count = 0;  // Handovers inside a site that a listener's travel has caused.
  size_t delta_bytes = 0;
  std::vector<Duration> solve_times;
};

// The real solver and map, with mixers reduced to their rules for following the map. No packet
// is sent.
class ClusterModel {
 public:
  static constexpr Duration kStep = kSolveInterval / 2;

  // `matrix` must have every site and every player's city. `trace` must outlive the model.
  ClusterModel(const ClusterModelConfig& config, const Trace& trace, const LatencyMatrix& matrix,
               WorkerPool& workers);

  // Call every kStep. At negative times, the players of time 0 stand still. Solves and commits
  // alternate, so a change takes effect one step after its input was read.
  void AdvanceTime(Duration time);
  // Charges a voice of this step to the mixers of `listeners`, which are indices of players.
  // Returns the number of those mixers.
  size_t AddVoice(std::span<const uint32_t> listeners);
  void SetSiteAlive(SiteId site, bool is_alive);

  std::span<ModelPlayer> GetPlayers() { return players_; }
  const LocaleMap& GetMap() const { return map_; }
  const PlacementInput& GetInput() const { return input_; }
  SiteMask GetLiveSites() const { return live_sites_; }
  ClusterCounters& GetCounters() { return counters_; }

 private:
  MixerModel& GetMixer(NodeId id) { return mixers_[ToInteger(id) - 1]; }
  void UpdateMixers();
  void MeasureDelays(ModelPlayer& player);
  NodeId FindJoinMixer(const ModelPlayer& player);
  ListenerKey MakeKey(const ModelPlayer& player) const;
  void UpdatePlayer(Duration time, ModelPlayer& player);
  void FollowMap(Duration time, ModelPlayer& player);
  void RunSolver(Duration time);

  bool uses_overrides_;
  Duration overhead_;
  Duration delay_noise_;
  Random random_{1};
  std::vector<MixerModel> mixers_;
  std::vector<MixerDemand> demands_;  // By NodeId.
  SiteMatrix site_matrix_;
  LocaleMap map_;
  Placer placer_;
  PlacementInput input_;
  std::optional<PlacementChange> pending_change_;
  SiteMask live_sites_ = 0;
  std::vector<ModelPlayer> players_;
  ClusterCounters counters_;
};

}  // namespace localemix
