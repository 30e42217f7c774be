#include "mixer/outage_reporter.h"

#include <algorithm>
#include <set>

#include "mixing/speaker_table.h"

namespace localemix {
namespace {

// The players may have moved apart since the outage. Each is followed for one hearing range.
constexpr float kMaxRangeFactor = 3;

}  // namespace

OutageReporter::OutageReporter(MixerContext& context) : context_(context) {
  context.network.SetHandler(PeerChannel::kOutage, [this](TimePoint, NodeId, ByteView message) {
    Outage outage;
    if (!Deserialize(message, outage)) return;
    const PeerPacketInfo& packet = context_.network.GetCurrentPacket();
    outage.captures.start -= packet.clock_offset + packet.direct_delay;
    outage.captures.end -= packet.clock_offset - packet.direct_delay;
    RevokeCertificates(outage);
  });
}

void OutageReporter::ReportOutage(Attachment& speaker, const OutageReport& report) const {
  const TimePoint now = context_.now;
  TimeInterval captures = speaker.link.GetClock().ToLocalInterval(report.captures);
  captures = {std::max(captures.start, now - kMaxFrameAge), std::min(captures.end, now)};
  if (captures.start > captures.end || !speaker.CanSpeak() ||
      !speaker.outage_limiter.AdmitEvent(now))
    return;
  const VerifiedPose& pose = speaker.GetPose();
  const Outage outage{speaker.identity.player_id, pose.instance, pose.pose.position, pose.max_speed,
                      captures};
  RevokeCertificates(outage);

  const float radius = kMaxRangeFactor * context_.GetMap().GetWorldSettings().hearing_range;
  const std::span mixers =
      context_.router.FindSources(MakeCellBox(outage.instance, outage.position, radius));
  for (const NodeId mixer : std::set(mixers.begin(), mixers.end())) {
    if (mixer != context_.config.node_id)
      context_.network.SendReliableMessage(mixer, PeerChannel::kOutage, Serialize(outage));
  }
}

void OutageReporter::RevokeCertificates(const Outage& outage) const {
  const float range = context_.GetMap().GetWorldSettings().hearing_range;
  const float seconds = ToSeconds(context_.now - outage.captures.start);
  context_.attachments.ForEachAttachment([&](Attachment& listener) {
    const VerifiedPose& pose = listener.GetPose();
    const float radius =
        std::min(range + (outage.max_speed + pose.max_speed) * seconds, kMaxRangeFactor * range);
    if (listener.role == AttachmentRole::kListener &&
        listener.identity.player_id != outage.speaker_id && pose.instance == outage.instance &&
        GetLength(pose.pose.position - outage.position) <= radius)
      listener.link.QueueMessage(Revocation{outage.captures});
  });
}

}  // namespace localemix
