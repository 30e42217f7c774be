#pragma once

#include "mixer/core/request_queue.h"

namespace localemix {

// Tells the control's OutageDispatcher where the players are, and passes on their clients' reports
// of lost speech once it has checked them.
class OutageReporter {
 public:
  OutageReporter(const MixerClock& clock, const MixerView& view, RequestQueue& requests)
      : clock_(clock), view_(view), requests_(requests) {}

  // Call after each pose and each change of role.
  void ReportLocation(Attachment& attachment) const;
  void ReportOutage(Attachment& speaker, const OutageReport& report) const;
  void ReportDiscardedSpeech(Attachment& speaker, const DiscardReport& report) const;
  void ReportPreviousHolder(Attachment& attachment, const PreviousHolderReport& report) const;

 private:
  // Converts `captures` from the client's clock. Absent if they are invalid or over the rate limit.
  std::optional<TimeInterval> AdmitCaptures(Attachment& speaker, TimeInterval captures) const;
  void PublishOutage(const PlayerState& state, const SharedBlockList& blocked,
                     OutageCondition condition, std::vector<PathSegment> path) const;

  const MixerClock& clock_;
  const MixerView& view_;
  RequestQueue& requests_;
};

}  // namespace localemix
