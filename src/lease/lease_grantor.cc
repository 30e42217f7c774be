#include "lease/lease_grantor.h"

#include <algorithm>
#include <array>

namespace localemix {

TimePoint LeaseGrantor::ComputeGrantTime(const Grantee& grantee, size_t count) const {
  std::array<TimePoint, kMaxPredecessors + 1> latest;  // In descending order.
  latest.fill(first_grant_time_);
  for (const IssuedToken& issued : tokens_) {
    if (issued.grantee == grantee) continue;
    TimePoint expiry = issued.expiry;
    for (TimePoint& entry : latest) {
      if (expiry > entry) std::swap(expiry, entry);
    }
  }
  return latest[count];
}

TimePoint LeaseGrantor::GetEarliestGrantTime(const Grantee& grantee) const {
  return ComputeGrantTime(grantee, 0);
}

TimePoint LeaseGrantor::GetEarliestDeferredGrantTime(const Grantee& grantee) const {
  return ComputeGrantTime(grantee, kMaxPredecessors);
}

uint32_t LeaseGrantor::IssueUnconditionalToken(TimePoint now, const Grantee& grantee) {
  LOCALEMIX_CHECK(now >= GetEarliestDeferredGrantTime(grantee));
  std::erase_if(tokens_, [&](const IssuedToken& issued) { return issued.expiry <= now; });
  tokens_.push_back({{.fencing_token = ++last_token_, .not_after = kDistantPast}, grantee});
  unconditional_token_ = last_token_;
  return last_token_;
}

uint32_t LeaseGrantor::IssueConditionalToken(const Grantee& grantee) {
  tokens_.push_back(
      {{.fencing_token = ++last_token_, .not_after = kDistantPast, .is_conditional = true},
       grantee});
  return last_token_;
}

void LeaseGrantor::SetNearestRoundTrip(Duration round_trip) {
  // A lease must outlast the round trip.
  max_duration_ =
      std::clamp(round_trip + kMaxLeaseDuration / 2, kMaxLeaseDuration, kMaxExtendedLeaseDuration);
}

std::optional<Grant> LeaseGrantor::RenewToken(TimePoint now, uint32_t token,
                                              const ReceivedStamp& stamp, Duration duration) {
  if (token < unconditional_token_) return std::nullopt;
  const Duration stamp_age = now - stamp.arrival;
  duration = std::min(duration, max_duration_ + 2 * stamp_age - AddMaxDrift(stamp_age));
  for (IssuedToken& issued : tokens_) {
    if (issued.grant.fencing_token != token) continue;
    // Any of the grants sent so far may be the one that arrived (rule 7).
    issued.grant.not_after = std::max(issued.grant.not_after, stamp.stamp + duration);
    issued.expiry = std::max(issued.expiry, stamp.arrival + AddMaxDrift(duration));
    Grant grant = issued.grant;
    for (const IssuedToken& older : tokens_) {
      if (grant.is_conditional || &older == &issued) break;
      if (older.grantee == issued.grantee || now >= older.expiry) continue;
      grant.predecessors.push_back(
          {older.grantee.mixer_id, older.grantee.clock_id, older.grant.not_after});
    }
    return grant;
  }
  return std::nullopt;
}

void LeaseGrantor::MarkReleased(uint32_t token) {
  // A lower token is released too, or is a conditional one that no release can name any more.
  std::erase_if(tokens_, [&](const auto& issued) { return issued.grant.fencing_token <= token; });
}

}  // namespace localemix
