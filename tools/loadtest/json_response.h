#pragma once

#include <nlohmann/json.hpp>

#include "controller/admin_command.h"
#include "server/http/http_client.h"

namespace localemix {

// Returns an empty object unless the request succeeded.
inline nlohmann::json ParseResponse(const Result<HttpResponse>& response) {
  if (!response || response->status != 200) return nlohmann::json::object();
  return nlohmann::json::parse(response->body);
}

// `body` is a response of the admin API.
inline MapVersion ReadMapVersion(const nlohmann::json& body) {
  return {body.at("epoch"), std::stoull(body.at("digest").get<std::string>(), nullptr, 16)};
}

}  // namespace localemix
