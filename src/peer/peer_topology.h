#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "peer/link_table.h"
#include "peer/loss_monitor.h"
#include "peer/relay_selection.h"

namespace localemix {

// One server's view of the cluster: the site matrix, isolation, and the policy of each link.
//
// Each mixer has one monitor in every site, which exchanges fast heartbeats with it and tells the
// rest of that site when they stop. So a mixer has about one fast link per site, however many
// mixers there are, and every server still learns of a failure as soon as a fast link would.
class PeerTopology {
 public:
  PeerTopology(const MemberDirectory& directory, LinkTable& links)
      : directory_(directory), links_(links) {}

  void SetRelayEnabled(bool is_enabled) { is_relay_enabled_ = is_enabled; }
  void SetRelayPenalties(const SitePenalties& penalties) { relay_penalties_ = penalties; }
  // As in PeerNetwork.
  void SetCongested(bool has_link_queue) { has_link_queue_ = has_link_queue; }
  void SetIdle(bool is_idle);
  void ReceiveDelays(NodeId peer, const SiteDelays& delays);
  // Call when the members or the health of a link have changed.
  void RequestUpdate() { next_update_ = std::min(next_update_, last_update_ + kMinUpdateInterval); }
  // The local process did not run for `duration`, so peers may have timed it out.
  void DiscountStall(TimePoint now, Duration duration);
  // Does nothing before GetNextUpdate().
  void UpdateView(TimePoint now);

  TimePoint GetNextUpdate() const { return next_update_; }
  const SiteMatrix& GetSiteMatrix() const { return matrix_; }
  SiteDelays MeasureHighestDelays() const;
  Duration GetMaxPacingDelay() const { return 2 * kGatewayHopCount * pacing_interval_; }
  // Returns kNoNode for the local site, and for one without an available gateway.
  NodeId GetGateway(SiteId site) const { return gateways_[ToInteger(site)]; }
  LossMonitor& GetLossMonitor() { return loss_monitor_; }
  bool IsIsolationSuspected() const { return cut_off_since_ != kDistantFuture; }
  bool IsIsolated() const { return is_isolated_; }
  SiteMask GetPartitionSites() const { return is_isolated_ ? responding_sites_ : 0; }
  void RecordBacklog(TimePoint arrival, NodeId peer);
  // As in PeerNetwork.
  bool IsAvoided(NodeId peer) const;

 private:
  static constexpr Duration kMinUpdateInterval = 5ms;
  static constexpr int kGatewayHopCount = 2;

  bool DetectCongestion(TimePoint now) const;
  void SelectMonitoredMixers(const Member& local);
  NodeId SelectRelayMixer(SiteId site) const;
  // For a link without a working relay: another mixer in the site of either end, or in
  // `third_site`.
  NodeId SelectNeighborRelay(TimePoint now, const Member& peer,
                             std::optional<SiteId> third_site) const;
  bool CanRelay(NodeId mixer) const;
  CompactDelay MeasureDelay(SiteId site) const;
  void UpdateMatrix();
  void UpdateDegradedMixers(TimePoint now);
  void UpdateRelays(TimePoint now);
  void UpdateGateways();
  void UpdateLinks(TimePoint now);
  LinkPolicy MakePolicy(TimePoint now, const Member& peer) const;
  BundlingPolicy MakeBundlingPolicy(const Member& peer) const;
  NodeId SelectAlternateGateway(const Member& peer) const;
  Duration GetLocalHopDelay() const;
  // True if most sites are unreachable or, with only one site, most mixers. If exactly half are,
  // the side from which most controllers are unreachable is the one that is cut off.
  bool IsCutOff() const;
  SiteMask FindRespondingSites(TimePoint now) const;
  bool IsSiteResponding(TimePoint now, SiteId site) const;
  bool IsAvailable(NodeId node) const;
  bool CanBeGateway(NodeId mixer) const;
  bool CanForward(NodeId node) const;
  bool HasAvailableMixer(SiteId site) const;

  const MemberDirectory& directory_;
  LinkTable& links_;
  bool is_relay_enabled_ = false;
  bool is_mixer_ = false;
  bool is_idle_ = false;
  TimePoint idle_time_ = kDistantPast;  // Of the last update with `is_idle_`.
  absl::flat_hash_map<NodeId, TimePoint> backlog_ends_;
  bool has_link_queue_ = false;
  bool is_congested_ = false;  // Failures then add no heartbeats, and links avoid relays.
  absl::flat_hash_set<NodeId> monitored_mixers_;
  absl::flat_hash_set<NodeId> idle_monitors_;  // `monitored_mixers_` at `idle_time_`.
  NodeId local_monitor_ = kNoNode;  // Of this mixer. It may be idle, and ask for slow heartbeats.
  // Their links are lossy, or over kMaxForwarderDelay slower than those of their sites.
  absl::flat_hash_set<NodeId> degraded_mixers_;
  SiteDelays local_delays_;
  SiteMatrix matrix_;
  LossMonitor loss_monitor_;
  std::array<std::optional<TimePoint>, kMaxSites> relay_loss_times_;
  absl::flat_hash_map<NodeId, TimePoint> link_loss_times_;  // When each link was last lossy.
  std::array<NodeId, kMaxSites> relay_mixers_{};            // By the relay's site.
  std::array<RelayChoice, kMaxSites> relay_choices_{};      // By the destination's site.
  SitePenalties relay_penalties_{};
  std::array<NodeId, kMaxSites> gateways_{};  // By site.
  Duration pacing_interval_{};                // The same on every server with these members.
  TimePoint cut_off_since_ = kDistantFuture;
  TimePoint recovery_end_ = kDistantPast;
  SiteMask responding_sites_ = 0;
  bool is_isolated_ = false;
  TimePoint last_update_ = kDistantPast;
  TimePoint next_update_ = kDistantPast;
};

}  // namespace localemix
