#pragma once

#include <mutex>

#include "server/http/http_client.h"
#include "testbed/testbed.h"

namespace localemix {

using TraceClock = std::function<Duration()>;

// Asks the controllers and etcd members, past the link emulator, which of them leads. Thread-safe.
class LeaderTracker {
 public:
  LeaderTracker(const RunPlan& plan, std::string admin_token, TraceClock read_time);

  // Both block for a fraction of a second on each member that does not answer.
  void PollControllers();
  void PollEtcdMembers();
  // Moves etcd's leadership to the site of the leading controller, so that one fault hits both.
  void ColocateLeaders();

  // Sets each leader or, during an election, the previous one.
  void GetLeaders(ClusterObservation& observation) const;
  // The versions of the map that controllers were seen to hold.
  std::vector<EpochEvent> GetAppliedEvents() const;

 private:
  Result<HttpResponse> CallEtcd(size_t member_index, std::string path, std::string body) const;

  const RunPlan& plan_;
  std::vector<ProcessLayout> controllers_;
  std::vector<ProcessLayout> etcd_members_;  // In the sites of `controllers_`.
  std::string admin_token_;
  TraceClock read_time_;
  std::atomic<size_t> controller_index_ = 0;
  std::atomic<size_t> etcd_index_ = 0;
  mutable std::mutex mutex_;
  std::map<NodeId, std::vector<EpochEvent>> applied_events_;
};

}  // namespace localemix
