#pragma once

#include <vector>

#include "mixer/mixer_context.h"

namespace localemix {

// Builds a mixer's downlink packets. Workers may call it at once for different attachments.
class DownlinkSender {
 public:
  // When a packet must follow one sent at `last_send_time`. It is on the grid of slots, where the
  // mixer wakes anyway.
  static TimePoint GetKeepaliveTime(TimePoint last_send_time);

  explicit DownlinkSender(const MixerContext& context)
      : context_(context), counters_(context.sinks.size()) {}

  // When a keepalive, a reply or a control message is next due.
  static TimePoint GetSendTime(const Attachment& attachment);
  void SendDuePackets(size_t worker_index, Attachment& attachment);
  void SendMix(size_t worker_index, Attachment& attachment, const Mix& mix,
               std::span<const ManifestEntry> manifest);

  uint64_t GetSentPacketCount() const;

 private:
  struct alignas(64) WorkerCounter {
    uint64_t sent_packets = 0;
  };

  Emission& AddEmission(Attachment& attachment, Downlink& downlink) const;
  void SendDownlink(size_t worker_index, Attachment& attachment, Downlink& downlink,
                    std::span<const ManifestEntry> manifest);

  const MixerContext& context_;
  std::vector<WorkerCounter> counters_;
};

}  // namespace localemix
