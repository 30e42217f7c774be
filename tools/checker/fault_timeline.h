#pragma once

#include "checker/evidence.h"
#include "checker/interval.h"

namespace localemix {

// A fault, from when it fired until its recovery, or until kUnboundedTime.
struct FaultSpan {
  FiredFault fault;
  Interval times;

  bool StopsNode() const { return !IsNetworkFault(fault.action); }
  bool AddsDelay() const {
    return fault.action == FaultAction::kDelay || fault.action == FaultAction::kReorder;
  }
  bool CutsServerLinks() const { return !StopsNode() && !AddsDelay(); }
  // A drain is planned: it changes which sites are live, but excuses nothing.
  bool IsUnplanned() const { return fault.action != FaultAction::kDrain; }
  bool IsInForce(Duration time) const { return times.start <= time && time < times.end; }
};

// Pairs each of the time-ordered `faults` with the action that ends it.
std::vector<FaultSpan> BuildFaultSpans(std::span<const FiredFault> faults);

}  // namespace localemix
