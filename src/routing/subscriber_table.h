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
  // `peer` has answered this mixer's presence. All of its subscriptions follow in the same message.
  void RestartSubscriptions(NodeId peer, const TileKey& tile);

  // In ascending order.
  std::span<const NodeId> GetPresentPeers(const TileKey& tile) const;
  // False while the subscriptions of `peer`, which is present in the open `tile`, are unknown.
  bool HasAnswered(NodeId peer, const TileKey& tile) const {
    return std::ranges::count(tiles_.at(tile).unanswered_peers, peer) == 0;
  }
  // Replaces `mixers` with those that need a frame from `cell`: its subscribers and, until the tile
  // is complete, the present peers that have not answered.
  void FindDestinations(TimePoint now, const CellAddress& cell, std::vector<NodeId>& mixers) const;
  // Appends the mixers that have subscribed to `cell` since ClearAdditions, even if they no longer
  // do: delayed changes can arrive together.
  void AppendRecentSubscribers(const CellAddress& cell, std::vector<NodeId>& mixers) const;
  void ClearAdditions() { additions_.clear(); }
  // The subscriptions of `mixer`, in any order.
  std::vector<CellAddress> ListCells(NodeId mixer) const;
  // Copies the subscriptions to `snapshot`.
  void FillSnapshot(SubscriptionSnapshot& snapshot) const;
  // The peers that are present in an open tile, in any order.
  std::vector<NodeId> ListSharingPeers() const;

 private:
  using Entries = std::vector<SubscriptionSnapshot::Entry>;
  using EntriesByBlock = std::array<Entries, std::tuple_size_v<TileCells>>;
  struct Tile {
    std::vector<NodeId> peers;
    // Those of `peers` that have not answered: present before the tile opened, and since. One that
    // entered later answers only if the two announcements have crossed.
    std::vector<NodeId> unanswered_peers;
    std::vector<NodeId> later_peers;
    std::unique_ptr<EntriesByBlock> subscriptions;  // Null unless the tile is open.
    TimePoint complete_time = kDistantFuture;
  };

  absl::flat_hash_map<TileKey, Tile> tiles_;
  absl::flat_hash_map<std::pair<TileKey, BlockIndex>, Entries> additions_;
};

}  // namespace localemix
