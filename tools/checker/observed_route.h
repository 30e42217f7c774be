#pragma once

#include "checker/run_facts.h"

namespace localemix {

// The mixers and links that a frame was due to pass. An absent frame leaves no evidence of them, so
// they are the two players' lease holders, the speaker's second uplink for the listener's site, the
// relays between those, and the paths of the pair's neighboring played frames. A simulation also
// shows the gateway to which the frame was sent.
class ObservedRoute {
 public:
  // `previous` and `next` are the played runs around `capture_time`. Either may be null.
  ObservedRoute(const RunFacts& facts, const PlayerFacts& speaker, const PlayerFacts& listener,
                Duration capture_time, const PlayedRun* previous, const PlayedRun* next);

  // The longest injected delay from the speaker to the listener.
  Duration GetDelay() const { return delay_; }
  // From the capture until the frame's last sample was due to be played.
  Interval GetFlightTimes() const { return flight_times_; }

  bool PassesMixer(NodeId node_id) const;
  bool PassesTarget(const FiredFault& fault) const;
  // Whether a host of the two players or of these mixers stalled during `times`.
  bool CrossesHostStall(Interval times) const;

 private:
  void AddGateways(NodeId destination);
  void AddSecondUplinks(SiteId destination);
  // Adds the direct link, and the relay that the injected delays call for.
  void AddForwardingPaths(SiteId ingress, SiteId destination);
  // `known_ingress` is a site whose mixer on this path is in `mixer_ids_`.
  void AddPath(std::span<const SiteId> sites, std::optional<SiteId> known_ingress);

  const RunFacts& facts_;
  const PlayerFacts& speaker_;
  const PlayerFacts& listener_;
  Duration delay_{};
  Interval flight_times_;
  absl::InlinedVector<NodeId, 8> mixer_ids_;
  // A path names sites only, so any mixer of these can be its second uplink or relay.
  SiteMask transit_sites_ = 0;
  absl::InlinedVector<std::pair<size_t, size_t>, 16> links_;  // City indices, the lower one first.
};

}  // namespace localemix
