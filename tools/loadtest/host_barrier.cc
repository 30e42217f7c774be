#include "loadtest/host_barrier.h"

#include <fmt/format.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <set>

#include "base/text.h"
#include "net/clock.h"
#include "net/socket_address.h"

namespace localemix {
namespace {

constexpr std::chrono::seconds kTimeout = 180s;
constexpr std::chrono::seconds kGreetingTimeout = 5s;

struct Greeting {
  size_t host_index = 0;
  Key proof{};
  LOCALEMIX_FIELDS(host_index, proof)
};

Greeting MakeGreeting(const HostConfig& config, size_t host_index) {
  const std::string context = fmt::format("host {}: {}", host_index, config.run_description);
  return {host_index, DeriveKey(config.secret, ToByteView(context))};
}

void SetTimeout(const FileDescriptor& socket, std::chrono::seconds timeout) {
  const timeval value{.tv_sec = timeout.count()};
  setsockopt(socket.GetValue(), SOL_SOCKET, SO_RCVTIMEO, &value, sizeof(value));
  setsockopt(socket.GetValue(), SOL_SOCKET, SO_SNDTIMEO, &value, sizeof(value));
}

// An accepted socket inherits the options.
FileDescriptor CreateSocket() {
  FileDescriptor result(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int enabled = 1;
  setsockopt(result.GetValue(), IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled));
  setsockopt(result.GetValue(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
  SetTimeout(result, kTimeout);
  return result;
}

// Calls `transfer(offset, remaining_size)`, a send or recv, until `size` bytes have passed.
template <typename Transfer>
Result<> TransferBytes(size_t host_index, size_t size, const Transfer& transfer) {
  for (size_t offset = 0; offset < size;) {
    const ssize_t count = transfer(offset, size - offset);
    if (count == 0)
      return MakeError(fmt::format("host {} ended the run; see its output", host_index));
    if (count < 0 && errno == EINTR) continue;
    if (count < 0 && errno == EAGAIN) errno = ETIMEDOUT;
    if (count < 0) return MakeSystemError(fmt::format("connection to host {}", host_index));
    offset += count;
  }
  return {};
}

}  // namespace

Result<HostBarrier> HostBarrier::Connect(const HostConfig& config) {
  HostBarrier barrier;
  barrier.is_first_host_ = config.index == 0;
  if (config.addresses.size() > 1) {
    LOCALEMIX_RETURN_IF_ERROR(barrier.is_first_host_ ? barrier.AcceptPeers(config)
                                                     : barrier.ConnectToFirstHost(config));
  }
  return barrier;
}

Result<> HostBarrier::AcceptPeers(const HostConfig& config) {
  const uint16_t port = config.addresses.front().port;
  const SocketAddress address = ToSocketAddress(MakeIpv4Address(INADDR_ANY, port));
  const FileDescriptor listener = CreateSocket();
  if (bind(listener.GetValue(), &address.generic, sizeof(address)) != 0 ||
      listen(listener.GetValue(), SOMAXCONN) != 0) {
    return MakeSystemError(fmt::format("listen on TCP port {}", port));
  }

  std::set<size_t> missing_hosts;
  for (size_t index = 1; index < config.addresses.size(); ++index) missing_hosts.insert(index);
  while (!missing_hosts.empty()) {
    Peer peer{0, FileDescriptor(accept4(listener.GetValue(), nullptr, nullptr, SOCK_CLOEXEC))};
    if (!peer.socket.IsValid()) {
      return MakeError(fmt::format("hosts {} did not connect within {} s",
                                   fmt::join(missing_hosts, ", "), kTimeout.count()));
    }
    SetTimeout(peer.socket, kGreetingTimeout);
    Greeting greeting;
    const bool is_accepted = ReadValue(peer, greeting, sizeof(Greeting)) &&
                             greeting.proof == MakeGreeting(config, greeting.host_index).proof &&
                             missing_hosts.contains(greeting.host_index);
    if (!WriteMessage(peer, Serialize(is_accepted)) || !is_accepted) continue;
    SetTimeout(peer.socket, kTimeout);
    missing_hosts.erase(greeting.host_index);
    peers_.push_back({greeting.host_index, std::move(peer.socket)});
  }
  std::ranges::sort(peers_, {}, &Peer::host_index);
  return {};
}

Result<> HostBarrier::ConnectToFirstHost(const HostConfig& config) {
  const SocketAddress address = ToSocketAddress(config.addresses.front());
  const TimePoint deadline = ReadClock() + kTimeout;
  Peer& peer = peers_.emplace_back(Peer{0, CreateSocket()});
  while (connect(peer.socket.GetValue(), &address.generic, sizeof(address)) != 0) {
    if (ReadClock() > deadline) {
      return MakeSystemError("connect to host 0 at " + FormatAddress(config.addresses.front()));
    }
    SleepUntil(ReadClock() + 200ms);
    peer.socket = CreateSocket();
  }
  LOCALEMIX_RETURN_IF_ERROR(WriteMessage(peer, Serialize(MakeGreeting(config, config.index))));
  bool is_accepted = false;
  LOCALEMIX_RETURN_IF_ERROR(ReadValue(peer, is_accepted));
  if (is_accepted) return {};
  return MakeError(fmt::format(
      "host 0 refused --host-index {}: it is taken, or the arguments or --secret-file differ",
      config.index));
}

Result<Bytes> HostBarrier::ReadMessage(const Peer& peer, size_t max_size) {
  const auto read_bytes = [&](void* data, size_t size) {
    return TransferBytes(peer.host_index, size, [&](size_t offset, size_t count) {
      return recv(peer.socket.GetValue(), static_cast<char*>(data) + offset, count, 0);
    });
  };
  uint64_t size = 0;
  LOCALEMIX_RETURN_IF_ERROR(read_bytes(&size, sizeof(size)));
  if (size > max_size) {
    return MakeError(
        fmt::format("host {} sent {} bytes; the limit is {}", peer.host_index, size, max_size));
  }
  Bytes message(size);
  return read_bytes(message.data(), size).map([&] { return std::move(message); });
}

Result<> HostBarrier::WriteMessage(const Peer& peer, ByteView message) {
  const auto write_bytes = [&](const void* data, size_t size) {
    return TransferBytes(peer.host_index, size, [&](size_t offset, size_t count) {
      return send(peer.socket.GetValue(), static_cast<const char*>(data) + offset, count,
                  MSG_NOSIGNAL);
    });
  };
  const uint64_t size = message.size();
  return write_bytes(&size, sizeof(size)).and_then([&] {
    return write_bytes(message.data(), size);
  });
}

}  // namespace localemix
