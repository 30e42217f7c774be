#pragma once

#include "speakers/slot.h"

namespace localemix {

// The position of one mix on a listener's timeline. The frames that start in the mix are those due
// in (slot - width, slot]. A listener's windows never overlap, so no frame starts twice.
struct MixWindow {
  Slot slot = 0;
  int length = kSlotsPerFrame;  // In slots: 8, 4 or 2.
  int width = kSlotsPerFrame;   // The previous mix's length, or 1 to 8 if `is_first`.
  bool is_first = false;        // The listener comes out of silence, so no frame is continued.
  bool operator==(const MixWindow&) const = default;
};

}  // namespace localemix
