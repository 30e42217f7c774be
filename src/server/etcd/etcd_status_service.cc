#include "server/etcd/etcd_status_service.h"

#include <fmt/format.h>

#include "base/serialization.h"
#include "base/text.h"
#include "server/config/secrets.h"
#include "server/http/http_client.h"
#include "server/process/concurrent_tasks.h"

namespace localemix {
namespace {

constexpr char kStatusPath[] = "/v2/status";
constexpr char kVersion1StatusPath[] = "/v1/status";
constexpr char kImagePath[] = "/v1/image";

// What the supervisors of the previous release exchange, and so both sides of a rolling upgrade.
struct Version1Status : EtcdStatus {
  LOCALEMIX_FIELDS(state, member_id, log, image_member_ids)
};

Result<HttpResponse> SendGetRequest(const EtcdSettings& settings, size_t member_index,
                                    const std::string& path) {
  return SendHttpRequest({.server = settings.members[member_index].supervisor_address,
                          .path = path,
                          .timeout = 2s,
                          .secrets_directory = settings.secrets_directory});
}

template <typename T>
Result<T> DecodeResponse(const Result<HttpResponse>& response) {
  if (!response) return MakeError(response.error());
  T value;
  if (response->status != 200 || !Deserialize(ToByteView(response->body), value)) {
    return MakeError(fmt::format("invalid response with HTTP status {}", response->status));
  }
  return value;
}

Result<EtcdStatus> FetchEtcdStatus(const EtcdSettings& settings, size_t member_index) {
  const Result<HttpResponse> response = SendGetRequest(settings, member_index, kStatusPath);
  if (!response || response->status == 200 || response->status == 503) {
    return DecodeResponse<EtcdStatus>(response);
  }
  return DecodeResponse<Version1Status>(
      SendGetRequest(settings, member_index, kVersion1StatusPath));
}

HttpResponse MakeBinaryResponse(ByteView body) {
  return {.body = std::string(ToStringView(body)), .content_type = "application/octet-stream"};
}

}  // namespace

// Certificates authenticate the clients, so nobody knows the bearer token.
EtcdStatusServer::EtcdStatusServer() : server_(GenerateBearerToken()) {
  const auto add_status_route = [this](const char* path, Bytes (*encode)(const EtcdStatus&)) {
    const auto get_status = [this, encode](const HttpRequest& /*request*/) {
      const std::lock_guard lock(mutex_);
      return status_ ? MakeBinaryResponse(encode(*status_))
                     : MakeHttpError(503, "reading the disk");
    };
    server_.AddRoute(HttpMethod::kGet, path, get_status, HttpAccess::kPublic);
  };
  add_status_route(kStatusPath, Serialize<EtcdStatus>);
  add_status_route(kVersion1StatusPath,
                   [](const EtcdStatus& status) { return Serialize(Version1Status{status}); });
  const auto get_image = [this](const HttpRequest& request) {
    const auto member_id = ParseInteger<uint64_t>(request.path_parameters[0]);
    const std::lock_guard lock(mutex_);
    return member_id && status_ && FindImageSource({*status_}, *member_id)
               ? MakeBinaryResponse(image_)
               : MakeHttpError(404, "no image is offered to this member");
  };
  server_.AddRoute(HttpMethod::kGet, fmt::format("{}/(.+)", kImagePath), get_image,
                   HttpAccess::kPublic);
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
    statuses[index] = FetchEtcdStatus(settings, index);
  });
  return statuses;
}

Result<EtcdImage> FetchEtcdImage(const EtcdSettings& settings, size_t source_index,
                                 uint64_t member_id) {
  return DecodeResponse<EtcdImage>(
      SendGetRequest(settings, source_index, fmt::format("{}/{}", kImagePath, member_id)));
}

}  // namespace localemix
