#pragma once

// How the supervisors of etcd members exchange their status and a founder's image: over HTTPS with
// client certificates.

#include <memory>
#include <mutex>
#include <thread>

#include "server/etcd/etcd_image.h"
#include "server/etcd/etcd_recovery.h"

namespace httplib {
class SSLServer;
}

namespace localemix {

class EtcdStatusServer {
 public:
  explicit EtcdStatusServer(const std::filesystem::path& secrets_directory);
  ~EtcdStatusServer();

  // Fails if another supervisor of this member runs. Requests wait until Start.
  Result<> Bind(const Address& address);
  void Start();

  // Also discards the image if `status` offers none.
  void PublishStatus(const EtcdStatus& status);
  // Serves `image` to the members that `status.image_member_ids` lists.
  void PublishImage(const EtcdStatus& status, const EtcdImage& image);

 private:
  std::filesystem::path secrets_directory_;
  std::mutex mutex_;  // Guards the next two.
  EtcdStatus status_;
  Bytes image_;
  std::unique_ptr<httplib::SSLServer> server_;
  std::jthread thread_;
};

// Asks the supervisors of all `settings.members` at once.
EtcdStatuses FetchEtcdStatuses(const EtcdSettings& settings);

// Fails unless `settings.members[source_index]` still offers an image for `member_id`.
Result<EtcdImage> FetchEtcdImage(const EtcdSettings& settings, size_t source_index,
                                 uint64_t member_id);

}  // namespace localemix
