#pragma once

#include "mixer/core/request_queue.h"
#include "overload/hello_budget.h"

namespace localemix {

// Answers the probes that reach one core, from its view and without the control. It keeps no state
// for a client. A probe whose answer needs the control's state goes there instead.
class ProbeResponder {
 public:
  ProbeResponder(const MixerClock& clock, const MixerView& view, RequestQueue& requests,
                 DatagramSink& sink, MixerCounters& counters, uint64_t seed)
      : clock_(clock),
        view_(view),
        requests_(requests),
        sink_(sink),
        counters_(counters),
        random_(seed) {}

  // Copies `datagram` for AnswerProbes. Returns false if it is no such probe.
  [[nodiscard]] bool QueueProbe(const ReceivedDatagram& datagram);
  // Call at the start of each poll, so that the replies state how long their probes have waited.
  void AnswerProbes();

 private:
  // Returns false if the control must answer.
  bool AnswerProbe(const ReceivedDatagram& datagram);
  bool NeedsControl(const OpenedHello& opened) const;

  const MixerClock& clock_;
  const MixerView& view_;
  RequestQueue& requests_;
  DatagramSink& sink_;
  MixerCounters& counters_;
  Random random_;
  // A probe takes about 10 us, so each budget is at most a tenth of the core.
  HelloBudget budget_{100us};
  PayloadList<ControlDatagram> probes_;
};

}  // namespace localemix
