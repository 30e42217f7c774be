#pragma once

// How the supervisors of etcd members exchange their status: over HTTPS with client certificates.

#include <functional>
#include <memory>
#include <thread>

#include "server/etcd_recovery.h"
#include "server/settings.h"

namespace httplib {
class SSLServer;
}

namespace localemix {

class EtcdStatusServer {
 public:
  // Calls `get_status` on the server's threads.
  EtcdStatusServer(const std::filesystem::path& secrets_directory,
                   std::function<Result<EtcdStatus>()> get_status);
  ~EtcdStatusServer();

  Result<> Start(const Address& address);

 private:
  std::filesystem::path secrets_directory_;
  std::unique_ptr<httplib::SSLServer> server_;
  std::jthread thread_;
};

// Asks the supervisors of all `settings.members` at once. The result has their order.
std::vector<Result<EtcdStatus>> FetchEtcdStatuses(const EtcdSettings& settings);

}  // namespace localemix
