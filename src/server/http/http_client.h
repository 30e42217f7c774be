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
  Duration timeout = 5s;        // For each read and write.
  // Verifies the server if RequiresTls(server). Empty: the system's certificate authorities.
  std::filesystem::path ca_file;
  // Turn it off only if the request has no secret, and does not leave this machine.
  bool verifies_server = true;
  // If set, the call uses TLS with the CA and the etcd client certificate of this directory.
  std::filesystem::path secrets_directory;
  // For each of the TCP and TLS handshakes. Allows one retransmission, and lets a client try a
  // third server within the admin API's retry time.
  Duration connection_timeout = 2s;
};

struct HttpFailure {
  std::string message;
  bool may_have_arrived = false;  // The server accepted the connection.
};
using HttpResult = tl::expected<HttpResponse, HttpFailure>;

// A blocking client of one server, which keeps its connection between calls. Not thread-safe.
class HttpClient {
 public:
  HttpClient();
  ~HttpClient();

  // Fails only if no response arrives, and never repeats a request.
  HttpResult SendRequest(const HttpCall& call);
  // Call before changing the server or the certificates.
  void CloseConnection();

 private:
  class Connection;
  std::unique_ptr<Connection> connection_;
};

// Makes one request on a new connection.
Result<HttpResponse> SendHttpRequest(const HttpCall& call);

}  // namespace localemix
