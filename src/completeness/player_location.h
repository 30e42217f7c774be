#pragma once

#include "protocol/block_list.h"
#include "protocol/path_segment.h"
#include "protocol/voice_reach.h"

namespace localemix {

inline bool AreEqualLists(const SharedBlockList& left, const SharedBlockList& right) {
  return left == right || (left && right && left->digest == right->digest);
}

// What decides, for some time, whom an attachment's player hears and who hears it.
struct PlayerLocation {
  PathSegment segment;
  InstanceId instance{};
  NodeId lease_holder = kNoNode;
  float hearing_range = 0;
  bool is_holder = false;  // Otherwise this mixer was its standby.
  bool is_muted = false;
  // It precedes the attachment, and repeats the first location that is known.
  bool is_assumed = false;
  SharedBlockList blocked;   // They do not hear the player.
  SharedBlockList silenced;  // The player does not hear them.
  GroupMask speak_mask = kDefaultGroups;
  GroupMask hear_mask = kDefaultGroups;

  bool HasEqualSettings(const PlayerLocation& other) const {
    return instance == other.instance && lease_holder == other.lease_holder &&
           hearing_range == other.hearing_range && is_holder == other.is_holder &&
           is_muted == other.is_muted && is_assumed == other.is_assumed &&
           speak_mask == other.speak_mask && hear_mask == other.hear_mask &&
           AreEqualLists(blocked, other.blocked) && AreEqualLists(silenced, other.silenced);
  }
  // A speaker with `voice_range` whose segment is farther than this from `segment` is out of range.
  float GetReach(float voice_range = kMaxVoiceRange) const {
    return std::min(hearing_range, voice_range) + 2 * PathSegment::kTolerance;
  }
};

}  // namespace localemix
