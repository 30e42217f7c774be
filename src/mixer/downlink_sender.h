#pragma once

#include <deque>
#include <vector>

#include "base/job_batcher.h"
#include "mixer/mixer_context.h"

namespace localemix {

// Stamps a mixer's downlink packets, and leaves encoding, encryption and sending to background
// jobs. Workers may call it at once for different attachments.
class DownlinkSender {
 public:
  // When a packet must follow one sent at `last_send_time`. It is on the grid of slots, where the
  // mixer wakes anyway.
  static TimePoint GetKeepaliveTime(const ClientLink& link, TimePoint last_send_time);

  explicit DownlinkSender(const MixerContext& context);

  // When a keepalive, a reply or a control message is next due.
  static TimePoint GetSendTime(const Attachment& attachment);
  void QueueDuePackets(size_t worker_index, Attachment& attachment);
  void QueueMix(size_t worker_index, Attachment& attachment, const RenderedMix& mix);
  // See MixOutput::ConfirmLastMix.
  bool ConfirmLastMix(size_t worker_index, Attachment& attachment);
  // Call before another worker, or the state machine, uses the attachments of the queued packets.
  void PostPackets(size_t worker_index);

  uint64_t GetSentPacketCount() const;

 private:
  struct alignas(64) WorkerQueue {
    WorkerQueue(const MixerContext& context, size_t worker_index);

    JobBatcher<PendingDownlink> batcher;
    std::vector<EmissionState*> emitters;  // Of the queued packets.
    size_t mix_count = 0;                  // Among the queued packets.
    uint64_t sent_packets = 0;
  };

  PendingDownlink& QueuePacket(size_t worker_index, Attachment& attachment,
                               const ControlSegment& control);
  Emission& AddEmission(size_t worker_index, Attachment& attachment, PendingDownlink& packet,
                        std::optional<TimeInterval> captures);

  const MixerContext& context_;
  std::deque<WorkerQueue> queues_;
};

}  // namespace localemix
