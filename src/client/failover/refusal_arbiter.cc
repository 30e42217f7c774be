#include "client/failover/refusal_arbiter.h"

#include <algorithm>

namespace localemix {

void RefusalArbiter::RecordValidTicket(Epoch epoch) {
  valid_epoch_ = std::max(valid_epoch_, epoch);
  expiry_deadline_ = kDistantFuture;
  refusing_mixers_.clear();
  if (sanction_ && sanction_->epoch < epoch) sanction_.reset();
}

void RefusalArbiter::RecordRefusal(DisconnectReason reason, Epoch epoch, TimePoint deadline) {
  if (reason == DisconnectReason::kTokenExpired) {
    expiry_deadline_ = std::min(expiry_deadline_, deadline);
  } else if (reason == DisconnectReason::kInvalidUpdate) {
    state_deadline_ = std::min(state_deadline_, deadline);
  } else if (epoch >= (sanction_ ? sanction_->epoch : valid_epoch_)) {
    sanction_ = {reason, epoch, sanction_ ? std::min(sanction_->deadline, deadline) : deadline};
  }
}

void RefusalArbiter::RecordRefusingMixer(TimePoint now, const Address& mixer,
                                         std::span<const Address> known_mixers) {
  if (std::ranges::find(known_mixers, mixer) != known_mixers.end()) refusing_mixers_.insert(mixer);
  if (refusing_mixers_.size() < known_mixers.size()) return;
  if (sanction_) sanction_->deadline = now;
  if (expiry_deadline_ != kDistantFuture) expiry_deadline_ = now;
}

TimePoint RefusalArbiter::GetDeadline() const {
  return std::min(
      {sanction_ ? sanction_->deadline : kDistantFuture, expiry_deadline_, state_deadline_});
}

DisconnectReason RefusalArbiter::GetFinalReason(TimePoint now) const {
  if (now < GetDeadline()) return DisconnectReason::kNone;
  if (sanction_) return sanction_->reason;
  return now >= expiry_deadline_ ? DisconnectReason::kTokenExpired
                                 : DisconnectReason::kInvalidUpdate;
}

}  // namespace localemix
