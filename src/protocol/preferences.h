#pragma once

#include <vector>

#include "protocol/control_messages.h"

namespace localemix {

// Returns the SpeakerVolume::cutoff_frequency for a `frequency` in Hz, which may be 0.
Result<uint16_t> RoundCutoffFrequency(float frequency);

// A player's own volumes, filters and blocks. The client holds the original, and each attachment a
// copy.
class Preferences {
 public:
  // Both leave the preferences unchanged on an error.
  Result<> ApplyChange(const SpeakerVolume& change);
  Result<> ApplyChange(const BlockChange& change);
  // Whether ApplyChange would change nothing.
  bool IsApplied(const SpeakerVolume& change) const;
  bool IsApplied(const BlockChange& change) const;

  SpeakerVolume GetVolume(PlayerId speaker_id) const;
  // Only those that differ from the default.
  const std::vector<SpeakerVolume>& GetVolumes() const { return volumes_; }
  // Ascending. Without those that are audible.
  const std::vector<PlayerId>& GetBlockedPlayers() const { return inaudible_; }
  // Returns the union of all blocks with `signed_blocks`, which is cached until either changes.
  const SharedBlockList& MergeBlocks(const std::vector<PlayerId>& signed_blocks);

 private:
  std::vector<SpeakerVolume> volumes_;
  std::vector<PlayerId> blocked_;
  std::vector<PlayerId> inaudible_;      // A subset of `blocked_`.
  std::vector<PlayerId> signed_blocks_;  // Those in `merged_blocks_`.
  SharedBlockList merged_blocks_;
};

}  // namespace localemix
