#pragma once

// A datagram between servers is one peer packet, or several for the same next hop, coalesced:
// kCoalescedPrefix, then each packet after its size.

#include "base/bounded_vector.h"
#include "peer/peer_packet.h"

namespace localemix {

// No packet starts like this, because its sender would be kNoNode.
inline constexpr std::array<uint8_t, 2> kCoalescedPrefix{kPeerFirstByte, 0};

using PeerPackets = BoundedVector<ByteView, 32>;

// Does not authenticate. Returns no packet if a coalesced `datagram` is malformed, and any other
// `datagram` as one packet.
PeerPackets SplitPeerDatagram(ByteView datagram);

// Removes as many of the first `packets` as fit into one datagram, at least one. Returns that
// datagram: the only packet, or a prefix of `buffer`.
ByteView TakePeerDatagram(std::span<const ByteView>& packets, DatagramBuffer& buffer);

}  // namespace localemix
