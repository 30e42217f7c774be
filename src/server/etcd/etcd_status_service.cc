#include "server/etcd/etcd_status_service.h"

#include <fmt/format.h>

#include "base/serialization.h"
#include "base/text.h"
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

HttpResponse MakeBinaryResponse(ByteView body) {
  return {.body = std::string(ToStringView(body)), .content_type = "application/octet-stream"};
}

}  // namespace

// Certificates authenticate the clients, so nobody knows the bearer token.
EtcdStatusServer::EtcdStatusServer() : server_(GenerateBearerToken()) {
  const auto get_status = [this](const HttpRequest& /*request*/) {
    const std::lock_guard lock(mutex_);
    return status_ ? MakeBinaryResponse(Serialize(*status_))
                   : MakeHttpError(503, "reading the disk");
  };
  const auto get_image = [this](const HttpRequest& request) {
    const auto member_id = ParseInteger<uint64_t>(request.path_parameters[0]);
    const std::lock_guard lock(mutex_);
    return member_id && status_ && FindImageSource({*status_}, *member_id)
               ? MakeBinaryResponse(image_)
               : MakeHttpError(404, "no image is offered to this member");
  };
  server_.AddRoute(HttpMethod::kGet, kStatusPath, get_status, HttpAccess::kPublic);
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
    statuses[index] = FetchValue<EtcdStatus>(settings, index, kStatusPath);
  });
  return statuses;
}

Result<EtcdImage> FetchEtcdImage(const EtcdSettings& settings, size_t source_index,
                                 uint64_t member_id) {
  return FetchValue<EtcdImage>(settings, source_index, fmt::format("{}/{}", kImagePath, member_id));
}

}  // namespace localemix
