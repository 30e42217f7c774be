#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <array>
#include <memory>
#include <span>
#include <vector>

#include "routing/subscription_records.h"
#include "routing/subscription_snapshot.h"

namespace localemix {

// Until a peer's subscription has arrived, also one that answers a new presence: a round trip and a
// retransmission each way.
inline constexpr Duration kMaxSubscriptionDelay = 1s;

using NodeSet = absl::flat_hash_set<NodeId>;

// Where a mixer sends its speakers' frames. It knows the peers that are present in each tile of the
// world and, for the tiles that are open here, every mixer's subscriptions, its own included.
class SubscriberTable {
 public:
  // Subscriptions to `tile` are stored from now on. They have all arrived by `complete_time`.
  void OpenTile(const TileKey& tile, TimePoint complete_time);
  void CloseTile(const TileKey& tile);

  // Returns false if `peer` was present already.
  bool AddPresence(NodeId peer, const TileKey& tile);
  // Both remove the peer's subscriptions too.
  void RemovePresence(NodeId peer, const TileKey& tile);
  void RemovePeer(NodeId peer);

  // Both do nothing unless `tile` is open.
  void ApplySubscriptions(NodeId mixer, const TileKey& tile,
                          std::span<const BlockSubscription> subscriptions);
  void RemoveSubscriptions(NodeId mixer, const TileKey& tile);

  // In ascending order.
  std::span<const NodeId> GetPresentPeers(const TileKey& tile) const;
  // Replaces `mixers` with those that need a frame from `cell`: active subscribers, dormant ones
  // whose lease holder is in `unreachable` and, until the tile is complete, every present peer.
  void FindDestinations(TimePoint now, const CellAddress& cell, const NodeSet& unreachable,
                        std::vector<NodeId>& mixers) const;
  // The active subscriptions of `mixer`, in any order.
  std::vector<CellAddress> ListActiveCells(NodeId mixer) const;
  // Copies the active subscriptions to `snapshot`.
  void FillSnapshot(SubscriptionSnapshot& snapshot) const;
  // The peers that are present in an open tile, in any order.
  std::vector<NodeId> ListSharingPeers() const;

 private:
  struct Entry {
    NodeId mixer;
    BlockIndex block;
    CellMask cells;
  };
  using Entries = std::vector<Entry>;
  // A town has a dormant entry for most pairs of mixers. Keyed by lease holder, the lists stay
  // short, and a frame reads only those of unreachable mixers.
  struct Subscriptions {
    std::array<Entries, ToInteger(BlockIndex::kMaxValue) + 1> active_by_block;
    absl::flat_hash_map<NodeId, Entries> dormant_by_holder;
  };
  struct Tile {
    std::vector<NodeId> peers;
    std::unique_ptr<Subscriptions> subscriptions;  // Null unless the tile is open.
    TimePoint complete_time = kDistantFuture;
  };

  Subscriptions* FindSubscriptions(const TileKey& tile);

  absl::flat_hash_map<TileKey, Tile> tiles_;
};

}  // namespace localemix
