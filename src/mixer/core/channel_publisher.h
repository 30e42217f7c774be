#pragma once

#include "mixer/core/request_queue.h"

namespace localemix {

// Checks the channel frames and runs of one core's speakers, and passes them to the control.
class ChannelPublisher {
 public:
  ChannelPublisher(const MixerClock& clock, const MixerView& view, RequestQueue& requests,
                   MixerCounters& counters)
      : clock_(clock), view_(view), requests_(requests), counters_(counters) {}

  // `voice` has an address.
  void PublishVoice(TimePoint arrival, Attachment& attachment, TimePoint send_time,
                    const UplinkVoice& voice);
  void PublishRun(Attachment& attachment, const SpokenRun& run);
  // Publishes a run of unknown frames while this mixer cannot know whether the player speaks.
  // `attachment.channels` is not null.
  void CheckUplink(Attachment& attachment);

 private:
  void PublishFrame(Attachment& attachment, PublishedVoice& published, ByteView payload,
                    bool is_proximity);

  const MixerClock& clock_;
  const MixerView& view_;
  RequestQueue& requests_;
  MixerCounters& counters_;
};

}  // namespace localemix
