#pragma once

// Who hears a voice, and how loudly.

#include <algorithm>
#include <cstdint>
#include <optional>

#include "base/geometry.h"

namespace localemix {

// A bit for each of 32 groups. A listener hears a speaker only if its hear mask and the speaker's
// speak mask share a bit.
using GroupMask = uint32_t;
inline constexpr GroupMask kDefaultGroups = 1;

// Distances are in metres.
inline constexpr float kMinVoiceRange = 0.1F;
inline constexpr float kMaxVoiceRange = 200;  // The longest hearing range of a world.
inline constexpr float kMaxEarOffset = 100;

// The part of a player's signed role that concerns proximity voice.
struct VoiceRole {
  GroupMask speak_mask = kDefaultGroups;
  GroupMask hear_mask = kDefaultGroups;
  float reference_distance = 0;  // Replaces the world's for this player's voice, unless it is 0.
  float max_ear_offset = 0;
  LOCALEMIX_FIELDS(speak_mask, hear_mask, reference_distance, max_ear_offset)
  bool operator==(const VoiceRole&) const = default;

  Vector3 LimitEarOffset(Vector3 offset) const {
    if (max_ear_offset == 0) return {};
    const float length = GetLength(offset);
    return length > max_ear_offset ? offset * (max_ear_offset / length) : offset;
  }
};

// Travels with each frame, and with each record of frames. The client chooses `range`, and the
// other fields are those of its VoiceRole.
struct VoiceReach {
  float range = kMaxVoiceRange;
  float reference_distance = 0;
  GroupMask speak_mask = kDefaultGroups;
  LOCALEMIX_FIELDS(range, reference_distance, speak_mask)
  bool operator==(const VoiceReach&) const = default;

  static VoiceReach FromRole(const VoiceRole& role, float range = kMaxVoiceRange) {
    return {std::clamp(range, kMinVoiceRange, kMaxVoiceRange), role.reference_distance,
            role.speak_mask};
  }

  bool IsDefault() const { return *this == VoiceReach{}; }
  // For the wire, where the default takes one byte.
  std::optional<VoiceReach> OmitDefault() const {
    return IsDefault() ? std::nullopt : std::optional(*this);
  }
  bool IsAudibleWith(GroupMask hear_mask) const { return (speak_mask & hear_mask) != 0; }
  float LimitRange(float hearing_range) const { return std::min(range, hearing_range); }
};

}  // namespace localemix
