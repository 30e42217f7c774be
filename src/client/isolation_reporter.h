#pragma once

#include "client/client_observer.h"
#include "client/site_prober.h"
#include "protocol/attachment_packets.h"

namespace localemix {

// Reports the mix as incomplete while the lease holder is cut off from mixers that run. The holder
// cannot tell that from the crash of those mixers, but its client can probe them.
class IsolationReporter {
 public:
  IsolationReporter(SiteProber& prober, ClientObserver& observer)
      : prober_(prober), observer_(observer) {}

  // Call for each emission of the lease holder.
  void ObserveReadiness(TimePoint now, Readiness readiness);

 private:
  SiteProber& prober_;
  ClientObserver& observer_;
  TimePoint isolation_time_ = kDistantFuture;
  TimePoint reported_until_ = kDistantPast;
};

}  // namespace localemix
