#pragma once

#include <vector>

#include "lease/lease_timing.h"
#include "protocol/attachment_packets.h"

namespace localemix {

// The recipient of a token, and the clock of its stamps.
struct Grantee {
  AttachmentId attachment{};
  NodeId mixer_id{};
  ClockId clock_id{};
  bool operator==(const Grantee&) const = default;
};

// The client's side of the lease protocol: its safety, with no policy. Two attachments never
// have the right to emit at once. Rule numbers refer to docs/leases.md.
class LeaseGrantor {
 public:
  // An earlier start of the client may have leases outstanding (rule 5).
  explicit LeaseGrantor(TimePoint start)
      : first_grant_time_(start + AddMaxDrift(kMaxLeaseDuration)) {}

  TimePoint GetFirstGrantTime() const { return first_grant_time_; }
  // When every unreleased grant to another attachment has expired (rule 6).
  TimePoint GetEarliestGrantTime(const Grantee& grantee) const;
  // When at most kMaxPredecessors of those tokens remain. The new token's grants are then deferred:
  // they list the expiries that the mixer must wait for (rule 13).
  TimePoint GetEarliestDeferredGrantTime(const Grantee& grantee) const;

  // Requires `now` >= GetEarliestDeferredGrantTime(grantee). Ends renewal of lower tokens (rule 4).
  uint32_t IssueUnconditionalToken(TimePoint now, const Grantee& grantee);
  // The caller asks only the current holder to release to it, never that of a superseded token.
  uint32_t IssueConditionalToken(const Grantee& grantee);

  // `round_trip` is the lowest that the client has measured to any mixer (rule 12).
  void SetNearestRoundTrip(Duration round_trip);
  Duration GetMaxDuration() const { return max_duration_; }

  // Returns the grant that extends `token` to `duration` after `stamp`, but at most to
  // GetMaxDuration() after `now`. Returns nullopt if `token` is released or superseded.
  std::optional<Grant> RenewToken(TimePoint now, uint32_t token, const ReceivedStamp& stamp,
                                  Duration duration);

  // Call on a release of `token`, or on a packet that was sent under its successor.
  void MarkReleased(uint32_t token);

 private:
  struct IssuedToken {
    Grant grant;
    Grantee grantee;
    TimePoint expiry = kDistantPast;  // On the client's clock.
  };

  // When at most `count` tokens of other attachments are unexpired, and rule 5 allows a grant.
  TimePoint ComputeGrantTime(const Grantee& grantee, size_t count) const;

  TimePoint first_grant_time_;
  Duration max_duration_ = kMaxLeaseDuration;
  uint32_t last_token_ = 0;
  uint32_t unconditional_token_ = 0;  // The latest. It supersedes all lower tokens.
  std::vector<IssuedToken> tokens_;   // Unreleased, and renewable or not yet expired.
};

}  // namespace localemix
