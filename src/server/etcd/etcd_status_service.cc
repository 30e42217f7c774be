#include "server/etcd/etcd_status_service.h"

#include <fmt/format.h>
#include <httplib.h>

#include "base/serialization.h"
#include "base/text.h"
#include "net/file_descriptor.h"
#include "net/socket_address.h"
#include "server/config/secrets.h"
#include "server/http/http_client.h"
#include "server/process/concurrent_tasks.h"

namespace localemix {
namespace {

constexpr char kStatusPath[] = "/v1/status";
constexpr char kImagePath[] = "/v1/image";

template <typename T>
Result<T> FetchValue(const EtcdSettings& settings, size_t member_index, const std::string& path) {
  const Result<HttpResponse> response =
      SendHttpRequest({.server = settings.members[member_index].supervisor_address,
                       .path = path,
                       .timeout = 2s,
                       .secrets_directory = settings.secrets_directory});
  if (!response) return MakeError(response.error());
  T value;
  if (response->status != 200 || !Deserialize(ToByteView(response->body), value)) {
    return MakeError(fmt::format("invalid response of {} to {}, with HTTP status {}",
                                 settings.members[member_index].name, path, response->status));
  }
  return value;
}

void SetBody(httplib::Response& response, ByteView body) {
  response.set_content(ToStringView(body).data(), body.size(), "application/octet-stream");
}

// httplib's default, SO_REUSEPORT, would let a second supervisor of the member bind the same port.
void SetSocketOptions(int socket) {
  const int is_enabled = 1;
  setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
}

}  // namespace

EtcdStatusServer::EtcdStatusServer(const std::filesystem::path& secrets_directory)
    : secrets_directory_(secrets_directory),
      server_(std::make_unique<httplib::SSLServer>(
          (secrets_directory / kEtcdMemberCertificateFile).c_str(),
          (secrets_directory / kEtcdMemberKeyFile).c_str(),
          (secrets_directory / kCaCertificateFile).c_str())) {
  server_->set_socket_options(SetSocketOptions).set_tcp_nodelay(true);
  server_->Get(kStatusPath,
               [this](const httplib::Request& /*request*/, httplib::Response& response) {
                 const std::lock_guard lock(mutex_);
                 SetBody(response, Serialize(status_));
               });
  server_->Get(kImagePath, [this](const httplib::Request& request, httplib::Response& response) {
    const auto member_id = ParseInteger<uint64_t>(request.get_param_value("member_id"));
    const std::lock_guard lock(mutex_);
    if (member_id && FindImageSource({status_}, *member_id)) return SetBody(response, image_);
    response.status = 404;
  });
}

EtcdStatusServer::~EtcdStatusServer() { server_->stop(); }

Result<> EtcdStatusServer::Bind(const Address& address) {
  if (!server_->is_valid()) {
    return MakeError(fmt::format("cannot load {} and {} from {}", kEtcdMemberCertificateFile,
                                 kEtcdMemberKeyFile, secrets_directory_.string()));
  }
  if (!server_->bind_to_port(FormatHost(address), address.port)) {
    return MakeSystemError("cannot bind TCP address " + FormatAddress(address));
  }
  return {};
}

void EtcdStatusServer::Start() {
  thread_ = std::jthread([this] { server_->listen_after_bind(); });
  while (!server_->is_running()) std::this_thread::yield();  // Until then, stop() has no effect.
}

void EtcdStatusServer::PublishStatus(const EtcdStatus& status) {
  const std::lock_guard lock(mutex_);
  status_ = status;
  if (status.image_member_ids.empty()) image_ = Bytes();
}

void EtcdStatusServer::PublishImage(const EtcdStatus& status, const EtcdImage& image) {
  const std::lock_guard lock(mutex_);
  status_ = status;
  image_ = Serialize(image);
}

EtcdStatuses FetchEtcdStatuses(const EtcdSettings& settings) {
  EtcdStatuses statuses(settings.members.size());
  RunConcurrentTasks(statuses.size(), statuses.size(), [&](size_t index, size_t /*thread*/) {
    statuses[index] = FetchValue<EtcdStatus>(settings, index, kStatusPath);
  });
  return statuses;
}

Result<EtcdImage> FetchEtcdImage(const EtcdSettings& settings, size_t source_index,
                                 uint64_t member_id) {
  return FetchValue<EtcdImage>(settings, source_index,
                               fmt::format("{}?member_id={}", kImagePath, member_id));
}

}  // namespace localemix
