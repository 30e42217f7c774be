#pragma once

#include <optional>

#include "base/geometry.h"

namespace localemix {

// Whether the game has followed a signed update, or may still be behind a loading screen.
struct UpdateProgress {
  bool is_complete = false;       // The game has reported a pose under the update.
  std::optional<Vector3> origin;  // Otherwise its last position before the update, if known.
  LOCALEMIX_FIELDS(is_complete, origin)

  // Of two values for one update, the one with the higher rank holds.
  int GetRank() const { return is_complete ? 2 : static_cast<int>(origin.has_value()); }
};

}  // namespace localemix
