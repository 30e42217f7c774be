#pragma once

// Translates between a page's WebSocket messages and the C API. See docs/playground.md.

#include "playground/avatar.h"
#include "playground/web_socket.h"

namespace localemix {

// Connects a visitor at the origin, who stays for the life of the returned handler.
Result<WebSocketHandler> ConnectVisitor(AvatarRegistry& registry, SiteId site);

}  // namespace localemix
