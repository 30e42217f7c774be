#include "client/link/transport_selector.h"

#include <algorithm>

#include "client/client_timing.h"

namespace localemix {

Transport TransportSelector::GetTransport(TimePoint now) const {
  return now >= unanswered_time_ + kClientTiming.retry_interval ? Transport::kBoth : selected_;
}

void TransportSelector::RecordSend(TimePoint now) {
  unanswered_time_ = std::min(unanswered_time_, now);
}

void TransportSelector::RecordUdpAnswer(TimePoint now) {
  if (GetTransport(now) == Transport::kTls && now < earliest_return_time_) return;
  if (selected_ == Transport::kTls) return_time_ = now;
  selected_ = Transport::kUdp;
  has_answer_ = true;
  unanswered_time_ = kDistantFuture;
}

void TransportSelector::RecordTlsAnswer(TimePoint now) {
  if (GetTransport(now) == Transport::kUdp) return;
  if (selected_ == Transport::kUdp) {
    if (now >= return_time_ + kClientTiming.max_fallback_duration) min_fallback_duration_ = 0us;
    earliest_return_time_ = now + min_fallback_duration_;
    min_fallback_duration_ = std::clamp(4 * min_fallback_duration_, kClientTiming.probe_interval,
                                        kClientTiming.max_fallback_duration);
  }
  selected_ = Transport::kTls;
  has_answer_ = true;
  unanswered_time_ = kDistantFuture;
}

}  // namespace localemix
