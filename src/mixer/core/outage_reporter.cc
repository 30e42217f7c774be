#include "mixer/core/outage_reporter.h"

#include <algorithm>

#include "mixing/speaker_table.h"

namespace localemix {

void OutageReporter::ReportOutage(Attachment& speaker, const OutageReport& report) const {
  const TimePoint now = clock_.now;
  TimeInterval captures = speaker.link.GetClock().ToLocalInterval(report.captures);
  captures = {std::max(captures.start, now - kMaxFrameAge), std::min(captures.end, now)};
  if (captures.start > captures.end || !speaker.CanSpeak() ||
      !speaker.uplink.outage_limiter.AdmitEvent(now))
    return;
  const VerifiedPose& pose = speaker.GetPose();
  requests_.AddRequest(Outage{speaker.identity.player_id, pose.instance, pose.pose.position,
                              pose.max_speed, captures});
}

void OutageReporter::RevokeCertificates(const Outage& outage) const {
  const float range = view_.GetHearingRange();
  const float seconds = ToSeconds(clock_.now - outage.captures.start);
  attachments_.ForEachAttachment([&](Attachment& listener) {
    const VerifiedPose& pose = listener.GetPose();
    const float radius = std::min(range + (outage.max_speed + pose.max_speed) * seconds,
                                  Outage::kMaxRangeFactor * range);
    if (listener.role == AttachmentRole::kListener &&
        listener.identity.player_id != outage.speaker_id && pose.instance == outage.instance &&
        GetLength(pose.pose.position - outage.position) <= radius)
      listener.link.QueueMessage(Revocation{outage.captures});
  });
}

}  // namespace localemix
