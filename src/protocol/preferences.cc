#include "protocol/preferences.h"

#include <cmath>
#include <string>

#include "base/text.h"

namespace localemix {
namespace {

// `players` is ascending. Returns whether it has changed.
bool SetMembership(std::vector<PlayerId>& players, PlayerId player_id, bool is_member) {
  const auto entry = std::ranges::lower_bound(players, player_id);
  if (is_member == (entry != players.end() && *entry == player_id)) return false;
  if (is_member) {
    players.insert(entry, player_id);
  } else {
    players.erase(entry);
  }
  return true;
}

}  // namespace

Result<uint16_t> RoundCutoffFrequency(float frequency) {
  if (frequency == 0 || (frequency >= kMinCutoffFrequency && frequency <= kMaxCutoffFrequency))
    return static_cast<uint16_t>(std::lround(frequency));
  return MakeError("cutoff_frequency " + FormatFloat(frequency) + ": expected 0, or " +
                   std::to_string(kMinCutoffFrequency) + " to " +
                   std::to_string(kMaxCutoffFrequency) + " Hz");
}

Result<> Preferences::ApplyChange(const SpeakerVolume& change) {
  if (!(change.volume >= 0 && change.volume <= kMaxSpeakerVolume)) {
    return MakeError("volume " + FormatFloat(change.volume) + " is not between 0 and " +
                     FormatFloat(kMaxSpeakerVolume));
  }
  if (const auto frequency = RoundCutoffFrequency(change.cutoff_frequency); !frequency)
    return MakeError(frequency.error());
  if (change.HasFilter() && !GetVolume(change.speaker_id).HasFilter() &&
      std::ranges::count_if(volumes_, &SpeakerVolume::HasFilter) == kMaxSpeakerFilters) {
    return MakeError("speaker_id " + std::to_string(ToInteger(change.speaker_id)) +
                     " exceeds the limit of " + std::to_string(kMaxSpeakerFilters) + " filters");
  }
  std::erase_if(volumes_, [&](const auto& entry) { return entry.speaker_id == change.speaker_id; });
  if (change.IsDefault()) return {};
  if (volumes_.size() == kMaxSpeakerVolumes) {
    return MakeError("speaker_id " + std::to_string(ToInteger(change.speaker_id)) +
                     " exceeds the limit of " + std::to_string(kMaxSpeakerVolumes) + " volumes");
  }
  volumes_.push_back(change);
  return {};
}

Result<> Preferences::ApplyChange(const BlockChange& change) {
  if (change.is_blocked && blocked_.size() == kMaxClientBlocks &&
      !std::ranges::binary_search(blocked_, change.player_id)) {
    return MakeError("player_id " + std::to_string(ToInteger(change.player_id)) +
                     " exceeds the limit of " + std::to_string(kMaxClientBlocks) + " blocks");
  }
  if (SetMembership(blocked_, change.player_id, change.is_blocked)) merged_blocks_ = nullptr;
  SetMembership(inaudible_, change.player_id, change.is_blocked && !change.is_audible);
  return {};
}

bool Preferences::IsApplied(const SpeakerVolume& change) const {
  return change == GetVolume(change.speaker_id);
}

SpeakerVolume Preferences::GetVolume(PlayerId speaker_id) const {
  const auto entry = std::ranges::find(volumes_, speaker_id, &SpeakerVolume::speaker_id);
  return entry != volumes_.end() ? *entry : SpeakerVolume{speaker_id};
}

bool Preferences::IsApplied(const BlockChange& change) const {
  return change.is_blocked == std::ranges::binary_search(blocked_, change.player_id);
}

const SharedBlockList& Preferences::MergeBlocks(const std::vector<PlayerId>& signed_blocks) {
  if (merged_blocks_ && signed_blocks == signed_blocks_) return merged_blocks_;
  signed_blocks_ = signed_blocks;
  std::vector<PlayerId> players = blocked_;
  players.insert(players.end(), signed_blocks.begin(), signed_blocks.end());
  merged_blocks_ = MakeBlockList(std::move(players));
  return merged_blocks_;
}

}  // namespace localemix
