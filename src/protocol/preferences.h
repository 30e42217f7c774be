#pragma once

#include <vector>

#include "protocol/control_messages.h"

namespace localemix {

// A player's own volumes and blocks. The client holds the original, and each attachment a copy.
class Preferences {
 public:
  // Both leave the preferences unchanged on an error.
  Result<> ApplyChange(const SpeakerVolume& change);
  Result<> ApplyChange(const BlockChange& change);

  // Only the volumes that differ from 1.
  const std::vector<SpeakerVolume>& GetVolumes() const { return volumes_; }
  const std::vector<PlayerId>& GetBlockedPlayers() const { return blocked_; }

 private:
  std::vector<SpeakerVolume> volumes_;
  std::vector<PlayerId> blocked_;
};

}  // namespace localemix
