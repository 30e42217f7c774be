#pragma once

#include <optional>
#include <vector>

#include "base/rate_limiter.h"
#include "mixer/mixer_view.h"

namespace localemix {

// Names the mixer that a join should ask instead of this one.
class JoinReferrer {
 public:
  explicit JoinReferrer(const MixerView& view) : view_(view) {}

  // Whether a join should start on its owner, instead of moving there by a handover. Call once for
  // each join that this mixer could admit.
  bool NeedsReferral(TimePoint now, const AttachRequest& request);
  // The other mixer of this site that has the voices near the player, if it has room.
  std::optional<Address> FindOwner(const PlayerState& state) const;
  // A mixer that accepts joins, in the nearest site that has one.
  std::optional<Address> FindMixerWithRoom(PlayerId player_id);

 private:
  bool HasSpareRoom(NodeId mixer_id) const;
  void UpdateCandidates();

  const MixerView& view_;
  RateLimiter surge_limiter_{250ms, 4};    // Joins beyond it are a surge.
  std::vector<MixerEndpoint> candidates_;  // Equally good ones, as of `view_version_`.
  std::optional<uint64_t> view_version_;
};

}  // namespace localemix
