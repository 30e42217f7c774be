#pragma once

#include <algorithm>
#include <atomic>
#include <vector>

#include "mixer/core_messages.h"

namespace localemix {

// Makes a mixer's packets leave in the order of the epochs that they cite, whichever cores send
// them. A core pins an epoch from before it uses the map until its packets have left, and nothing
// cites a newer epoch while one is pinned. Thread-safe and wait-free.
class EpochFence {
 public:
  explicit EpochFence(size_t core_count) : pins_(core_count) {}

  // Returns the epoch that `core` may cite until UnpinEpoch, or kNoEpoch.
  Epoch PinEpoch(CoreIndex core) {
    const Epoch epoch = open_epoch_;
    if (epoch == kNoEpoch) return kNoEpoch;
    pins_[core].epoch = epoch;
    // Either this load sees that OpenEpoch has closed `epoch`, or that call sees the pin.
    return open_epoch_ == epoch ? epoch : kNoEpoch;
  }
  void UnpinEpoch(CoreIndex core) { pins_[core].epoch = kNoEpoch; }

  // For the control. Closes any older epoch, and returns false while that is still pinned.
  bool OpenEpoch(Epoch epoch) {
    if (open_epoch_ == epoch) return true;
    open_epoch_ = kNoEpoch;
    if (std::ranges::any_of(pins_, [](const Pin& pin) { return pin.epoch != kNoEpoch; }))
      return false;
    open_epoch_ = epoch;
    return true;
  }

 private:
  struct alignas(64) Pin {
    std::atomic<Epoch> epoch = kNoEpoch;
  };

  std::atomic<Epoch> open_epoch_ = kNoEpoch;
  std::vector<Pin> pins_;
};

}  // namespace localemix
