#include "peer/peer_session.h"

namespace localemix {

PeerSession::Verdict PeerSession::CheckPacket(TimePoint arrival, const PeerHeader& header,
                                              const LinkTiming& timing) {
  if (header.destination_session != local_session_) return Verdict::kHandshakeNeeded;
  const bool is_new_session = header.sender_session != remote_session_;
  if (is_new_session) {
    if (timing.hold_time < 0us || timing.echoed_stamp < start_time_) return Verdict::kReplayed;
    remote_session_ = header.sender_session;
    start_time_ = arrival;
    replay_window_ = {};
  }
  if (!replay_window_.AcceptNumber(header.packet_number)) return Verdict::kReplayed;
  return is_new_session ? Verdict::kAcceptedInNewSession : Verdict::kAccepted;
}

PeerHeader PeerSession::MakeHeader(NodeId destination, NodeId relay) {
  return {.destination = destination,
          .relay = relay,
          .sender_session = local_session_,
          .destination_session = remote_session_,
          .packet_number = next_packet_number_++};
}

}  // namespace localemix
