#pragma once

#include <optional>
#include <span>

#include "protocol/control_channel.h"
#include "protocol/control_messages.h"

namespace localemix {

// The mixer's end of one attachment: its keys, clock, control channel and the client's address.
class ClientLink {
 public:
  ClientLink(const SecureChannel& channel, const Address& address)
      : channel_(channel), address_(address) {}

  // The views in `uplink` point into `buffer`.
  tl::expected<void, PacketError> OpenUplink(ByteView datagram, DatagramBuffer& buffer,
                                             Uplink& uplink);
  // Returns whether `uplink` is the newest so far.
  bool ReceiveTiming(TimePoint arrival, const Uplink& uplink);
  // Call when the newest uplink comes from a new `source`. Switches to it once its `response`
  // echoes a challenge, which is smaller than the uplink packet that causes it.
  void VerifyAddress(TimePoint now, const Address& source, uint32_t response, uint64_t secret,
                     DatagramSink& sink);

  // Stamps and sends `downlink`. If its emission has a manifest, `manifest` supplies the entries.
  void SendDownlink(TimePoint now, Downlink& downlink, std::span<const ManifestEntry> manifest,
                    TimePoint deadline, DatagramSink& sink);

  void QueueMessage(const MixerMessage& message) { control_.QueueMessage(message); }
  ControlChannel& GetControlChannel() { return control_; }
  const ControlChannel& GetControlChannel() const { return control_; }
  const Address& GetAddress() const { return address_; }
  const ClockSync& GetClock() const { return clock_; }
  TimePoint GetLastSendTime() const { return last_stamp_; }

 private:
  LinkTiming MakeTiming(TimePoint now);
  void SendManifestParts(Emission& emission, std::span<const ManifestEntry> manifest,
                         DatagramSink& sink);
  template <typename Body>
  ByteView SealBody(PacketType type, const Body& body, DatagramBuffer& datagram);

  SecureChannel channel_;
  ClockSync clock_;
  ControlChannel control_;
  TimePoint last_stamp_ = kDistantPast;
  Address address_;
  Address challenged_address_;
  uint32_t challenge_ = 0;
};

}  // namespace localemix
