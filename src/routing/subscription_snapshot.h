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
  // Where each block of a tile starts in `entries`, and where the last one ends.
  using BlockOffsets = std::array<uint32_t, ToInteger(BlockIndex::kMaxValue) + 2>;

  std::vector<Entry> entries;
  absl::flat_hash_map<TileKey, BlockOffsets> offsets;
  absl::flat_hash_map<NodeId, SiteId> sites;
  absl::flat_hash_map<TileKey, std::vector<NodeId>> tile_peers;  // See Router::MakeSnapshot.

  // Calls `visit(mixer)` for each mixer with a subscription in `box`, possibly several times.
  template <typename Function>
  void VisitSubscribers(const CellBox& box, const Function& visit) const {
    VisitTiles(box, [&](const TileKey& key) {
      const auto tile = offsets.find(key);
      if (tile == offsets.end()) return;
      VisitBlocks(box, key, [&](BlockIndex block, CellMask cells) {
        const uint32_t end = tile->second[ToInteger(block) + 1];
        for (uint32_t index = tile->second[ToInteger(block)]; index < end; ++index) {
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
      if (const auto tile = tile_peers.find(key); tile != tile_peers.end())
        mixers.insert(mixers.end(), tile->second.begin(), tile->second.end());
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
