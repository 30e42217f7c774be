#include "lease/lease_grantor.h"

#include <algorithm>

namespace localemix {

TimePoint LeaseGrantor::GetEarliestGrantTime(AttachmentId attachment) const {
  TimePoint earliest = first_grant_time_;
  for (const IssuedToken& issued : tokens_) {
    if (issued.attachment != attachment) earliest = std::max(earliest, issued.expiry);
  }
  return earliest;
}

uint32_t LeaseGrantor::IssueUnconditionalToken(TimePoint now, AttachmentId attachment) {
  LOCALEMIX_CHECK(now >= GetEarliestGrantTime(attachment));
  // Until the new token arrives, `attachment` may go on emitting under one of its older tokens.
  TimePoint expiry = kDistantPast;
  for (const IssuedToken& issued : tokens_) expiry = std::max(expiry, issued.expiry);
  tokens_ = {{{.fencing_token = ++last_token_, .not_after = kDistantPast}, attachment, expiry}};
  return last_token_;
}

uint32_t LeaseGrantor::IssueConditionalToken(AttachmentId attachment) {
  tokens_.push_back(
      {{.fencing_token = ++last_token_, .not_after = kDistantPast, .is_conditional = true},
       attachment});
  return last_token_;
}

void LeaseGrantor::SetNearestRoundTrip(Duration round_trip) {
  // A lease must outlast the round trip. Rule 5 covers the first limit if the uplink takes at most
  // half of kMaxLeaseDuration, and the second if the uplink is not the slower direction.
  const Duration limit = std::min(kMaxLeaseDuration / 2 + round_trip * 99 / 100,
                                  kMaxLeaseDuration + round_trip * 49 / 100);
  max_duration_ = std::max(kMaxLeaseDuration, limit);
}

std::optional<Grant> LeaseGrantor::RenewToken(TimePoint now, uint32_t token,
                                              const ReceivedStamp& stamp, Duration duration) {
  const Duration stamp_age = now - stamp.arrival;
  duration = std::min(duration, max_duration_ + 2 * stamp_age - AddMaxDrift(stamp_age));
  for (IssuedToken& issued : tokens_) {
    if (issued.grant.fencing_token != token) continue;
    // Any of the grants sent so far may be the one that arrived (rule 7).
    issued.grant.not_after = std::max(issued.grant.not_after, stamp.stamp + duration);
    issued.expiry = std::max(issued.expiry, stamp.arrival + AddMaxDrift(duration));
    return issued.grant;
  }
  return std::nullopt;
}

void LeaseGrantor::MarkReleased(uint32_t token) {
  // A lower token is released too, or is a conditional one that no release can name any more.
  std::erase_if(tokens_, [&](const auto& issued) { return issued.grant.fencing_token <= token; });
}

}  // namespace localemix
