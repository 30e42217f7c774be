#include "lease/lease_holder.h"

#include <algorithm>

namespace localemix {

void LeaseHolder::ApplyGrant(const Grant& grant) {
  if (grant.fencing_token <= released_token_ || grant.fencing_token < token_) return;
  if (grant.fencing_token > token_) {
    token_ = grant.fencing_token;
    is_conditional_ = grant.is_conditional;
    not_after_ = kDistantPast;
  }
  not_after_ = std::max(not_after_, grant.not_after);
}

void LeaseHolder::ApplyRelease(uint32_t successor_token) {
  activated_token_ = std::max(activated_token_, successor_token);
}

void LeaseHolder::ReleaseToken() {
  LOCALEMIX_CHECK(IsActive());
  released_token_ = token_;
}

}  // namespace localemix
