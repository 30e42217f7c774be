#include "server/etcd_status_service.h"

#include <fmt/format.h>
#include <httplib.h>

#include <future>

#include "base/serialization.h"
#include "base/text.h"
#include "net/file_descriptor.h"
#include "net/socket_address.h"
#include "server/http_client.h"
#include "server/secrets.h"

namespace localemix {
namespace {

constexpr char kStatusPath[] = "/v1/status";

Result<EtcdStatus> FetchStatus(const HttpCall& call) {
  const Result<HttpResponse> response = SendHttpRequest(call);
  if (!response) return MakeError(response.error());
  EtcdStatus status;
  if (response->status != 200 || !Deserialize(ToByteView(response->body), status)) {
    return MakeError(fmt::format("HTTP status {}: {}", response->status, response->body));
  }
  return status;
}

// httplib's default, SO_REUSEPORT, would let a second supervisor of the member bind the same port.
void SetSocketOptions(int socket) {
  const int is_enabled = 1;
  setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
}

}  // namespace

EtcdStatusServer::EtcdStatusServer(const std::filesystem::path& secrets_directory,
                                   std::function<Result<EtcdStatus>()> get_status)
    : secrets_directory_(secrets_directory),
      server_(std::make_unique<httplib::SSLServer>(
          (secrets_directory / kEtcdMemberCertificateFile).c_str(),
          (secrets_directory / kEtcdMemberKeyFile).c_str(),
          (secrets_directory / kCaCertificateFile).c_str())) {
  server_->set_socket_options(SetSocketOptions).set_tcp_nodelay(true);
  server_->Get(kStatusPath, [get_status = std::move(get_status)](
                                const httplib::Request& /*request*/, httplib::Response& response) {
    const Result<EtcdStatus> status = get_status();
    if (!status) {
      response.status = 500;
      return response.set_content(status.error(), "text/plain");
    }
    const Bytes body = Serialize(*status);
    response.set_content(std::string(body.begin(), body.end()), "application/octet-stream");
  });
}

EtcdStatusServer::~EtcdStatusServer() { server_->stop(); }

Result<> EtcdStatusServer::Start(const Address& address) {
  if (!server_->is_valid()) {
    return MakeError(fmt::format("cannot load {} and {} from {}", kEtcdMemberCertificateFile,
                                 kEtcdMemberKeyFile, secrets_directory_.string()));
  }
  if (!server_->bind_to_port(FormatHost(address), address.port)) {
    return MakeSystemError("cannot bind TCP address " + FormatAddress(address));
  }
  thread_ = std::jthread([this] { server_->listen_after_bind(); });
  while (!server_->is_running()) std::this_thread::yield();  // Until then, stop() has no effect.
  return {};
}

std::vector<Result<EtcdStatus>> FetchEtcdStatuses(const EtcdSettings& settings) {
  std::vector<std::future<Result<EtcdStatus>>> requests;
  for (const EtcdMember& member : settings.members) {
    const HttpCall call{.server = member.supervisor_address,
                        .path = kStatusPath,
                        .timeout = 2s,
                        .secrets_directory = settings.secrets_directory};
    requests.push_back(std::async(std::launch::async, FetchStatus, call));
  }
  std::vector<Result<EtcdStatus>> statuses;
  statuses.reserve(requests.size());
  for (auto& request : requests) statuses.push_back(request.get());
  return statuses;
}

}  // namespace localemix
