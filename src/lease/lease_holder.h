#pragma once

#include <functional>

#include "protocol/attachment_packets.h"

namespace localemix {

// The mixer's side of the lease on one attachment. Rule numbers refer to docs/leases.md.
class LeaseHolder {
 public:
  // Returns a stamp of the clock that its argument names, if this mixer has received one.
  using StampFinder = std::function<std::optional<ReceivedStamp>(const LeaseExpiry&)>;

  // Adopts a higher token or extends the current one. Ignores a released token (rule 1).
  void ApplyGrant(const Grant& grant);
  // Activates `successor_token`, whose conditional grant may arrive earlier or later. The caller
  // checks that the release names this attachment (rule 2).
  void ApplyRelease(uint32_t successor_token);
  // Stops waiting for the predecessors that have expired by `now` (rule 13). Returns when the next
  // one that has a stamp expires, or kDistantFuture.
  TimePoint ExpirePredecessors(TimePoint now, const StampFinder& find_stamp);
  // Gives up the current token for good. Requires IsActive() (rules 2 and 3).
  void ReleaseToken();

  // Whether the token is unreleased, and waits for no release or expiry. It may have expired.
  bool IsActive() const {
    return token_ > released_token_ && predecessors_.empty() &&
           (!is_conditional_ || token_ == activated_token_);
  }
  // The result is valid only at `now`: send with GetExpiry() as the deadline.
  [[nodiscard]] bool CanEmit(TimePoint now) const { return IsActive() && now < not_after_; }

  uint32_t GetToken() const { return token_; }
  TimePoint GetExpiry() const { return not_after_; }

 private:
  uint32_t token_ = 0;
  uint32_t released_token_ = 0;
  uint32_t activated_token_ = 0;
  bool is_conditional_ = false;
  TimePoint not_after_ = kDistantPast;
  LeaseExpiries predecessors_;  // Not yet known to have passed.
};

}  // namespace localemix
