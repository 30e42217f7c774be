#pragma once

#include <optional>
#include <vector>

#include "mixer/mixer_view.h"

namespace localemix {

// Names the mixer that a join should ask instead of this one.
class JoinReferrer {
 public:
  explicit JoinReferrer(const MixerView& view) : view_(view) {}

  // The mixer of this site that has the voices near the player, or its substitute if that lacks
  // room. Nullopt for this mixer.
  std::optional<Address> FindOwner(const PlayerState& state) const;
  // A mixer that accepts joins, in the nearest site that has one.
  std::optional<Address> FindMixerWithRoom(PlayerId player_id);

 private:
  bool HasSpareRoom(NodeId mixer_id) const;
  void UpdateCandidates();

  const MixerView& view_;
  std::vector<MixerEndpoint> candidates_;  // Equally good ones, as of `view_version_`.
  std::optional<uint64_t> view_version_;
};

}  // namespace localemix
