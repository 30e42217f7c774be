#pragma once

#include "server/http/http_server.h"

namespace localemix {

inline constexpr size_t kMaxWebSocketMessageSize = 8192;
inline constexpr int kMaxWebSocketMessagesPerSecond = 250;
inline constexpr int kMaxWebSocketBurstCount = 500;

enum class WebSocketMessageType { kText, kBinary };

// Returns the reply, which has the type of `message`. An error, which is ASCII, closes the socket.
using WebSocketHandler =
    std::function<Result<std::string>(WebSocketMessageType type, std::string_view message)>;

// Completes the handshake and answers each message, on the HTTP server's I/O thread. A message is
// read only once the last reply is written, so a peer that stops reading fills no queue. An error
// in `handler` becomes the close reason, since a page cannot read the response to a failed
// handshake.
void ServeWebSocket(HttpUpgrade& upgrade, Result<WebSocketHandler> handler);

}  // namespace localemix
