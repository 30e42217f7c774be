#pragma once

// MapMessages of any size on PeerChannel::kMap. A snapshot can exceed kMaxReliableMessageSize.

#include "map/map_messages.h"
#include "peer/peer_network.h"

namespace localemix {

using MapMessageHandler =
    std::function<void(TimePoint arrival, NodeId sender, const MapMessage& message)>;

// `handler` gets each MessagePart, which shows progress, and after the last one the whole message.
void SetMapMessageHandler(PeerNetwork& network, MapMessageHandler handler);
// Sends an encoded MapMessage reliably, in parts if it is large.
void SendMapMessage(PeerNetwork& network, NodeId destination, ByteView message);

}  // namespace localemix
