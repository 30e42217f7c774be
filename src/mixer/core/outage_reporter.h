#pragma once

#include "mixer/core/request_queue.h"

namespace localemix {

// Checks a client's report of the time in which it had no mixer, and passes it to the control's
// OutageDispatcher.
class OutageReporter {
 public:
  OutageReporter(const MixerClock& clock, const MixerView& view, RequestQueue& requests)
      : clock_(clock), view_(view), requests_(requests) {}

  void ReportOutage(Attachment& speaker, const OutageReport& report) const;

 private:
  const MixerClock& clock_;
  const MixerView& view_;
  RequestQueue& requests_;
};

}  // namespace localemix
