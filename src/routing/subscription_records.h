#pragma once

// A message on PeerChannel::kSubscription is a sequence of SubscriptionRecords.

#include <variant>

#include "base/bounded_vector.h"
#include "base/serialization.h"
#include "routing/watermark.h"

namespace localemix {

// Replaces the sender's subscription in `block` of the same tile.
struct BlockSubscription {
  BlockIndex block{};
  CellMask cells = 0;
  LOCALEMIX_FIELDS(block, cells)
};

// The sender is present in `tile`, so far with no subscription.
struct TileEntry {
  TileKey tile;
  LOCALEMIX_FIELDS(tile)
};

// Sent only to the mixers that are present in `tile`.
struct TileChange {
  TileKey tile;
  BoundedVector<BlockSubscription, std::tuple_size_v<TileCells>> subscriptions;
  LOCALEMIX_FIELDS(tile, subscriptions)
};

// The sender has left `tile`, and has forgotten the subscriptions of others to it.
struct TileExit {
  TileKey tile;
  LOCALEMIX_FIELDS(tile)
};

using SubscriptionRecord =
    std::variant<UnknownMessage, TileEntry, TileChange, TileExit, WatermarkRecord>;

}  // namespace localemix
