#pragma once

#include <string>
#include <vector>

#include "base/bytes.h"
#include "server/etcd/etcd_client.h"

namespace localemix {

std::string FormatEtcdUrl(const Address& address);

// A member as etcd itself lists it.
struct RaftMember {
  uint64_t id = 0;
  std::string peer_url;
  bool is_learner = false;
  LOCALEMIX_FIELDS(id, peer_url, is_learner)
};
using RaftMembers = std::vector<RaftMember>;

// Returns null if no member has `peer_address`.
const RaftMember* FindRaftMember(const RaftMembers& members, const Address& peer_address);

// The membership API of one etcd member. Each call blocks for at most a few seconds, and returns
// the members after its change. Not thread-safe.
class EtcdMembership {
 public:
  EtcdMembership(const Address& client_address, const std::filesystem::path& secrets_directory);

  // True if a linearizable read succeeds, which it never does on a learner. ListMembers then
  // reflects every earlier change.
  bool HasQuorum();
  // True once the member has applied every entry that was committed before its start.
  bool HasCaughtUp();

  Result<RaftMembers> ListMembers();
  Result<RaftMembers> RemoveMember(uint64_t id);
  Result<RaftMembers> AddLearner(const Address& peer_address);
  Result<RaftMembers> PromoteLearner(uint64_t id);
  Result<RaftMembers> SetVoterAddress(uint64_t id, const Address& peer_address);

  EtcdClient& GetClient() { return client_; }

 private:
  Result<RaftMembers> CallMemberApi(const std::string& action, const nlohmann::json& request);

  EtcdClient client_;
};

}  // namespace localemix
