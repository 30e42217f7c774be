#pragma once

// The control messages about a player's signed state and position.

#include "base/geometry.h"
#include "base/serialization.h"

namespace localemix {

// To a mixer, signed parts of the client's state. To a client, a checkpoint.
struct SignedState {
  Bytes bytes;
  LOCALEMIX_FIELDS(bytes)
};

// The position that the mixer uses instead of one beyond the speed limit.
struct ClampedPosition {
  Vector3 position;
  LOCALEMIX_FIELDS(position)
};

}  // namespace localemix
