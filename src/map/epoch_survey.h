#pragma once

#include <absl/container/flat_hash_set.h>

#include "map/locale_map.h"
#include "peer/peer_network.h"

namespace localemix {

// Tracks which servers have told a starting mixer their epoch. Without a control quorum, that is
// the only evidence that a map from a disk or a peer is the newest one.
class EpochSurvey {
 public:
  explicit EpochSurvey(const PeerNetwork& network)
      : network_(network), respondents_{network.GetLocalId()} {}

  void RecordReply(NodeId sender) { respondents_.insert(sender); }
  bool HasReplied(NodeId id) const { return respondents_.contains(id); }

  // True if every member of `map` has replied or failed, and most active mixers have replied. A
  // minority may be partitioned from a quorum that has committed later epochs.
  bool IsComplete(const LocaleMap& map) const {
    size_t mixer_count = 0;
    size_t reply_count = 0;
    for (const Member& member : map.GetMembers()) {
      const bool has_replied = HasReplied(member.id);
      if (!has_replied && network_.GetStatus(member.id) != PeerStatus::kFailed) return false;
      if (member.role != MemberRole::kMixer || member.state != MemberState::kActive) continue;
      ++mixer_count;
      if (has_replied) ++reply_count;
    }
    return 2 * reply_count > mixer_count;
  }

 private:
  const PeerNetwork& network_;
  absl::flat_hash_set<NodeId> respondents_;
};

}  // namespace localemix
