#include "server/etcd_membership.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "server/http_client.h"

namespace localemix {

std::string FormatEtcdUrl(const Address& address) { return "https://" + FormatAddress(address); }

bool EtcdMembership::HasQuorum() const {
  constexpr char kAnyKeyInBase64[] = "AA==";
  return CallApi("/v3/kv/range", {{"key", kAnyKeyInBase64}}).has_value();
}

Result<RaftMembers> EtcdMembership::ListMembers() const {
  return CallMemberApi("list", nlohmann::json::object());
}

Result<RaftMembers> EtcdMembership::RemoveMember(const std::string& id) const {
  return CallMemberApi("remove", {{"ID", id}});
}

Result<RaftMembers> EtcdMembership::AddLearner(const std::string& peer_url) const {
  return CallMemberApi("add", {{"peerURLs", {peer_url}}, {"isLearner", true}});
}

Result<RaftMembers> EtcdMembership::PromoteLearner(const std::string& id) const {
  return CallMemberApi("promote", {{"ID", id}});
}

Result<std::string> EtcdMembership::CallApi(const std::string& path,
                                            const nlohmann::json& request) const {
  const Result<HttpResponse> response = SendHttpRequest({.server = client_address_,
                                                         .method = HttpMethod::kPost,
                                                         .path = path,
                                                         .body = request.dump(),
                                                         .timeout = 2s,
                                                         .secrets_directory = secrets_directory_});
  if (!response) return MakeError(response.error());
  if (response->status != 200) return MakeError(fmt::format("{}: {}", path, response->body));
  return response->body;
}

Result<RaftMembers> EtcdMembership::CallMemberApi(const std::string& action,
                                                  const nlohmann::json& request) const {
  const Result<std::string> body = CallApi("/v3/cluster/member/" + action, request);
  if (!body) return MakeError(body.error());
  try {
    const nlohmann::json response = nlohmann::json::parse(*body);
    RaftMembers members;
    for (const nlohmann::json& member : response.at("members")) {
      members.push_back(
          {member.at("ID"), member.at("peerURLs").at(0), member.value("isLearner", false)});
    }
    return members;
  } catch (const nlohmann::json::exception& error) {
    return MakeError(fmt::format("invalid response to member {}: {}", action, error.what()));
  }
}

}  // namespace localemix
