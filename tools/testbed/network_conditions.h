#pragma once

#include <map>

#include "base/bounded_vector.h"
#include "base/random.h"
#include "testbed/run_plan.h"

namespace localemix {

// One direction of one link.
struct Link {
  Duration delay{};
  Duration jitter{};  // The bound of a uniform extra delay.
  double loss_percent = 0;
  double duplicate_percent = 0;

  // Returns the delay of each copy of a datagram that arrives: none if it is lost.
  BoundedVector<Duration, 2> DrawDelays(Random& random) const;
};

// The latency matrix with the network faults that are in force.
class NetworkConditions {
 public:
  explicit NetworkConditions(const RunPlan& plan);

  // Each takes any action, and ignores those that do not change a link.
  void ApplyNodeFault(NodeId node_id, const Fault& fault);
  void ApplyLinkFault(const Fault& fault);

  Link GetServerLink(NodeId source, NodeId destination) const;
  // Applies to both directions. `access` is the player's last mile.
  Link GetClientLink(size_t city_index, const Link& access, NodeId mixer_id) const;
  // True from a kill or wipe until the restart.
  bool IsDown(NodeId node_id) const { return nodes_[ToInteger(node_id)].is_down; }
  // True while a kLose is in force.
  bool IsLossy(NodeId node_id) const { return nodes_[ToInteger(node_id)].is_lossy; }
  std::optional<double> GetPacketLimitPercent(NodeId node_id) const {
    return nodes_[ToInteger(node_id)].packet_limit_percent;
  }

 private:
  struct NodeFaults {
    Link all_links;
    double sent_loss_percent = 0;  // To other servers.
    double received_loss_percent = 0;
    std::optional<double> packet_limit_percent;
    bool is_lossy = false;
    bool is_down = false;
  };

  Link GetCityLink(size_t city_index, size_t other_city_index) const;

  const RunPlan* plan_;
  std::vector<NodeFaults> nodes_;                         // Indexed by NodeId.
  std::map<std::pair<size_t, size_t>, Link> city_links_;  // The lower city index is first.
};

}  // namespace localemix
