#pragma once

#include "mixer/core/uplink_dependencies.h"

namespace localemix {

// Passes an attachment's verified pose and signed state on to the engine and the control.
class PosePropagator {
 public:
  explicit PosePropagator(const UplinkDependencies& dependencies)
      : clock_(dependencies.clock),
        view_(dependencies.view),
        requests_(dependencies.requests),
        engine_(dependencies.engine),
        frames_(dependencies.frames),
        outages_(dependencies.outages) {}

  // Updates the listener's pose and the subscription.
  void PropagatePose(Attachment& attachment);
  // Sends the attachment's StateRecord to the control.
  void ReportState(Attachment& attachment);

 private:
  const MixerClock& clock_;
  const MixerView& view_;
  RequestQueue& requests_;
  MixEngine& engine_;
  FrameReceiver& frames_;
  const OutageReporter& outages_;
};

}  // namespace localemix
