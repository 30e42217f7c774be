#pragma once

#include <atomic>
#include <memory>
#include <thread>

#include "sdk/client_handle.h"
#include "sdk/client_transport.h"
#include "sdk/host_resolver.h"

namespace localemix {

// Drives a VoiceSession with a thread, sockets and the host's clock.
class NetworkClient final : public localemix_client {
 public:
  // Throws std::system_error if no thread is available.
  NetworkClient(const VoiceSessionConfig& config, std::unique_ptr<ClientTransport> transport,
                HostResolver::Lookup lookup = LookUpHost);
  ~NetworkClient() override;

 private:
  void RunNetworkThread();

  std::unique_ptr<ClientTransport> transport_;
  HostResolver resolver_;
  std::atomic<bool> is_stopping_ = false;
  std::thread thread_;
};

}  // namespace localemix
