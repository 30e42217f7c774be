#pragma once

#include "checker/evidence.h"
#include "checker/interval.h"

namespace localemix {

// A fault, from when it fired until its recovery, or until kUnboundedTime.
struct FaultSpan {
  FiredFault fault;
  Interval times;

  bool StopsNode() const {
    return !IsNetworkFault(fault.action) && fault.action != FaultAction::kThrottle;
  }
  bool AddsDelay() const {
    return fault.action == FaultAction::kDelay || fault.action == FaultAction::kReorder;
  }
  bool CutsServerLinks() const {
    return IsNetworkFault(fault.action) && !AddsDelay() &&
           fault.action != FaultAction::kLimitPackets;
  }
  // Whether the target's listeners have no choice but to fail over.
  bool ForcesFailover() const {
    return StopsNode() || (CutsServerLinks() && fault.action != FaultAction::kLose);
  }
  // A drain is planned: it changes which sites are live, but excuses nothing.
  bool IsUnplanned() const { return fault.action != FaultAction::kDrain; }
  bool IsInForce(Duration time) const { return times.start <= time && time < times.end; }
};

// Pairs each of the time-ordered `faults` with the action that ends it.
std::vector<FaultSpan> BuildFaultSpans(std::span<const FiredFault> faults);

}  // namespace localemix
