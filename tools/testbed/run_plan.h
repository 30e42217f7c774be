#pragma once

#include <functional>
#include <memory>

#include "checker/run_setup.h"
#include "server/cluster/cluster_layout.h"
#include "testbed/link_datagram.h"
#include "testbed/mute_schedule.h"
#include "testbed/return_if_error.h"
#include "workload/speech_clips.h"

namespace localemix {

struct RunConfig {
  Trace trace;
  LatencyMatrix matrix;
  SpeechClips speech;  // For Codec::kOpus.
  ClusterOptions cluster;
  std::filesystem::path state_directory;  // A simulation needs none, unless it writes spools.
  uint64_t seed = 1;
  Duration settle_time = 10s;  // Players who join at time 0 start to connect this much earlier.
  std::optional<Duration> connect_time;  // They all start within this, or a quarter of that.
  Duration max_queue_delay = 50ms;       // Of FaultAction::kLimitPackets.
  size_t group_count = 1;
  size_t peak_pair_count = 0;  // Of talking speakers and their listeners. 0 in a simulation.
  double cost_scale = 1;       // Multiplies simulated mixers' CPU time.
  bool has_cpu_delay = false;  // That time passes in the simulation.
  double host_slowdown = 1;    // Injected in a simulation, and otherwise timed by the load test.
  bool writes_spools = false;
  bool has_random_cores = false;  // Most simulated mixers scatter and move their attachments.
  // A player who leaves and joins at one time does so on a second device, and the first stays on.
  bool has_second_logins = false;
  bool has_mutes_and_instances = false;       // See testbed/mute_schedule.h.
  std::optional<PlayerId> recorded_listener;  // The bots keep this listener's mixes.
  // For a simulation on one thread: returns the wait of a datagram that reaches a mixer's link at
  // `time`, or nothing to drop it.
  std::function<std::optional<Duration>(Duration time)> enqueue_mixer_datagram;
};

// Everything that is known before a run starts. Each load host derives the same plan.
class RunPlan {
 public:
  // Fails if a site, player or fault names an unknown city or node.
  static Result<std::unique_ptr<const RunPlan>> Create(RunConfig config);

  RunPlan(const RunPlan&) = delete;
  RunPlan& operator=(const RunPlan&) = delete;

  const RunConfig& GetConfig() const { return config_; }
  const RunSetup& GetSetup() const { return setup_; }
  const MuteSchedule& GetMutes() const { return mutes_; }
  // Mixers and controllers advertise virtual addresses.
  const ClusterLayout& GetLayout() const { return layout_; }

  // Mixers have the IDs from 1 to this count.
  size_t GetMixerCount() const { return setup_.mixer_sites.size(); }
  bool IsServer(EndpointId endpoint) const {
    return ToInteger(endpoint) - 1 < layout_.processes.size();
  }
  // An index into the latency matrix.
  size_t GetCityIndex(NodeId node_id) const { return node_cities_[ToInteger(node_id) - 1]; }
  size_t GetCityIndex(const TracePlayer& player) const {
    return player_cities_[&player - config_.trace.players.data()];
  }

  // One-way, without faults.
  Duration GetCityDelay(NodeId node_id, size_t city_index) const {
    return std::max(config_.matrix.GetDelay(GetCityIndex(node_id), city_index),
                    LatencyMatrix::kIntraCityDelay);
  }
  // The lowest one-way delay between `player` and any server. No fault shortens it.
  Duration GetMinDelay(const TracePlayer& player) const;

  // Groups have equal sizes. Players are ordered by their nearest site and then by its delay, so
  // that few groups need their datagrams at once.
  std::span<const TracePlayer* const> GetGroupPlayers(size_t group_index) const;
  EndpointId GetGroupEndpoint(size_t group_index) const {
    return static_cast<EndpointId>(layout_.processes.size() + 1 + group_index);
  }
  // Includes endpoint 0.
  size_t GetEndpointCount() const { return ToInteger(GetGroupEndpoint(config_.group_count)); }
  // Empty unless RunConfig::writes_spools.
  std::filesystem::path GetSpoolPath(size_t group_index) const;

 private:
  RunPlan(RunConfig config, ClusterLayout layout);

  Result<> ResolveCities();
  Result<> ValidateFault(const Fault& fault) const;
  void OrderPlayers();

  RunConfig config_;
  ClusterLayout layout_;
  RunSetup setup_;
  MuteSchedule mutes_;
  std::vector<size_t> node_cities_;
  std::vector<size_t> player_cities_;
  std::vector<size_t> nearest_nodes_;  // For each city, an index into `node_cities_`.
  std::vector<const TracePlayer*> ordered_players_;
};

}  // namespace localemix
