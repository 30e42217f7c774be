#pragma once

#include <map>
#include <span>

#include "peer/peer_network.h"

namespace localemix {

// Exchanges free capacity with the other mixers, so that referrals, standbys and handovers go only
// where they fit. A mixer that has advertised nothing counts as having room.
class PeerCapacities {
 public:
  struct Advertisement {
    uint32_t free_count = UINT32_MAX;
    bool accepts_joins = true;
    bool is_unfit = false;
    float cost_scale = 1;  // See FitnessMonitor::GetCostScale.
    LOCALEMIX_FIELDS(free_count, accepts_joins, is_unfit, cost_scale)
  };
  // Of the active, reachable mixers that have advertised.
  struct Summary {
    uint64_t free_count = 0;
    double median_cost_scale = 1;
  };

  explicit PeerCapacities(PeerNetwork& network);

  // Call about every 100 ms. Each call sends to a part of the mixers among `members`, or to all of
  // them if the fitness has changed.
  void AdvertiseCapacity(NodeId own_id, std::span<const Member> members,
                         const Advertisement& advertisement);
  Summary SummarizePeers(std::span<const Member> members) const;

  bool HasRoom(NodeId mixer_id) const { return GetPeer(mixer_id).advertised.free_count > 0; }
  bool IsUnfit(NodeId mixer_id) const { return GetPeer(mixer_id).advertised.is_unfit; }
  bool AcceptsJoins(NodeId mixer_id) const { return GetPeer(mixer_id).advertised.accepts_joins; }

  // Forgets the counted standbys. This mixer fails together with `site_mixer_count - 1` others, so
  // it may plan with only that share of a peer's free capacity.
  void ResetStandbys(size_t site_mixer_count);
  // Counts `change` more of this mixer's listeners as having their standby on `mixer_id`.
  void AddStandbys(NodeId mixer_id, int change) { peers_[mixer_id].standby_count += change; }
  // The used part of that share, with one more standby. Above 1, its failover would not fit.
  double GetStandbyFill(NodeId mixer_id) const;

 private:
  struct Peer {
    Advertisement advertised;
    int standby_count = 0;
  };

  Peer GetPeer(NodeId mixer_id) const;

  PeerNetwork& network_;
  std::map<NodeId, Peer> peers_;
  size_t site_mixer_count_ = 1;
  size_t call_count_ = 0;
  bool was_unfit_ = false;  // In the last advertisement.
};

}  // namespace localemix
