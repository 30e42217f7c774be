#include "checker/fault_timeline.h"

namespace localemix {
namespace {

bool HasSameTarget(const FiredFault& a, const FiredFault& b) {
  return a.node_id == b.node_id && (a.node_id != kNoNode || std::minmax(a.city, a.other_city) ==
                                                                std::minmax(b.city, b.other_city));
}

// Returns nullopt for a recovery, and for an action that neither delays nor loses a packet.
std::optional<FaultAction> FindRecovery(FaultAction action) {
  switch (action) {
    case FaultAction::kKill:
    case FaultAction::kWipe:
    case FaultAction::kDrain:
      return FaultAction::kRestart;
    case FaultAction::kPause:
    case FaultAction::kThrottle:
      return FaultAction::kResume;
    case FaultAction::kDuplicate:
      return std::nullopt;
    default:
      return IsNetworkFault(action) ? std::optional(FaultAction::kHeal) : std::nullopt;
  }
}

bool EndsFault(FaultAction action, FaultAction earlier) {
  const bool replaces_fault =
      (IsNetworkFault(action) || action == FaultAction::kThrottle) && action == earlier;
  const bool kills_paused_node = FindRecovery(earlier) == FaultAction::kResume &&
                                 FindRecovery(action) == FaultAction::kRestart;
  return FindRecovery(earlier) == action || replaces_fault || kills_paused_node;
}

}  // namespace

std::vector<FaultSpan> BuildFaultSpans(std::span<const FiredFault> faults) {
  std::vector<FaultSpan> spans;
  for (const FiredFault& fault : faults) {
    for (FaultSpan& span : spans) {
      if (span.times.end == kUnboundedTime && HasSameTarget(span.fault, fault) &&
          EndsFault(fault.action, span.fault.action)) {
        span.times.end = fault.time;
      }
    }
    if (FindRecovery(fault.action)) spans.push_back({fault, {fault.time, kUnboundedTime}});
  }
  return spans;
}

}  // namespace localemix
