#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "protocol/media.h"
#include "routing/grid.h"

namespace localemix {

// A copy of every mixer's subscriptions in the open tiles, for other threads.
struct SubscriptionSnapshot {
  struct Entry {
    NodeId mixer{};
    CellMask cells = 0;
  };
  // Where each block of a tile starts among the tile's entries, and where the last one ends.
  using BlockOffsets = std::array<uint32_t, ToInteger(BlockIndex::kMaxValue) + 2>;
  struct Tile {
    uint32_t first_entry = 0;
    uint32_t first_peer = 0;
    uint32_t peer_count = 0;
    BlockOffsets offsets{};
  };

  absl::flat_hash_map<TileKey, Tile> tiles;
  std::vector<Entry> entries;
  std::vector<NodeId> peers;  // See SubscriberTable::FillSnapshot.
  absl::flat_hash_map<NodeId, SiteId> sites;

  // Calls `visit(mixer)` for each mixer with a subscription in `box`, possibly several times.
  template <typename Function>
  void VisitSubscribers(const CellBox& box, const Function& visit) const {
    VisitTiles(box, [&](const TileKey& key) {
      const auto found = tiles.find(key);
      if (found == tiles.end()) return;
      const Tile& tile = found->second;
      VisitBlocks(box, key, [&](BlockIndex block, CellMask cells) {
        const uint32_t end = tile.first_entry + tile.offsets[ToInteger(block) + 1];
        for (uint32_t index = tile.first_entry + tile.offsets[ToInteger(block)]; index < end;
             ++index) {
          if ((entries[index].cells & cells) != 0) visit(entries[index].mixer);
        }
      });
    });
  }

  // Appends the mixers that may hold the lease of a speaker in `box`.
  void AppendSources(const CellBox& box, std::vector<NodeId>& mixers) const {
    VisitSubscribers(box, [&](NodeId mixer) { mixers.push_back(mixer); });
  }

  // Appends the peers that are present in the tiles of `box`. Any of them may have a subscription
  // there that has not arrived yet.
  void AppendTilePeers(const CellBox& box, std::vector<NodeId>& mixers) const {
    VisitTiles(box, [&](const TileKey& key) {
      const auto found = tiles.find(key);
      if (found == tiles.end()) return;
      const auto first = peers.begin() + found->second.first_peer;
      mixers.insert(mixers.end(), first, first + found->second.peer_count);
    });
  }

  // The sites, this one included, with a subscription at `pose`.
  SiteMask GetSubscribedSites(const VerifiedPose& pose) const {
    SiteMask mask = 0;
    VisitSubscribers(MakeCellBox(pose.instance, pose.pose.position, 0), [&](NodeId mixer) {
      if (const auto site = sites.find(mixer); site != sites.end())
        mask |= ToSiteMask(site->second);
    });
    return mask;
  }
};

}  // namespace localemix
