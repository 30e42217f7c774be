#pragma once

#include <vector>

#include "mixer/core/read_progress.h"
#include "mixer/core/send_delay.h"
#include "mixer/core_exchange.h"

namespace localemix {

// Stamps the downlink packets of one core, and encodes, encrypts and sends them in batches.
class DownlinkSender {
 public:
  // When a packet must follow one sent at `last_send_time`. It is on the grid of slots, where the
  // core wakes anyway.
  static TimePoint GetKeepaliveTime(const ClientLink& link, TimePoint last_send_time);

  DownlinkSender(const MixerClock& clock, const MixerView& view, const ReadProgress& reading,
                 const ReservationLedger& ledger, const MixEngine& engine, DatagramSink& sink,
                 MixerCounters& counters)
      : clock_(clock),
        view_(view),
        reading_(reading),
        ledger_(ledger),
        engine_(engine),
        sink_(sink),
        counters_(counters) {}

  // When a keepalive, a reply or a control message is next due. The last waits for
  // `min_control_time`.
  static TimePoint GetSendTime(const Attachment& attachment,
                               TimePoint min_control_time = kDistantPast);
  void QueueDuePackets(Attachment& attachment);
  void QueueMix(Attachment& attachment, const RenderedMix& mix);
  // See MixOutput::ConfirmLastMix.
  bool ConfirmLastMix(Attachment& attachment);
  // Call before an attachment with a queued packet stops mixing or is removed.
  void SendPackets();
  // The poll begins `lateness` after it was due.
  void StartPoll(Duration lateness) { follows_stall_ = lateness > kMinReportedStall; }
  // Sends the remaining packets of a poll.
  void FinishPoll();
  // See MixEngine::SetSendDelay.
  Duration GetSendDelay() const { return send_delay_.GetBound(clock_.now); }

 private:
  static constexpr Duration kMinReportedStall = kKeepaliveInterval + 2 * kSlotDuration;

  Readiness GetReadiness(const Attachment& attachment) const;
  PendingDownlink& QueuePacket(Attachment& attachment, const ControlSegment& control);
  Emission& AddEmission(Attachment& attachment, PendingDownlink& packet,
                        std::optional<TimeInterval> captures) const;
  void EncodeMixes(std::span<PendingDownlink> packets);

  const MixerClock& clock_;
  const MixerView& view_;
  const ReadProgress& reading_;
  const ReservationLedger& ledger_;
  const MixEngine& engine_;
  DatagramSink& sink_;
  MixerCounters& counters_;
  std::vector<PendingDownlink> packets_;  // The first `packet_count_` are queued.
  size_t packet_count_ = 0;
  // The last `run_length_` queued mixes have `run_sample_count_` samples each.
  size_t run_length_ = 0;
  size_t run_sample_count_ = 0;
  std::vector<MixEncodeRequest> encode_requests_;
  SendDelay send_delay_;
  bool follows_stall_ = false;
  bool has_mixes_ = false;  // In this poll.
};

}  // namespace localemix
