#pragma once

#include <optional>

#include "client/client_observer.h"
#include "protocol/media.h"

namespace localemix {

// Turns the refusals in played mixes into kRefusedForLoad notices, one for every few mixes.
class RefusalReporter {
 public:
  explicit RefusalReporter(ClientObserver& observer) : observer_(observer) {}

  // `mix_start` is on the local clock.
  void ObserveMix(TimePoint now, TimePoint mix_start, const Mix& mix);
  // Reports the pending notice if it is due. kDistantFuture reports it in any case.
  void ReportDueNotice(TimePoint now);

 private:
  ClientObserver& observer_;
  std::optional<Notice> pending_;
  float max_radius_ = 0;  // Of the mixes in `pending_`.
  TimePoint due_time_{};
};

}  // namespace localemix
