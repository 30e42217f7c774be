#include "routing/distant_standbys.h"

#include "lease/lease_timing.h"
#include "routing/subscriber_table.h"

namespace localemix {

void DistantStandbys::UpdateStandby(PlayerIndex index, const VerifiedPose& pose,
                                    NodeId lease_holder) {
  Standby& standby = standbys_[index];
  standby = {pose, lease_holder, standby.subscription_end};
  if (standby.subscription_end) {
    interests_.UpdateListener(index, pose);
  } else {
    interests_.RemoveListener(index);
  }
}

void DistantStandbys::RecordFailure(NodeId mixer) {
  if (!standbys_.empty()) failed_mixers_.push_back(mixer);
}

void DistantStandbys::Poll(TimePoint now) {
  if (now < next_end_ && (failed_mixers_.empty() || now < limiter_.GetAdmissionTime()))
    return failed_mixers_.clear();
  next_end_ = kDistantFuture;
  for (auto& [index, standby] : standbys_) {
    if (standby.subscription_end && now >= *standby.subscription_end) {
      standby.subscription_end.reset();
      interests_.RemoveListener(index);
    } else if (!standby.subscription_end &&
               std::ranges::count(failed_mixers_, standby.lease_holder) > 0 &&
               limiter_.AdmitEvent(now)) {
      standby.subscription_end = now + kMaxLeaseDuration + kMaxSubscriptionDelay;
      interests_.UpdateListener(index, standby.pose);
    }
    next_end_ = std::min(next_end_, standby.subscription_end.value_or(kDistantFuture));
  }
  failed_mixers_.clear();
}

}  // namespace localemix
