#pragma once

// A message on PeerChannel::kSubscription is a sequence of SubscriptionRecords.

#include <variant>

#include "base/bounded_vector.h"
#include "routing/watermark.h"

namespace localemix {

// Replaces the sender's subscription with the same tile, `block` and `lease_holder`.
struct BlockSubscription {
  BlockIndex block{};
  NodeId lease_holder{};  // Dormant until this mixer is unreachable. kNoNode: active.
  CellMask cells = 0;
  LOCALEMIX_FIELDS(block, lease_holder, cells)
  auto operator<=>(const BlockSubscription&) const = default;
};

inline bool CompareSubscriptionKeys(const BlockSubscription& left, const BlockSubscription& right) {
  return std::tie(left.block, left.lease_holder) < std::tie(right.block, right.lease_holder);
}

// The sender is present in `tile`, so far with no subscription.
struct TileEntry {
  TileKey tile;
  LOCALEMIX_FIELDS(tile)
};

inline constexpr size_t kMaxTileChangeSize = 32;

// Sent only to the mixers that are present in `tile`.
struct TileChange {
  TileKey tile;
  BoundedVector<BlockSubscription, kMaxTileChangeSize> subscriptions;
  LOCALEMIX_FIELDS(tile, subscriptions)
};

// The sender has left `tile`, and has forgotten the subscriptions of others to it.
struct TileExit {
  TileKey tile;
  LOCALEMIX_FIELDS(tile)
};

using SubscriptionRecord = std::variant<TileEntry, TileChange, TileExit, WatermarkRecord>;

}  // namespace localemix
