#pragma once

#include <vector>

#include "map/locale_map.h"
#include "routing/peer_network.h"

namespace localemix {

// A mixer's durable record of the highest epoch that it has seen.
class EpochStore {
 public:
  virtual ~EpochStore() = default;

  // Starts to persist `epoch`, and returns without waiting for the disk.
  virtual void StoreEpoch(Epoch epoch) = 0;
  // The highest epoch that is on disk; 0 on an empty disk.
  virtual Epoch GetStoredEpoch() const = 0;
};

// Keeps a mixer's copy of the locale map current. It handles the kMap channel of `network`, and
// keeps that network's members and cited epoch in step with the map.
class MapFollower {
 public:
  // `controllers` need only `id`, `role` and `peer_address`.
  MapFollower(std::vector<Member> controllers, PeerNetwork& network, EpochStore& store);

  // Call before PeerNetwork::Poll. Returns when it is next needed.
  TimePoint Poll(TimePoint now);

  const LocaleMap& GetMap() const;
  // True from the first time that the map reached the epoch of a linearizable read.
  bool HasCaughtUp() const;
  // True while the map may be acted on: it has caught up, and no newer epoch was cited or stored.
  bool IsCurrent() const;
  // The leading controller, or kNoNode.
  NodeId GetLeader() const;
};

}  // namespace localemix
