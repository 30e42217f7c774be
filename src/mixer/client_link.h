#pragma once

#include "lease/lease_timing.h"
#include "mixer/address_scope.h"
#include "peer/loss_monitor.h"
#include "protocol/control_channel.h"
#include "protocol/control_messages.h"
#include "protocol/gap_tracker.h"

namespace localemix {

// The mixer's end of one attachment: its keys, clock, control channel and the client's address.
class ClientLink {
 public:
  ClientLink(const SecureChannel& channel, const Address& address, AddressScope scope = {})
      : address_(address), channel_(channel), scope_(scope) {}

  // The channel has decrypted `datagram`. The views in `uplink` point into it.
  tl::expected<void, PacketError> ReadUplink(ByteView datagram, Uplink& uplink);
  // `uplink` was read last. Returns whether it is the newest so far.
  bool ReceiveTiming(TimePoint arrival, const Uplink& uplink);
  // Call when the newest uplink comes from a new `source`. Switches to it once its `response`
  // echoes a challenge, which is smaller than the uplink packet that causes it.
  void VerifyAddress(TimePoint now, const Address& source, uint32_t response, uint64_t secret,
                     DatagramSink& sink);

  // Returns the timing of the next downlink packet, with a stamp that no other has.
  LinkTiming MakeTiming(TimePoint now);
  void ReportSharedQueue() { clock_.ReportSharedQueue(); }
  void AssumeRoute(Duration route_round_trip) { clock_.AssumeRoute(route_round_trip); }
  // Of the last opened packet, as in CountGaps. Call before ReceiveTiming.
  int64_t GetPacketDistance() const {
    return static_cast<int64_t>(packet_number_ - newest_packet_number_);
  }
  // Returns true once after the loss of a single uplink packet.
  bool TakeUplinkLoss(TimePoint now) { return uplink_gaps_.TakeLossBefore(now - kMaxPositionAge); }

  void QueueMessage(const MixerMessage& message) { control_.QueueMessage(message); }
  SecureChannel& GetChannel() { return channel_; }
  const SecureChannel& GetChannel() const { return channel_; }
  ControlChannel& GetControlChannel() { return control_; }
  const ControlChannel& GetControlChannel() const { return control_; }
  const Address& GetAddress() const { return address_; }
  const AddressScope& GetScope() const { return scope_; }
  const ClockSync& GetClock() const { return clock_; }
  TimePoint GetLastSendTime() const { return last_stamp_; }
  // When a packet must follow one that was sent at `last_send_time`.
  TimePoint GetKeepaliveTime(TimePoint last_send_time) const;
  // When to show the client that its pose is missing. kDistantFuture once a packet has done so.
  TimePoint GetPoseRequestTime() const {
    return last_stamp_ + kSlotDuration <= pose_deadline_ ? pose_deadline_ : kDistantFuture;
  }

  void PrefetchForSending() const { PrefetchRange(this, clock_.GetSendStateEnd()); }
  void PrefetchForReceiving() const { PrefetchRange(this, clock_.GetSteadyStateEnd()); }

 private:
  void SetIntervals(TimePoint arrival, const Uplink& uplink, int64_t distance);

  // Sending reads the members up to the start of `clock_`.
  ControlChannel control_;
  TimePoint last_stamp_ = kDistantPast;
  Duration keepalive_interval_ = kKeepaliveInterval;
  TimePoint gap_arrival_ = kDistantPast;  // Of the last packet that needs a prompt answer.
  TimePoint pose_deadline_ = kDistantFuture;
  GapTracker uplink_gaps_;
  Address address_;
  uint64_t packet_number_ = 0;  // Of the uplink packet that was read last.
  uint64_t newest_packet_number_ = 0;
  SecureChannel channel_;
  ClockSync clock_;
  AddressScope scope_;
  Address challenged_address_;
  uint32_t challenge_ = 0;
};

}  // namespace localemix
