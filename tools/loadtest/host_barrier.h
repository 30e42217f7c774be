#pragma once

#include "loadtest/host_layout.h"
#include "net/file_descriptor.h"

namespace localemix {

// TCP connections from each load host to the first. Every host makes the same sequence of calls,
// which exchange values and never instructions. With one host, nothing is opened.
class HostBarrier {
 public:
  // Waits for every host. A host must prove the secret and the run description of `config`.
  static Result<HostBarrier> Connect(const HostConfig& config);

  // On the first host, calls `merge(value, other)` with the value of each other host, in order.
  template <typename T, typename Merge>
  Result<> GatherValue(T& value, const Merge& merge) {
    if (!is_first_host_) return WriteMessage(peers_.front(), Serialize(value));
    for (const Peer& peer : peers_) {
      T other{};
      LOCALEMIX_RETURN_IF_ERROR(ReadValue(peer, other));
      merge(value, std::move(other));
    }
    return {};
  }

  // Replaces `value` with that of the first host.
  template <typename T>
  Result<> BroadcastValue(T& value) {
    if (!is_first_host_) return ReadValue(peers_.front(), value);
    const Bytes message = Serialize(value);
    for (const Peer& peer : peers_) LOCALEMIX_RETURN_IF_ERROR(WriteMessage(peer, message));
    return {};
  }

 private:
  struct Peer {
    size_t host_index = 0;
    FileDescriptor socket;
  };

  Result<> AcceptPeers(const HostConfig& config);
  Result<> ConnectToFirstHost(const HostConfig& config);

  template <typename T>
  static Result<> ReadValue(const Peer& peer, T& value, size_t max_size = UINT32_MAX) {
    return ReadMessage(peer, max_size).and_then([&](const Bytes& message) -> Result<> {
      if (Deserialize(message, value)) return {};
      return MakeError("host " + std::to_string(peer.host_index) + " sent a malformed message");
    });
  }
  static Result<Bytes> ReadMessage(const Peer& peer, size_t max_size);
  static Result<> WriteMessage(const Peer& peer, ByteView message);

  bool is_first_host_ = true;
  std::vector<Peer> peers_;
};

}  // namespace localemix
