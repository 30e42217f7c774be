#pragma once

#include <atomic>
#include <memory>
#include <thread>

#include "sdk/client_handle.h"
#include "sdk/platform.h"

namespace localemix {

// Drives a VoiceSession with a thread, a socket and the host's clock.
class NetworkClient final : public localemix_client {
 public:
  // Throws std::system_error if no thread is available.
  NetworkClient(const VoiceSessionConfig& config, std::unique_ptr<ClientSocket> socket);
  ~NetworkClient() override;

 private:
  void RunNetworkThread();
  void ReceiveDatagrams();

  std::unique_ptr<ClientSocket> socket_;
  std::atomic<bool> is_stopping_ = false;
  std::thread thread_;
};

}  // namespace localemix
