#pragma once

#include "peer/peer_packet.h"
#include "protocol/clock_sync.h"
#include "protocol/replay_window.h"

namespace localemix {

// The handshake and replay check of one end of a link. A packet counts only if it cites the local
// session, which no packet from before a local restart does. A new remote session replaces the
// current one only by echoing a stamp from after the current one began, which no older one can.
class PeerSession {
 public:
  enum class Verdict : uint8_t {
    kAccepted,
    kAcceptedInNewSession,
    kHandshakeNeeded,  // The sender does not know the local session, or the packet is stale.
    kReplayed,
  };

  explicit PeerSession(SessionId local_session) : local_session_(local_session) {}

  // Call only for an authenticated packet.
  Verdict CheckPacket(TimePoint arrival, const PeerHeader& header, const LinkTiming& timing);
  // Consumes a packet number.
  PeerHeader MakeHeader(NodeId destination, NodeId relay);
  uint64_t GetNextPacketNumber() const { return next_packet_number_; }
  // Whether the `count` packets before `packet_number` have been accepted.
  bool HasPredecessors(uint64_t packet_number, uint64_t count) const {
    // The loop ends at the edge of the window.
    for (; count > 0; --count) {
      if (!replay_window_.HasNumber(--packet_number)) return false;
    }
    return true;
  }
  SessionId GetRemoteSession() const { return remote_session_; }
  // Equal at both ends while they agree on both sessions.
  uint32_t GetTag() const {
    return static_cast<uint32_t>(ToInteger(local_session_) ^ ToInteger(remote_session_));
  }
  bool IsEstablished() const { return remote_session_ != kNoSession; }

 private:
  // Packets on a faster path overtake those on a slower one: 100 ms at 40,000 packets/s.
  using Window = BasicReplayWindow<4096>;

  SessionId local_session_;
  SessionId remote_session_ = kNoSession;
  TimePoint start_time_ = kDistantPast;
  uint64_t next_packet_number_ = 0;
  Window replay_window_;
};

}  // namespace localemix
