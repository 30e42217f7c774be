#pragma once

#include <optional>

#include "mixer/mixer_view.h"
#include "mixer/reservation_ledger.h"
#include "overload/hello_budget.h"

namespace localemix {

// Decides which Hellos a mixer refuses for load, and when their clients return. A mixer that is
// neither full nor saturated refuses none. Each decision takes constant time.
class AdmissionLimiter {
 public:
  // Of the configured capacity. Joins may exceed it by half, and failovers may double it.
  static constexpr size_t kMaxAttachmentsPerCapacity = 8;

  AdmissionLimiter(const MixerClock& clock, const MixerView& view, const ReservationLedger& ledger)
      : clock_(clock), view_(view), ledger_(ledger) {}

  // Whether to open a Hello at all.
  [[nodiscard]] bool AdmitHello(TimePoint arrival, HelloKind kind) {
    return budget_.AdmitHello(clock_.ReadSendTime(), arrival, kind);
  }

  // Returns nullopt if the mixer admits `hello`, and otherwise its HelloReply::retry_after.
  // `attachment_count` is the mixer's present one.
  [[nodiscard]] std::optional<Duration> CheckLoad(const Hello& hello, size_t attachment_count);

 private:
  bool AcquireAttachmentToken();

  const MixerClock& clock_;
  const MixerView& view_;
  const ReservationLedger& ledger_;
  // An attachment takes about 25 us, so each budget is at most a tenth of the control's time.
  HelloBudget budget_{250us};
  TimePoint refill_time_ = kDistantPast;  // When a full burst of attachments is available again.
};

}  // namespace localemix
