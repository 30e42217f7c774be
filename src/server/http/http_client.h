#pragma once

#include <filesystem>
#include <string>

#include "base/time.h"
#include "server/http/http_server.h"

namespace localemix {

struct HttpCall {
  Address server;
  HttpMethod method = HttpMethod::kGet;
  std::string path;
  std::string body;  // JSON.
  std::string bearer_token;
  std::string idempotency_key;  // Optional.
  Duration timeout = 5s;        // For each read and write. Connecting gets at most 2 s.
  // Verifies the server if RequiresTls(server). Empty: the system's certificate authorities.
  std::filesystem::path ca_file;
  // If set, the call uses TLS with the CA and the etcd client certificate of this directory.
  std::filesystem::path secrets_directory;
};

// Makes one request on a new connection. Fails only if no response arrives.
Result<HttpResponse> SendHttpRequest(const HttpCall& call);

struct HttpFailure {
  std::string message;
  bool may_have_arrived = false;  // The server may have received the request.
};
using HttpResult = tl::expected<HttpResponse, HttpFailure>;

// As SendHttpRequest, for a caller that retries.
HttpResult AttemptHttpRequest(const HttpCall& call);

}  // namespace localemix
