#pragma once

#include "mixer/core/pose_propagator.h"

namespace localemix {

// On the mixer's clock. The clock of `link` is synchronized.
TimePoint EstimateSendTime(TimePoint arrival, const ClientLink& link, const Uplink& uplink);

// Positions the player of an attachment, by its signed states and by the poses of its client.
class PoseReceiver {
 public:
  PoseReceiver(const UplinkDependencies& dependencies, PosePropagator& propagator)
      : clock_(dependencies.clock),
        view_(dependencies.view),
        leases_(dependencies.leases),
        admission_(dependencies.admission),
        publisher_(dependencies.publisher),
        channels_(dependencies.channels),
        counters_(dependencies.counters),
        propagator_(propagator) {}

  // Returns false for an obsolete pose. Otherwise the caller calls PosePropagator::PropagatePose.
  bool ReceivePose(TimePoint arrival, Attachment& attachment, const Uplink& uplink);
  // Publishes `uplink.voice` at the position where it was spoken, if that is known.
  void PublishVoice(TimePoint arrival, Attachment& attachment, const Uplink& uplink);
  void ApplySignedState(Attachment& attachment, const SignedState& message);
  // Corrects the state and the position of `attachment`, if `record` binds it. Returns true if the
  // role has changed.
  bool ApplyStateRecord(Attachment& attachment, const StateRecord& record);

 private:
  // Applies the parts of `state` that are newer, and then `record`'s bound unless it is null.
  StateChange ApplyState(Attachment& attachment, const PlayerState& state,
                         const StateRecord* record);
  void PublishDeparture(Attachment& attachment);
  void UpdatePose(Attachment& attachment, TimePoint time, const Uplink& uplink);
  // Call after PublishDeparture and the change of position.
  void FinishTeleport(Attachment& attachment);

  const MixerClock& clock_;
  const MixerView& view_;
  LeaseManager& leases_;
  AttachmentAdmission& admission_;
  VoicePublisher& publisher_;
  ChannelService& channels_;
  MixerCounters& counters_;
  PosePropagator& propagator_;
};

}  // namespace localemix
