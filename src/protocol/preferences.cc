#include "protocol/preferences.h"

#include <string>

#include "base/text.h"

namespace localemix {

Result<> Preferences::ApplyChange(const SpeakerVolume& change) {
  if (!(change.volume >= 0 && change.volume <= kMaxSpeakerVolume)) {
    return MakeError("volume " + FormatFloat(change.volume) + " is not between 0 and " +
                     FormatFloat(kMaxSpeakerVolume));
  }
  std::erase_if(volumes_, [&](const auto& entry) { return entry.speaker_id == change.speaker_id; });
  if (change.volume == 1) return {};
  if (volumes_.size() == kMaxSpeakerVolumes) {
    return MakeError("speaker_id " + std::to_string(ToInteger(change.speaker_id)) +
                     " exceeds the limit of " + std::to_string(kMaxSpeakerVolumes) + " volumes");
  }
  volumes_.push_back(change);
  return {};
}

Result<> Preferences::ApplyChange(const BlockChange& change) {
  std::erase(blocked_, change.player_id);
  if (!change.is_blocked) return {};
  if (blocked_.size() == kMaxClientBlocks) {
    return MakeError("player_id " + std::to_string(ToInteger(change.player_id)) +
                     " exceeds the limit of " + std::to_string(kMaxClientBlocks) + " blocks");
  }
  blocked_.push_back(change.player_id);
  return {};
}

}  // namespace localemix
