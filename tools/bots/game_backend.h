#pragma once

// What a game's backend would sign for a bot.

#include "bots/bot_context.h"
#include "protocol/token.h"

namespace localemix {

Key DeriveSessionKey(const BotContext& context, PlayerId player_id, uint32_t login);

// The token has the default bootstrap addresses. It is audited if the player is checked.
ConnectToken MintBotToken(const BotContext& context, const TracePlayer& player, uint32_t login,
                          Duration time, Vector3 position);

Bytes SignTeleport(const BotContext& context, const TracePlayer& player, const Waypoint& teleport,
                   uint32_t login, uint32_t teleport_id);

Bytes SignRole(const BotContext& context, const TracePlayer& player, const TraceRole& role);

}  // namespace localemix
