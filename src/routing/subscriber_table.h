#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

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
  void ApplySubscriptions(TimePoint now, NodeId mixer, const TileKey& tile,
                          std::span<const BlockSubscription> subscriptions);
  // `peer` has answered this mixer's presence. All of its subscriptions follow in the same message.
  void RestartSubscriptions(NodeId peer, const TileKey& tile);

  // In ascending order.
  std::span<const NodeId> GetPresentPeers(const TileKey& tile) const;
  // Replaces `mixers` with those that need a frame from `cell`: its subscribers and, until the tile
  // is complete, the present peers that have not answered. Returns whether one of them may be new.
  bool FindDestinations(TimePoint now, const CellAddress& cell, std::vector<NodeId>& mixers) const;
  // The same, and also the mixers that have subscribed to `cell` since ClearAdditions, even if they
  // no longer do: delayed changes can arrive together.
  void FindRecentDestinations(TimePoint now, const CellAddress& cell,
                              std::vector<NodeId>& mixers) const;
  bool IsOpen(const TileKey& tile) const { return open_tiles_.contains(tile); }
  // Speeds up the functions that change `tile`.
  void PrefetchTile(const TileKey& tile) const;
  // Speeds up FindDestinations for a few `cells`.
  void PrefetchDestinations(std::span<const CellAddress> cells) const;
  void ClearAdditions(TimePoint now) { clear_time_ = now; }
  // The subscriptions of `mixer`, in any order.
  std::vector<CellAddress> ListCells(NodeId mixer) const;
  // Copies the open tiles to `snapshot`. It omits one of `failed_peers` from a tile in which that
  // peer has answered. Otherwise it may have had players anywhere there.
  void FillSnapshot(const NodeSet& failed_peers, SubscriptionSnapshot& snapshot) const;
  // The peers that are present in an open tile, in ascending order.
  std::vector<NodeId> ListSharingPeers() const;

 private:
  using PeerList = absl::InlinedVector<NodeId, 10>;
  // The last cells that an entry has gained.
  struct Addition {
    TimePoint time = kDistantPast;
    CellMask cells = 0;
  };
  // What a frame's lookup reads comes first.
  struct Subscriptions {
    TimePoint complete_time{};
    TimePoint addition_time = kDistantPast;  // The latest of `additions`.
    SubscriptionSnapshot::BlockOffsets offsets{};
    std::vector<SubscriptionSnapshot::Entry> entries;  // By block. Some have no cells.
    std::vector<Addition> additions;                   // One for each of `entries`.
    // The present peers that have not answered: from before the tile opened, and since. One that
    // entered later answers only if the two announcements have crossed.
    std::vector<NodeId> unanswered_peers;
    std::vector<NodeId> later_peers;

    // Returns the index of the entry of `mixer`, which may replace one that is no longer needed.
    size_t FindOrAddEntry(NodeId mixer, BlockIndex block, TimePoint expiry_time);
    void PrefetchBlock(BlockIndex block) const;
    // Calls `visit(mixer)` for each one that has added `cell` at or after `start_time`.
    void VisitAdditions(const CellAddress& cell, TimePoint start_time, const auto& visit) const;
  };

  // `subscriptions` is null for a tile that is not open. Returns whether its subscribers are
  // unknown.
  bool FillDestinations(TimePoint now, const CellAddress& cell, const Subscriptions* subscriptions,
                        std::vector<NodeId>& mixers) const;
  const Subscriptions* FindSubscriptions(const TileKey& tile) const;
  void UncountSharedTile(NodeId peer);

  absl::flat_hash_map<TileKey, PeerList> present_peers_;  // None is empty.
  absl::flat_hash_map<TileKey, Subscriptions> open_tiles_;
  absl::btree_map<NodeId, uint32_t> shared_tile_counts_;  // None is 0.
  TimePoint clear_time_ = kDistantPast;
};

}  // namespace localemix
