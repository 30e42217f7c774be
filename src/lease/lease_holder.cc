#include "lease/lease_holder.h"

#include <algorithm>

#include "lease/lease_timing.h"

namespace localemix {

void LeaseHolder::ApplyGrant(const Grant& grant) {
  if (grant.fencing_token <= released_token_ || grant.fencing_token < token_) return;
  if (grant.fencing_token > token_) {
    token_ = grant.fencing_token;
    is_conditional_ = grant.is_conditional;
    not_after_ = kDistantPast;
    predecessors_ = grant.predecessors;
  }
  not_after_ = std::max(not_after_, grant.not_after);
  if (predecessors_.empty()) return;
  LeaseExpiries pending;
  for (const LeaseExpiry& predecessor : predecessors_) {
    if (std::ranges::count(grant.predecessors, predecessor) > 0) pending.push_back(predecessor);
  }
  predecessors_ = pending;
}

void LeaseHolder::ApplyRelease(uint32_t successor_token) {
  activated_token_ = std::max(activated_token_, successor_token);
}

TimePoint LeaseHolder::ExpirePredecessors(TimePoint now, const StampFinder& find_stamp) {
  TimePoint next_expiry = kDistantFuture;
  for (const LeaseExpiry& predecessor : std::exchange(predecessors_, {})) {
    TimePoint expiry = kDistantFuture;
    if (const std::optional<ReceivedStamp> stamp = find_stamp(predecessor))
      expiry = stamp->arrival + AddMaxDrift(std::max(predecessor.not_after - stamp->stamp, 0us));
    if (now >= expiry) continue;
    predecessors_.push_back(predecessor);
    next_expiry = std::min(next_expiry, expiry);
  }
  return next_expiry;
}

void LeaseHolder::ReleaseToken() {
  LOCALEMIX_CHECK(IsActive());
  released_token_ = token_;
}

}  // namespace localemix
