#include "completeness/outage_index.h"

namespace localemix {

void OutageIndex::AddOutage(const Outage& outage) {
  captures_ = captures_.value_or(outage.captures).Unite(outage.captures);
  const size_t list_index = outage.blocked.empty() ? 0 : block_lists_.size();
  if (list_index != 0) block_lists_.push_back(outage.blocked);
  VisitTiles(outage.cells, [&](const TileKey& tile) {
    VisitBlocks(outage.cells, tile, [&](BlockIndex block, CellMask cells) {
      // Merging bounds the entries of a crowd.
      std::vector<Entry>& entries = entries_[{tile, block}];
      const auto similar = std::ranges::find_if(entries, [&](const Entry& entry) {
        return entry.cells == cells && entry.list_index == list_index &&
               entry.captures.Overlaps(outage.captures);
      });
      if (similar == entries.end()) return entries.push_back({cells, outage.captures, list_index});
      similar->captures = similar->captures.Unite(outage.captures);
    });
  });
}

void OutageIndex::VisitOutages(PlayerId listener_id, const CellBox& reach,
                               absl::FunctionRef<void(TimeInterval)> visitor) const {
  VisitTiles(reach, [&](const TileKey& tile) {
    VisitBlocks(reach, tile, [&](BlockIndex block, CellMask cells) {
      const auto found = entries_.find({tile, block});
      if (found == entries_.end()) return;
      for (const Entry& entry : found->second) {
        if ((entry.cells & cells) != 0 &&
            !std::ranges::binary_search(block_lists_[entry.list_index], listener_id))
          visitor(entry.captures);
      }
    });
  });
}

}  // namespace localemix
