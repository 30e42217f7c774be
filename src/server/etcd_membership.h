#pragma once

#include <filesystem>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "base/address.h"

namespace localemix {

std::string FormatEtcdUrl(const Address& address);

// A member as etcd itself lists it.
struct RaftMember {
  std::string id;
  std::string peer_url;
  bool is_learner = false;
};
using RaftMembers = std::vector<RaftMember>;

// The membership API of one etcd member. Each call blocks for at most a few seconds, and returns
// the members after its change.
class EtcdMembership {
 public:
  EtcdMembership(const Address& client_address, std::filesystem::path secrets_directory)
      : client_address_(client_address), secrets_directory_(std::move(secrets_directory)) {}

  // True if a linearizable read succeeds, which it never does on a learner. ListMembers then
  // reflects every earlier change.
  bool HasQuorum() const;

  Result<RaftMembers> ListMembers() const;
  Result<RaftMembers> RemoveMember(const std::string& id) const;
  Result<RaftMembers> AddLearner(const std::string& peer_url) const;
  // Fails until the learner has caught up with the leader.
  Result<RaftMembers> PromoteLearner(const std::string& id) const;

 private:
  Result<std::string> CallApi(const std::string& path, const nlohmann::json& request) const;
  Result<RaftMembers> CallMemberApi(const std::string& action, const nlohmann::json& request) const;

  Address client_address_;
  std::filesystem::path secrets_directory_;
};

}  // namespace localemix
