#pragma once

// How the supervisors of etcd members exchange their status and a founder's image: over HTTPS with
// client certificates.

#include <mutex>

#include "server/etcd/etcd_image.h"
#include "server/etcd/etcd_recovery.h"
#include "server/http/http_server.h"

namespace localemix {

class EtcdStatusServer {
 public:
  EtcdStatusServer();

  // Fails if another supervisor of this member runs. Requests fail until the first PublishStatus.
  Result<Address> Start(const Address& address, const std::filesystem::path& secrets_directory) {
    return server_.StartWithMutualTls(address, secrets_directory);
  }

  // Also discards the image if `status` offers none.
  void PublishStatus(const EtcdStatus& status);
  // Serves `image` to the members that `status.image_member_ids` lists.
  void PublishImage(const EtcdStatus& status, const EtcdImage& image);

 private:
  std::mutex mutex_;  // Guards the next two.
  std::optional<EtcdStatus> status_;
  Bytes image_;
  HttpServer server_;
};

// Asks the supervisors of all `settings.members` at once.
EtcdStatuses FetchEtcdStatuses(const EtcdSettings& settings);

// Fails unless `settings.members[source_index]` still offers an image for `member_id`.
Result<EtcdImage> FetchEtcdImage(const EtcdSettings& settings, size_t source_index,
                                 uint64_t member_id);

}  // namespace localemix
