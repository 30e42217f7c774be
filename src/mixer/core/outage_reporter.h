#pragma once

#include "mixer/core/attachment_table.h"
#include "mixer/core/request_queue.h"

namespace localemix {

// No watermark accounts for a speaker who has no mixer, so its listeners' time can be certified
// although frames are missing. Once the speaker is back, this revokes those certificates.
class OutageReporter {
 public:
  OutageReporter(const MixerClock& clock, const MixerView& view, AttachmentTable& attachments,
                 RequestQueue& requests)
      : clock_(clock), view_(view), attachments_(attachments), requests_(requests) {}

  // The control passes the outage to every core of the nearby mixers, which revokes.
  void ReportOutage(Attachment& speaker, const OutageReport& report) const;
  void RevokeCertificates(const Outage& outage) const;

 private:
  const MixerClock& clock_;
  const MixerView& view_;
  AttachmentTable& attachments_;
  RequestQueue& requests_;
};

}  // namespace localemix
