#pragma once

#include "mixer/mixer_context.h"

namespace localemix {

// No watermark accounts for a speaker who has no mixer, so its listeners' time can be certified
// although frames are missing. Once the speaker is back, this revokes those certificates.
class OutageReporter {
 public:
  explicit OutageReporter(MixerContext& context);

  void ReportOutage(Attachment& speaker, const OutageReport& report) const;

 private:
  // The message of PeerChannel::kOutage.
  struct Outage {
    PlayerId speaker_id{};
    InstanceId instance{};
    Vector3 position;  // After the outage.
    float max_speed = 0;
    TimeInterval captures;  // On the sender's clock.
    LOCALEMIX_FIELDS(speaker_id, instance, position, max_speed, captures)
  };

  void RevokeCertificates(const Outage& outage) const;

  MixerContext& context_;
};

}  // namespace localemix
