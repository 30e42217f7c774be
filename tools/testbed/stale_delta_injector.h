#pragma once

#include <map>

#include "peer/peer_packet.h"

namespace localemix {

// Delivers each map delta to its mixer again after the next one. A replayed packet would end at the
// link's replay check, so the stale delta is added to a packet that the controller has just sent.
class StaleDeltaInjector {
 public:
  // Both references outlive the injector.
  StaleDeltaInjector(const KeyRing& peer_keys, const Cipher& cipher)
      : peer_keys_(peer_keys), cipher_(cipher) {}

  // `datagram` is from a controller to a mixer. Returns it, or a replacement that is valid until
  // the next call.
  ByteView RewritePacket(const PeerHeader& header, ByteView datagram);

 private:
  // Serialized DeltaPush messages to one mixer.
  struct PushHistory {
    Bytes newest;
    Bytes stale;  // Empty once it has been injected.
  };

  static void RecordPushes(ByteView body, PushHistory& history);

  const KeyRing& peer_keys_;
  const Cipher& cipher_;
  std::map<NodeId, PushHistory> histories_;
  Bytes body_;
  Bytes packet_;
};

}  // namespace localemix
