#pragma once

#include <array>
#include <thread>

#include "playground/avatar.h"

namespace localemix {

inline constexpr std::array kPlaygroundBotNames = {
    "Amir",  "Bea",  "Callum", "Dara", "Emeka", "Finn",  "Greta", "Hamish", "Ines", "Jomo",
    "Kenji", "Lena", "Murdo",  "Noor", "Omar",  "Pavel", "Rosa",  "Sven",   "Tara", "Umar"};

// Connects the bot kPlaygroundBotNames[index]. Until the returned thread is destroyed, the bot
// walks in a circle and repeats `clip`, mono at kSampleRate, with pauses. Bot 0 stays east of the
// origin.
Result<std::jthread> StartWanderingBot(AvatarRegistry& registry, size_t index, SiteId site,
                                       std::vector<float> clip);

}  // namespace localemix
