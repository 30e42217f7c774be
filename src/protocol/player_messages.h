#pragma once

// The control messages about a player's signed state and position.

#include "base/serialization.h"
#include "protocol/update_progress.h"

namespace localemix {

// To a mixer, an update from the backend. To a client, its state re-signed at its position.
struct SignedState {
  Bytes bytes;
  LOCALEMIX_FIELDS(bytes)
};

// The position that the mixer uses instead of one beyond the speed limit.
struct ClampedPosition {
  Vector3 position;
  LOCALEMIX_FIELDS(position)
};

// For a client that may have started after the update of `version`.
struct UpdateStatus {
  UnixTime version{};
  UpdateProgress progress;
  LOCALEMIX_FIELDS(version, progress)
};

// Precedes an attachment's first checkpoint, whose own time may be that of an earlier signing.
struct WallTime {
  UnixTime time{};
  LOCALEMIX_FIELDS(time)
};

}  // namespace localemix
