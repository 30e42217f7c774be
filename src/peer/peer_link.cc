#include "peer/peer_link.h"

#include "base/prefetch.h"
#include "base/random.h"

namespace localemix {
namespace {

// A packet follows voice within this time, so a link that carries voice times out quickly.
constexpr Duration kVoiceFollowUpInterval = 100ms;
constexpr uint16_t kHandshakePromiseMs = 500;
// A failover waits 1% of the age of the newest ClockRecord for drift.
constexpr int kFastHeartbeatsPerClockRecord = 16;
constexpr Duration kMinRetryDelay = 1ms;

bool IsSegment(const PeerRecord& record) {
  const auto* routed = std::get_if<RoutedRecord>(&record);
  return std::holds_alternative<SegmentRecord>(routed != nullptr ? routed->record
                                                                 : std::get<StreamRecord>(record));
}

}  // namespace

PeerLink::PeerLink(NodeId peer, SessionId local_session, PeerStatus status,
                   PeerTransport& transport, ProbeBudget& probe_budget, LinkOutput& output)
    : peer_(peer),
      transport_(transport),
      probe_budget_(probe_budget),
      output_(output),
      health_(status),
      reported_status_(status),
      session_(local_session) {}

void PeerLink::QueueVoice(ByteView entry, const VoiceSchedule& schedule) {
  const bool takes_direct_path =
      schedule.copy_time != kDistantFuture && health_.GetPolicy().prefers_relay &&
      health_.SelectRelay() != kNoNode && health_.GetDirectPath().IsWorking();
  if (takes_direct_path && schedule.is_backup)
    return state_.backup_batcher.AppendVoice(entry, schedule.copy_time);
  state_.batcher.AppendVoice(entry, schedule.send_time);
  if (!takes_direct_path || transport_.IsBacklogged()) return;
  if (state_.copy_batcher.IsEmpty()) state_.first_copied_number = session_.GetNextPacketNumber();
  state_.copy_batcher.AppendVoice(entry, schedule.copy_time);
}

std::optional<TimePoint> PeerLink::QueueStreamRecord(TimePoint now, const PeerRecord& record) {
  if (IsSegment(record)) {
    CongestionController& congestion = health_.GetPath(health_.SelectRelay()).GetCongestion();
    if (now < congestion.GetSegmentTime()) return congestion.GetSegmentTime();
    congestion.CountSegment(now, GetSerializedSize(record));
  }
  QueueRecord(record);
  return std::nullopt;
}

void PeerLink::ForwardRecord(TimePoint arrival, const RoutedRecord& record) {
  CongestionController& congestion = health_.GetPath(health_.SelectRelay()).GetCongestion();
  if (std::holds_alternative<SegmentRecord>(record.record) &&
      !congestion.AdmitForwardedSegment(arrival, GetSerializedSize(record))) {
    ++transport_.GetCounters().refused_segments;
    return;
  }
  QueueRecord(record);
}

void PeerLink::QueueReliableMessage(PeerChannel channel, uint64_t message_number,
                                    ByteView message) {
  ActivateStream(channel).sender.QueueMessage(message_number, message);
}

void PeerLink::ReceivePacket(TimePoint arrival, const Address& source, const PeerHeader& header,
                             ByteView body) {
  using Verdict = PeerSession::Verdict;
  PacketErrorCounts& dropped_packets = transport_.GetCounters().dropped_packets;
  Reader reader(body);
  PathState preamble;
  if (!reader.Read(preamble)) return dropped_packets.CountError(PacketError::kMalformed);

  const bool had_session = HasSession();
  const Verdict verdict = session_.CheckPacket(arrival, header, preamble.timing);
  if (verdict == Verdict::kHandshakeNeeded) {
    // The current remote session learns the local one from any regular packet.
    if (header.sender_session == session_.GetRemoteSession()) {
      health_.GetPath(header.relay).RequestHeartbeat();
    } else {
      handshake_request_ = {arrival, source, header, preamble.timing.stamp};
    }
    if (header.destination_session == kNoSession) return;
  }
  if (verdict == Verdict::kHandshakeNeeded || verdict == Verdict::kReplayed) {
    return dropped_packets.CountError(PacketError::kReplayed);
  }

  const bool starts_session = verdict == Verdict::kAcceptedInNewSession;
  if (starts_session && had_session) EndSession();
  if (header.relay == kNoNode) source_address_ = source;
  const auto distance = static_cast<int64_t>(header.packet_number - state_.highest_packet_number);
  output_.CountPacket(arrival, distance);
  if (health_.GetDirectPath().GetCongestion().HasStandingQueue())
    output_.CountQueuedPacket(distance);
  loss_monitor_.CountPacket(arrival, distance);
  state_.losses.CountPacket(arrival, distance);
  unpolled_arrival_ = arrival;
  state_.highest_packet_number = std::max(state_.highest_packet_number, header.packet_number);
  health_.CountPacket(distance);
  health_.ReceiveState(arrival, header.relay, preamble);
  ReportHealthChanges();
  if (starts_session) output_.HandleSessionStart(peer_);
  PeerPacketInfo packet = MakePacketInfo(arrival, header.relay);
  packet.transit = arrival + packet.clock_offset - preamble.timing.stamp;
  ReceiveRecords(packet, header.packet_number, preamble.timing.stamp, reader);
}

void PeerLink::ReceiveRoutedRecord(TimePoint arrival, const RoutedRecord& routed) {
  if (!HasSession() || routed.session_tag != session_.GetTag()) return;
  ReceiveStreamRecord(MakePacketInfo(arrival, kNoNode), routed.record);
}

void PeerLink::PrepareRecords(TimePoint now) {
  if (unpolled_arrival_) read_delay_ = now - *std::exchange(unpolled_arrival_, std::nullopt);
  health_.UpdateStatus(now, probe_budget_);
  ReportHealthChanges();
  state_.next_segment_time = PollStreams(now);
}

TimePoint PeerLink::SendPackets(TimePoint now) {
  if (handshake_request_) SendHandshakeReply(now, *std::exchange(handshake_request_, {}));
  TimePoint next_batch_time = SendBatches(now);
  // A copy never precedes its original.
  if (state_.batcher.IsEmpty()) next_batch_time = SendCopies(now);
  next_batch_time = std::min(next_batch_time, SendBackups(now));
  SendHeartbeat(now, kNoNode);
  SendHeartbeat(now, health_.GetRelay());
  return std::min({state_.next_segment_time, next_batch_time, health_.GetNextEvent()});
}

bool PeerLink::IsAcknowledgedBelow(PeerChannel channel, uint64_t message_number) const {
  const Stream* stream = FindStream(channel);
  return stream == nullptr || stream->sender.IsAcknowledgedBelow(message_number);
}

size_t PeerLink::GetUnsentSegmentCount(PeerChannel channel) const {
  const Stream* stream = FindStream(channel);
  return stream == nullptr ? 0 : stream->sender.GetUnsentSegmentCount();
}

std::optional<ReceivedStamp> PeerLink::FindStamp(ClockId clock_id) const {
  for (const ClockReading& reading : clock_readings_) {
    if (reading.clock_id == clock_id) return reading.stamp;
  }
  return std::nullopt;
}

const PeerLink::Stream* PeerLink::FindStream(PeerChannel channel) const {
  const auto* entry = std::ranges::find(state_.streams, channel, &StreamEntry::channel);
  return entry == state_.streams.end() ? nullptr : entry->stream.get();
}

PeerLink::Stream& PeerLink::ActivateStream(PeerChannel channel) {
  auto* entry = std::ranges::find(state_.streams, channel, &StreamEntry::channel);
  if (entry == state_.streams.end())
    entry = &state_.streams.emplace_back(
        StreamEntry{.channel = channel, .stream = std::make_unique<Stream>(channel)});
  PrefetchObject(*entry->stream);
  entry->poll_time = kDistantPast;
  state_.must_poll_streams = true;
  return *entry->stream;
}

void PeerLink::EndSession() {
  state_ = {};
  health_.ResetPaths();
  output_.HandleSessionEnd(peer_);
}

PeerPacketInfo PeerLink::MakePacketInfo(TimePoint arrival, NodeId relay) const {
  const ClockSync& clock = health_.GetDirectPath().GetClock();
  const TimePoint remote_time = health_.GetOffsetClock().ToRemoteTime(arrival);
  // A relayed path that opens because of a queue has never measured a lower delay.
  const TimePoint unqueued_arrival =
      std::min(health_.GetPath(relay).GetClock().GetUnqueuedArrival(remote_time),
               health_.GetOffsetClock().GetUnqueuedArrival(remote_time));
  return {arrival,
          peer_,
          relay,
          remote_time - arrival,
          clock.IsSynchronized() ? clock.GetRoundTrip() / 2 : 0us,
          unqueued_arrival - arrival};
}

void PeerLink::ReceiveRecords(const PeerPacketInfo& packet, uint64_t packet_number, TimePoint stamp,
                              Reader& records) {
  bool skips_messages = false;
  for (PeerRecord record; !records.GetRemainder().empty();) {
    if (!records.Read(record)) {
      return transport_.GetCounters().dropped_packets.CountError(PacketError::kMalformed);
    }
    if (const auto* copy = std::get_if<CopyRecord>(&record)) {
      skips_messages = session_.HasPredecessors(packet_number, copy->packet_count);
      transport_.GetCounters().skipped_copies += skips_messages ? 1 : 0;
    } else if (!skips_messages || !std::holds_alternative<MessageRecord>(record)) {
      ReceiveRecord(packet, stamp, record);
    }
  }
}

void PeerLink::ReceiveRecord(const PeerPacketInfo& packet, TimePoint stamp,
                             const PeerRecord& record) {
  if (const auto* message = std::get_if<MessageRecord>(&record)) {
    output_.DeliverMessage(packet, message->channel, message->message);
  } else if (const auto* stream_record = std::get_if<StreamRecord>(&record)) {
    ++transport_.GetCounters().received_stream_records;
    ReceiveStreamRecord(packet, *stream_record);
  } else if (const auto* routed = std::get_if<RoutedRecord>(&record)) {
    ++transport_.GetCounters().received_stream_records;
    output_.DeliverRoutedRecord(packet.arrival, peer_, *routed);
  } else if (const auto* delays = std::get_if<DelayRecord>(&record)) {
    output_.DeliverDelays(peer_, delays->delays);
  } else if (std::holds_alternative<BacklogRecord>(record)) {
    output_.DeliverBacklog(packet.arrival, peer_);
  } else if (const auto* clock = std::get_if<ClockRecord>(&record)) {
    if (clock->clock_id != clock_readings_[0].clock_id) clock_readings_[1] = clock_readings_[0];
    clock_readings_[0] = {clock->clock_id, ReceivedStamp{stamp, packet.arrival}};
  } else if (const auto* cipher = std::get_if<CipherRecord>(&record)) {
    state_.suite = NegotiateSuite(cipher->preferred_suite, transport_.GetPreferredSuite());
  } else if (const auto* broadcast = std::get_if<BroadcastRecord>(&record)) {
    output_.DeliverBroadcast(packet.arrival, *broadcast);
  } else if (const auto* health = std::get_if<HealthRecord>(&record)) {
    output_.DeliverHealth(packet.arrival, *health);
  }
}

void PeerLink::ReceiveStreamRecord(const PeerPacketInfo& packet, const StreamRecord& record) {
  Stream& stream = ActivateStream(GetChannel(record));
  if (const auto* segment = std::get_if<SegmentRecord>(&record)) {
    stream.receiver.ReceiveSegment(*segment, [&](ByteView assembled) {
      transport_.GetCounters().delivered_reliable_bytes += assembled.size();
      output_.DeliverMessage(packet, segment->channel, assembled);
    });
  } else {
    stream.sender.ReceiveAcknowledgement(std::get<AcknowledgementRecord>(record));
  }
}

void PeerLink::ReportHealthChanges() {
  const bool is_working = health_.GetDirectPath().IsWorking();
  if (std::exchange(is_direct_path_reported_working_, is_working) != is_working) {
    output_.HandleDirectPathChange(peer_, is_working);
  }
  const PeerStatus status = health_.GetStatus();
  if (std::exchange(reported_status_, status) == status) return;
  output_.HandleStatusChange(peer_, status);
}

TimePoint PeerLink::PollStreams(TimePoint now) {
  TimePoint next_time = kDistantFuture;
  const NodeId relay = health_.SelectRelay();
  const PathMonitor& path = health_.GetPath(relay);
  const bool is_new_route = path.IsWorking() && working_route_ != relay;
  working_route_ = path.IsWorking() ? std::optional(relay) : std::nullopt;
  if (!CanSendMessages()) {
    state_.must_poll_streams = true;
    return next_time;
  }
  // Most polls are for voice, and would only miss the cache in each stream.
  if (!std::exchange(state_.must_poll_streams, false) && !is_new_route &&
      now < state_.next_segment_time)
    return state_.next_segment_time;
  for (StreamEntry& entry : state_.streams) {
    if (is_new_route) entry.stream->sender.ExpireTransmissions();
    if (is_new_route || now >= entry.poll_time)
      entry.poll_time = PollStream(now, entry, path.GetClock());
    next_time = std::min(next_time, entry.poll_time);
  }
  return next_time;
}

TimePoint PeerLink::PollStream(TimePoint now, const StreamEntry& entry, const ClockSync& clock) {
  Stream& stream = *entry.stream;
  const BundlingPolicy& policy = health_.GetPolicy().bundling;
  const bool is_bundled = IsBundledChannel(entry.channel);
  const auto send_record = [&](const StreamRecord& record,
                               StreamRoute route) -> std::optional<TimePoint> {
    const NodeId gateway =
        route == StreamRoute::kPrimary ? policy.gateway : policy.alternate_gateway;
    const std::optional<TimePoint> retry_time =
        is_bundled && gateway != kNoNode
            ? output_.QueueRoutedRecord(now, gateway,
                                        {transport_.GetLocalId(), peer_, session_.GetTag(), record})
            : QueueStreamRecord(now, record);
    if (retry_time) {
      // Links are polled in the order of their timers, and several may wait for one gateway.
      const uint64_t hash = HashInteger(now.time_since_epoch().count() + ToInteger(peer_));
      return std::max(*retry_time, now + kMinRetryDelay) + Duration(hash % 64);
    }
    const auto* segment = std::get_if<SegmentRecord>(&record);
    if (segment != nullptr && segment->is_retransmission)
      ++transport_.GetCounters().retransmitted_segments;
    return std::nullopt;
  };
  const Duration round_trip =
      std::max(clock.GetRoundTrip() + 4 * clock.GetJitter(), clock.GetLatestRoundTrip()) +
      (is_bundled ? policy.max_added_delay : 0us);
  stream.receiver.SendAcknowledgement(send_record);
  return stream.sender.SendSegments(
      now, round_trip, is_bundled ? std::optional(policy.pacing_interval) : std::nullopt,
      send_record);
}

void PeerLink::SendHandshakeReply(TimePoint now, const HandshakeRequest& request) {
  PeerHeader header = session_.MakeHeader(peer_, request.header.relay);
  header.destination_session = request.header.sender_session;
  const PathState preamble{.timing = {now, request.stamp, now - request.arrival},
                           .promised_interval_ms = kHandshakePromiseMs,
                           .is_receiving = true};
  transport_.SendPacket(now, header, request.source, Serialize(preamble));
}

TimePoint PeerLink::GetPacingTime(TimePoint now) {
  const BundlingPolicy& policy = health_.GetPolicy().bundling;
  const RecordUrgency urgency = state_.batcher.GetHighestUrgency();
  const TimePoint voice_time = state_.batcher.GetVoiceTime();
  if (urgency == RecordUrgency::kImmediate || voice_time <= now) return now;
  // Voice waits for less than a pacing interval, and takes the other records along.
  if (voice_time != kDistantFuture) return voice_time;
  if (urgency == RecordUrgency::kPaced) return pacer_.GetSendTime(now, policy.pacing_interval);
  deferral_end_ = std::min(
      deferral_end_, FloorToInterval(now + policy.deferral_interval, policy.deferral_interval));
  return deferral_end_;
}

TimePoint PeerLink::SendBatches(TimePoint now) {
  RecordBatcher& batcher = state_.batcher;
  if (batcher.IsEmpty()) return kDistantFuture;
  const NodeId relay = health_.SelectRelay();
  const auto send_batch = [&](ByteView records, size_t voice_size) {
    if (CanSendMessages()) SendPacket(now, relay, records, voice_size);
  };
  PathMonitor& path = health_.GetPath(relay);
  if (!path.IsHeartbeatDue(now)) {
    const TimePoint flush_time = path.GetCongestion().GetFlushTime();
    is_flush_delayed_ |= flush_time > now;
    if (const TimePoint send_time = std::max(flush_time, GetPacingTime(now)); send_time > now) {
      batcher.DrainFullBatches(send_batch);
      return send_time;
    }
    if (batcher.GetHighestUrgency() == RecordUrgency::kPaced &&
        batcher.GetVoiceTime() == kDistantFuture)
      pacer_.ConsumeToken(now, health_.GetPolicy().bundling.pacing_interval);
  }
  transport_.GetCounters().delayed_packets += std::exchange(is_flush_delayed_, false) ? 1 : 0;
  deferral_end_ = kDistantFuture;
  path.GetCongestion().CountFlush(now);
  batcher.DrainBatches(send_batch);
  return kDistantFuture;
}

TimePoint PeerLink::SendCopies(TimePoint now) {
  RecordBatcher& batcher = state_.copy_batcher;
  if (batcher.IsEmpty()) return kDistantFuture;
  if (now < batcher.GetVoiceTime() && !health_.GetDirectPath().IsHeartbeatDue(now))
    return batcher.GetVoiceTime();
  batcher.DrainBatches([&](ByteView records, size_t /*voice_size*/) {
    if (!CanSendMessages()) return;
    DatagramBuffer buffer;
    Writer writer(buffer);
    writer.Write(PeerRecord(CopyRecord{
        static_cast<uint32_t>(session_.GetNextPacketNumber() - state_.first_copied_number)}));
    writer.WriteRaw(records.data(), records.size());
    const bool has_room = writer.GetSize() <= kMaxPeerRecordsSize;
    SendPacket(now, kNoNode, has_room ? ByteView(buffer).first(writer.GetSize()) : records, 0);
  });
  return kDistantFuture;
}

TimePoint PeerLink::SendBackups(TimePoint now) {
  RecordBatcher& batcher = state_.backup_batcher;
  if (batcher.IsEmpty()) return kDistantFuture;
  if (now < batcher.GetVoiceTime() && !health_.GetDirectPath().IsHeartbeatDue(now))
    return batcher.GetVoiceTime();
  batcher.DrainBatches([&](ByteView records, size_t /*voice_size*/) {
    if (CanSendMessages()) SendPacket(now, kNoNode, records, 0);
  });
  return kDistantFuture;
}

CipherSuite PeerLink::SelectSuite(NodeId relay) {
  // A silent peer may have restarted on another processor.
  if (!health_.GetPath(relay).IsWorking()) return CipherSuite::kChaCha20Poly1305;
  // A relay authenticates the packets that it passes on.
  return relay == kNoNode ? state_.suite
                          : NegotiateSuite(state_.suite, output_.GetLinkSuite(relay));
}

void PeerLink::SendHeartbeat(TimePoint now, NodeId relay) {
  if (!health_.GetPath(relay).IsHeartbeatDue(now)) return;
  ++transport_.GetCounters().heartbeat_packets;
  SendPacket(now, relay, {}, 0);
}

void PeerLink::SendPacket(TimePoint now, NodeId relay, ByteView records, size_t voice_size) {
  PathMonitor& path = health_.GetPath(relay);
  path.GetCongestion().CountPacket(voice_size);
  PathState preamble =
      path.RecordSend(now, voice_size > 0 ? kVoiceFollowUpInterval : kNoHeartbeats, probe_budget_);
  preamble.read_delay_ms =
      static_cast<uint8_t>(std::clamp<int64_t>(read_delay_ / 1ms, 0, UINT8_MAX));
  preamble.loss_percent = state_.losses.GetLossPercent();
  DatagramBuffer body;
  Writer writer(body);
  writer.Write(preamble);
  writer.WriteRaw(records.data(), records.size());
  size_t records_size = records.size();
  const auto try_append_record = [&](const PeerRecord& record) {
    records_size += GetSerializedSize(record);
    if (records_size > kMaxPeerRecordsSize) return false;
    writer.Write(record);
    return true;
  };
  if (transport_.DelaysForwarding(now)) try_append_record(BacklogRecord{});
  if (attached_delays_ != nullptr && health_.GetPath(relay).IsWorking() &&
      try_append_record(DelayRecord{*attached_delays_})) {
    attached_delays_ = nullptr;
  }
  if (now >= clock_record_time_ && health_.GetPath(relay).IsWorking() &&
      try_append_record(ClockRecord{transport_.GetClockId()})) {
    try_append_record(CipherRecord{transport_.GetPreferredSuite()});
    clock_record_time_ = now + kFastHeartbeatsPerClockRecord * kFastHeartbeatInterval;
  }
  PeerHeader header = session_.MakeHeader(peer_, relay);
  header.suite = SelectSuite(relay);
  transport_.SendPacket(now, header, source_address_, ByteView(body).first(writer.GetSize()));
}

}  // namespace localemix
