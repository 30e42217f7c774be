#include "server/http/http_client.h"

#include <fmt/format.h>
#include <httplib.h>

#include "base/ids.h"
#include "net/socket_address.h"
#include "server/config/secrets.h"

namespace localemix {
namespace {

// Allows one retransmission, and lets a client try a third server within the admin API's retry
// time.
constexpr Duration kMaxConnectionTimeout = 2s;

std::unique_ptr<httplib::ClientImpl> CreateClient(const HttpCall& call) {
  const std::string host = FormatHost(call.server);
  if (!call.secrets_directory.empty()) {
    auto client = std::make_unique<httplib::SSLClient>(
        host, call.server.port, call.secrets_directory / kEtcdClientCertificateFile,
        call.secrets_directory / kEtcdClientKeyFile);
    client->set_ca_cert_path(call.secrets_directory / kCaCertificateFile);
    return client;
  }
  if (!RequiresTls(call.server))
    return std::make_unique<httplib::ClientImpl>(host, call.server.port);
  auto client = std::make_unique<httplib::SSLClient>(host, call.server.port);
  client->set_ca_cert_path(call.ca_file);
  return client;
}

std::string DescribeError(const HttpCall& call, httplib::Error error) {
  if (error == httplib::Error::Connection) return "cannot connect";
  if (error == httplib::Error::SSLLoadingCerts && !call.ca_file.empty()) {
    return "cannot load the certificate authority " + call.ca_file.string();
  }
  if (error == httplib::Error::SSLServerVerification) {
    return "its certificate is expired, for another IP address, or from another authority";
  }
  return httplib::to_string(error);
}

}  // namespace

Result<HttpResponse> SendHttpRequest(const HttpCall& call) {
  return AttemptHttpRequest(call).map_error(
      [](const HttpFailure& failure) { return failure.message; });
}

HttpResult AttemptHttpRequest(const HttpCall& call) {
  const std::unique_ptr<httplib::ClientImpl> client = CreateClient(call);
  if (!client->is_valid()) {
    return tl::make_unexpected(
        HttpFailure{fmt::format("cannot load {} and {} from {}", kEtcdClientCertificateFile,
                                kEtcdClientKeyFile, call.secrets_directory.string())});
  }
  client->set_tcp_nodelay(true);
  client->set_connection_timeout(std::min(call.timeout, kMaxConnectionTimeout));
  client->set_read_timeout(call.timeout);
  client->set_write_timeout(call.timeout);
  client->set_bearer_token_auth(call.bearer_token);

  httplib::Request request;
  request.method = kHttpMethodNames[ToInteger(call.method)];
  request.path = call.path;
  request.body = call.body;
  if (!call.body.empty()) request.set_header("Content-Type", "application/json");
  if (!call.idempotency_key.empty()) request.set_header("Idempotency-Key", call.idempotency_key);
  const httplib::Result response = client->send(request);
  if (!response) {
    const bool was_connected =
        response.error() == httplib::Error::Read || response.error() == httplib::Error::Write;
    return tl::make_unexpected(
        HttpFailure{fmt::format("no response from {}: {}", FormatAddress(call.server),
                                DescribeError(call, response.error())),
                    was_connected});
  }
  return HttpResponse{response->status, response->body, response->get_header_value("Content-Type")};
}

}  // namespace localemix
