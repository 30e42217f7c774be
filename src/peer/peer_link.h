#pragma once

#include <array>
#include <memory>
#include <optional>
#include <vector>

#include "peer/link_health.h"
#include "peer/loss_estimator.h"
#include "peer/loss_monitor.h"
#include "peer/packet_pacer.h"
#include "peer/peer_session.h"
#include "peer/peer_transport.h"
#include "peer/record_batcher.h"
#include "peer/reliable_receiver.h"
#include "peer/reliable_sender.h"

namespace localemix {

// Receives what arrives on a link. Its functions may queue messages, but not destroy the link.
class LinkOutput : public PeerObserver {
 public:
  virtual void DeliverMessage(const PeerPacketInfo& packet, PeerChannel channel,
                              ByteView message) = 0;
  // As LossMonitor::CountPacket.
  virtual void CountPacket(TimePoint arrival, int64_t distance) = 0;
  // Follows CountPacket while the link has a standing queue.
  virtual void CountQueuedPacket(int64_t distance) = 0;
  virtual void DeliverDelays(NodeId peer, const SiteDelays& delays) = 0;
  virtual void DeliverBacklog(TimePoint arrival, NodeId peer) = 0;
  virtual void DeliverHealth(TimePoint arrival, const HealthRecord& record) = 0;
  // `record` has arrived from `peer`, which is its origin or its gateway.
  virtual void DeliverRoutedRecord(TimePoint arrival, NodeId peer, const RoutedRecord& record) = 0;
  virtual void DeliverBroadcast(TimePoint arrival, const BroadcastRecord& record) = 0;
  // As PeerLink::QueueStreamRecord of the link to the gateway `peer`.
  virtual std::optional<TimePoint> QueueRoutedRecord(TimePoint now, NodeId peer,
                                                     const RoutedRecord& record) = 0;
  // As PeerLink::GetSuite of the link to `peer`.
  virtual CipherSuite GetLinkSuite(NodeId peer) const = 0;
  virtual void HandleDirectPathChange(NodeId peer, bool is_working) = 0;
};

// One end of the link between two servers.
class PeerLink {
 public:
  PeerLink(NodeId peer, SessionId local_session, PeerStatus status, PeerTransport& transport,
           ProbeBudget& probe_budget, LinkOutput& output);

  // Leaves with the next SendPackets unless it is paced. A failed or sessionless link drops it.
  void QueueRecord(const PeerRecord& record) { state_.batcher.AppendRecord(record); }
  // As PeerNetwork::SendVoice.
  void QueueVoice(ByteView entry, const VoiceSchedule& schedule);
  // As a StreamRecordSender. `record` is a StreamRecord or a RoutedRecord of this server.
  std::optional<TimePoint> QueueStreamRecord(TimePoint now, const PeerRecord& record);
  // As QueueRecord, but drops a segment that exceeds the link's rate.
  void ForwardRecord(TimePoint arrival, const RoutedRecord& record);
  void QueueReliableMessage(PeerChannel channel, uint64_t message_number, ByteView message);
  // `delays` leaves with the next packet that has room for it, and must outlive the link.
  void AttachDelays(const SiteDelays& delays) { attached_delays_ = &delays; }

  // `body` is authentic.
  void ReceivePacket(TimePoint arrival, const Address& source, const PeerHeader& header,
                     ByteView body);
  void ReceiveRoutedRecord(TimePoint arrival, const RoutedRecord& routed);
  // `relay` is kNoNode for a record that has passed a gateway.
  PeerPacketInfo MakePacketInfo(TimePoint arrival, NodeId relay) const;
  // Updates the status, and queues the due stream records here or on a gateway's link.
  void PrepareRecords(TimePoint now);
  // Call after PrepareRecords. Returns when both are next needed.
  TimePoint SendPackets(TimePoint now);

  bool HasSession() const { return session_.IsEstablished(); }
  uint32_t GetSessionTag() const { return session_.GetTag(); }
  // The fastest suite that both ends are known to support.
  CipherSuite GetSuite() const { return state_.suite; }
  // True if the link loses too many packets to carry those of other links.
  bool IsLossy() const { return loss_monitor_.IsLossy(); }
  bool MayBeLossy() const { return loss_monitor_.IsSuspect(); }
  bool IsAcknowledgedBelow(PeerChannel channel, uint64_t message_number) const;
  size_t GetUnsentSegmentCount(PeerChannel channel) const;
  // Of the path that carries messages, in packets per second.
  float GetSendRate() const {
    return health_.GetPath(health_.SelectRelay()).GetCongestion().GetRate();
  }
  // As PeerNetwork::FindStamp.
  std::optional<ReceivedStamp> FindStamp(ClockId clock_id) const;
  LinkHealth& GetHealth() { return health_; }
  const LinkHealth& GetHealth() const { return health_; }

