#pragma once

// Translates between a page's WebSocket messages and the C API. Each message gets one reply, so the
// browser's audio device paces the library as a game's does.
//
// A binary message holds mono 32-bit float samples at 48 kHz, and its reply as many stereo frames
// of the mix and the radio. A text message is JSON with `x`, `y`, `velocity_x`, `velocity_y`, `yaw`
// and `is_talking`, and optionally `voice_range`, `ear_offset_x`, `ear_offset_y`, `is_loud`,
// `is_spectator`, `has_radio` and `muffled_player_ids`. Its reply has the client's status, its new
// events and the other avatars.

#include "playground/avatar.h"
#include "playground/web_socket.h"

namespace localemix {

// Connects a visitor at the origin, who stays for the life of the returned handler.
Result<WebSocketHandler> ConnectVisitor(AvatarRegistry& registry, SiteId site);

}  // namespace localemix
