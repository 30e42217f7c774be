#pragma once

#include "mixer/core/attachment_admission.h"
#include "mixer/core/channel_service.h"
#include "mixer/core/outage_reporter.h"
#include "mixer/core/voice_publisher.h"

namespace localemix {

// The parts of a core on which its clients' packets act.
struct UplinkDependencies {
  const MixerClock& clock;
  const MixerView& view;
  AttachmentTable& attachments;
  RequestQueue& requests;
  MixEngine& engine;
  FrameReceiver& frames;
  LeaseManager& leases;
  AttachmentAdmission& admission;
  PoseConfirmer& confirmer;
  VoicePublisher& publisher;
  const OutageReporter& outages;
  ChannelService& channels;
  DatagramSink& sink;
  MixerCounters& counters;
};

}  // namespace localemix
