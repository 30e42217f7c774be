#pragma once

#include "base/node.h"
#include "client/budget/flight_window.h"
#include "client/budget/token_bucket.h"
#include "client/budget/uplink_congestion.h"

namespace localemix {

// In order of priority.
enum class PacketClass : uint8_t {
  // Their rate is fixed by construction: one copy of each voice frame, and the regular packets of
  // the lease holder, of the mixer that is to succeed it, and of idle links.
  kEssential,
  // These two share ClientLimits::recovery_packets, which congestion lowers.
  kRecovery,  // A handshake, or a change of role, state or lease that precedes the regular packet.
  kSearch,    // A probe, or a poll of a further candidate.
  // These follow the share of the UplinkCongestion.
  kOptional,  // Control messages and clock samples that precede the regular packet.
  kCopy,      // A voice frame on a further link.
  kRepeat,    // A voice frame again on the same link.
};

// Sends every packet of a client, within ClientLimits. It queues nothing: callers build a packet
// only once it is admitted, so a delayed one carries the newest state.
class PacketScheduler {
 public:
  PacketScheduler(DatagramSink& sink, const ClientLimits& limits, double random_fraction);

  // From then on, a packet of `packet_class` is admitted. kDistantFuture until an answer arrives.
  TimePoint GetAdmissionTime(PacketClass packet_class) const;
  bool AdmitsPacket(TimePoint now, PacketClass packet_class) const {
    return now >= GetAdmissionTime(packet_class);
  }
  // Whether a packet that leaves anyway may carry the previous voice frame too. Without it, a queue
  // on a slow link drains fast enough to differ from a longer route.
  bool AdmitsRedundantPayload(TimePoint now) const {
    return now >= adaptive_bytes_.GetAdmissionTime() &&
           (!HasStandingQueue(now) || congestion_.HasRecentLoss(now, 2));
  }
  // Whether a search that starts now has the packets that it needs.
  bool HasSearchBudget(TimePoint now) const;
  // False during and after congestion. The client then asks for nothing that adds packets, such as
  // short mixes.
  bool HasFullBudget(TimePoint now) const { return congestion_.GetShare(now) == 1; }
  bool HasStandingQueue(TimePoint now) const { return congestion_.GetShare(now) == 0; }
  // True during and after congestion, unless the delay and the loss so far could be those of a
  // longer route.
  bool HasConfirmedCongestion(TimePoint now) const {
    return congestion_.IsConfirmed() && !HasFullBudget(now);
  }

  // Discards `datagram` unless AdmitsPacket.
  void SendPacket(TimePoint now, PacketClass packet_class, const Address& destination,
                  ByteView datagram);
  void ObserveAnswer(const Answer& answer);

  // Without the records and routes, of which a packet uses few.
  void PrefetchState() const {
    PrefetchRange(this, &window_);
    window_.PrefetchState();
    congestion_.PrefetchState();
  }

 private:
  DatagramSink& sink_;
  ClientLimits limits_;
  TokenBucket packets_;
  TokenBucket bytes_;
  TokenBucket recovery_packets_;
  TokenBucket optional_packets_;
  TokenBucket adaptive_bytes_;  // All classes take from it, but only the optional ones wait for it.
  FlightWindow window_;
  UplinkCongestion congestion_;
};

}  // namespace localemix
