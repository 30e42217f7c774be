#pragma once

#include "checker/run_facts.h"

namespace localemix {

// A move of a lease to another mixer within one login, with no fault on the old holder to force it.
// The wire does not tell a spurious failover from a planned move, so both count.
struct ObservedHandover {
  Interval capture_times;  // Of the frames that it can affect.
  bool is_inside_site = false;
};

// Returns the listener's handovers from time 0 on.
std::vector<ObservedHandover> FindHandovers(const RunFacts& facts, const PlayerFacts& listener);

// Whether a fault on `mixer_id` is in force at `time`, or was in the 2 s before.
bool IsMixerFaulty(const RunFacts& facts, NodeId mixer_id, Duration time);

// Whether the player's emissions change their token, or resume, within 500 ms of `time`.
bool IsNearLeaseChange(const PlayerFacts& player, Duration time);

}  // namespace localemix
