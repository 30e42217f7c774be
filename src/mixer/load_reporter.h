#pragma once

#include "map/reports.h"
#include "mixer/mixer_context.h"

namespace localemix {

// Tells the leading controller about this mixer and its listeners, and takes its standby hints.
class LoadReporter {
 public:
  explicit LoadReporter(MixerContext& context);

  // Queues a report about the listener, if one is due.
  void ReportListener(Attachment& attachment);
  // Sends the mixer's own report and the queued ones.
  void SendReports();

 private:
  void FlushListeners();
  void SendReport(const Report& report);

  MixerContext& context_;
  Report batch_ = ListenerReports{};
  size_t batch_size_ = 0;  // Encoded bytes.
};

}  // namespace localemix
