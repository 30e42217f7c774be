#include "server/etcd/etcd_membership.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace localemix {
namespace {

// A change takes up to three intercontinental round trips.
constexpr Duration kCallTimeout = 2s;
constexpr char kRangePath[] = "/v3/kv/range";
constexpr char kAnyKeyInBase64[] = "AA==";

}  // namespace

std::string FormatEtcdUrl(const Address& address) { return "https://" + FormatAddress(address); }

const RaftMember* FindRaftMember(const RaftMembers& members, const Address& peer_address) {
  for (const RaftMember& member : members) {
    if (member.peer_url == FormatEtcdUrl(peer_address)) return &member;
  }
  return nullptr;
}

EtcdMembership::EtcdMembership(const Address& client_address,
                               const std::filesystem::path& secrets_directory)
    : client_({{client_address}, secrets_directory, kCallTimeout}) {}

bool EtcdMembership::HasQuorum() {
  return client_.CallMethod(kRangePath, {{"key", kAnyKeyInBase64}}).has_value();
}

// etcd serves clients only after it has applied an entry that it proposes at its start.
bool EtcdMembership::HasCaughtUp() {
  return client_.CallMethod(kRangePath, {{"key", kAnyKeyInBase64}, {"serializable", true}})
      .has_value();
}

Result<RaftMembers> EtcdMembership::ListMembers() {
  return CallMemberApi("list", nlohmann::json::object());
}

Result<RaftMembers> EtcdMembership::RemoveMember(uint64_t id) {
  return CallMemberApi("remove", {{"ID", std::to_string(id)}});
}

Result<RaftMembers> EtcdMembership::AddLearner(const Address& peer_address) {
  return CallMemberApi("add", {{"peerURLs", {FormatEtcdUrl(peer_address)}}, {"isLearner", true}});
}

Result<RaftMembers> EtcdMembership::PromoteLearner(uint64_t id) {
  return CallMemberApi("promote", {{"ID", std::to_string(id)}});
}

Result<RaftMembers> EtcdMembership::SetVoterAddress(uint64_t id, const Address& peer_address) {
  return CallMemberApi("update",
                       {{"ID", std::to_string(id)}, {"peerURLs", {FormatEtcdUrl(peer_address)}}});
}

Result<RaftMembers> EtcdMembership::CallMemberApi(const std::string& action,
                                                  const nlohmann::json& request) {
  const Result<nlohmann::json> body = client_.CallMethod("/v3/cluster/member/" + action, request);
  if (!body) return MakeError(body.error());
  try {
    RaftMembers members;
    for (const nlohmann::json& member : body->at("members")) {
      members.push_back({std::stoull(member.at("ID").get<std::string>()),
                         member.at("peerURLs").at(0), member.value("isLearner", false)});
    }
    return members;
  } catch (const std::exception& error) {
    return MakeError(fmt::format("invalid response to member {}: {}", action, error.what()));
  }
}

}  // namespace localemix