 private:
  struct Stream {
    explicit Stream(PeerChannel channel) : sender(channel), receiver(channel) {}
    ReliableSender sender;
    ReliableReceiver receiver;
  };

  // Finding a stream, or skipping one that is not due, costs no cache miss.
  struct StreamEntry {
    PeerChannel channel{};
    TimePoint poll_time = kDistantFuture;
    std::unique_ptr<Stream> stream;
  };

  // What ends when the peer restarts.
  struct SessionState {
    RecordBatcher batcher;
    RecordBatcher copy_batcher;        // Entries of `batcher` that take the direct path too.
    uint64_t first_copied_number = 0;  // No earlier packet has the original of one of them.
    RecordBatcher backup_batcher;      // Entries that take only the direct path, beside a relay.
    CipherSuite suite = CipherSuite::kChaCha20Poly1305;
    uint64_t highest_packet_number = 0;
    LossEstimator losses;
    absl::InlinedVector<StreamEntry, 4> streams;  // In order of first use.
    TimePoint next_segment_time = kDistantFuture;
    bool must_poll_streams = false;  // Even before `next_segment_time`.
  };

  // A packet that did not cite the local session. It may be a replay, so it changes no other state.
  struct HandshakeRequest {
    TimePoint arrival;
    Address source;
    PeerHeader header;
    TimePoint stamp;
  };

  struct ClockReading {
    ClockId clock_id{};
    std::optional<ReceivedStamp> stamp;
  };

  const Stream* FindStream(PeerChannel channel) const;
  Stream& ActivateStream(PeerChannel channel);
  void EndSession();
  void ReceiveRecords(const PeerPacketInfo& packet, uint64_t packet_number, TimePoint stamp,
                      Reader& records);
  void ReceiveRecord(const PeerPacketInfo& packet, TimePoint stamp, const PeerRecord& record);
  void ReceiveStreamRecord(const PeerPacketInfo& packet, const StreamRecord& record);
  void ReportHealthChanges();
  bool CanSendMessages() const { return HasSession() && reported_status_ != PeerStatus::kFailed; }
  TimePoint PollStreams(TimePoint now);
  TimePoint PollStream(TimePoint now, const StreamEntry& entry, const ClockSync& clock);
  void SendHandshakeReply(TimePoint now, const HandshakeRequest& request);
  // When the urgency of the queued records lets them leave.
  TimePoint GetPacingTime(TimePoint now);
  // Both return when the records that they have held back may leave.
  TimePoint SendBatches(TimePoint now);
  TimePoint SendCopies(TimePoint now);
  TimePoint SendBackups(TimePoint now);
  CipherSuite SelectSuite(NodeId relay);
  void SendHeartbeat(TimePoint now, NodeId relay);
  void SendPacket(TimePoint now, NodeId relay, ByteView records, size_t voice_size);

  NodeId peer_;
  PeerTransport& transport_;
  ProbeBudget& probe_budget_;
  LinkOutput& output_;
  LinkHealth health_;
  LossMonitor loss_monitor_{/*max_loss_percent=*/20};
  SessionState state_;
  PacketPacer pacer_;
  TimePoint deferral_end_ = kDistantFuture;     // For the queued records.
  std::optional<TimePoint> unpolled_arrival_;   // Of the newest packet since PrepareRecords.
  Duration read_delay_{};                       // From that arrival until PrepareRecords.
  TimePoint clock_record_time_ = kDistantPast;  // When the next ClockRecord is due.
  PeerStatus reported_status_;
  std::optional<NodeId> working_route_;  // The relay, or kNoNode, at the last PollStreams.
  bool is_flush_delayed_ = false;
  bool is_direct_path_reported_working_ = false;
  Address source_address_;  // Of the last accepted packet on the direct path.
  const SiteDelays* attached_delays_ = nullptr;
  std::optional<HandshakeRequest> handshake_request_;
  PeerSession session_;
  std::array<ClockReading, 2> clock_readings_;  // Of the peer's current and previous start.
};

}  // namespace localemix
