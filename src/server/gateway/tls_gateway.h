#pragma once

#include <atomic>
#include <map>
#include <set>
#include <thread>

#include "server/gateway/gateway_connection.h"

namespace localemix {

struct TlsGatewayLimits {
  // A client without UDP has a connection to one mixer of each site, and a few more.
  size_t max_connections = 8192;
  // An office behind one IPv4 address or IPv6 /64 prefix is the typical user.
  size_t max_connections_per_host = 1024;
};

struct TlsGatewayStatus {
  uint64_t connection_count = 0;
  uint64_t refused_connections = 0;  // Closed because of a limit.
};

// Serves clients whose network blocks UDP. It listens on the TCP port with the number of a mixer's
// UDP port, and relays datagrams to that port on its own thread. It shares no state with the mixer.
class TlsGateway {
 public:
  // Call once. `address` is the one that the mixer's UDP sockets are bound to. Raises the process's
  // limit of open files, and lowers `limits` if that is still too small.
  Result<> Start(const Address& address, const TlsGatewayLimits& limits = {});

  size_t GetConnectionLimit() const { return limits_.max_connections; }
  // Any thread may call this.
  TlsGatewayStatus GetStatus() const { return {connection_count_, refused_count_}; }

 private:
  struct Entry {
    Address host;
    GatewayConnection connection;
  };

  struct HostConnections {
    size_t count = 0;
    std::set<uint64_t> unattached_ids;
  };

  void RunLoop(const std::stop_token& stop);
  bool WatchSocket(const FileDescriptor& socket, uint64_t key) const;
  void HandleEvent(TimePoint now, uint64_t key);
  void AcceptConnection(TimePoint now);
  bool ReserveConnection(const Address& host);
  // The unattached connection that makes way for one from `host` when the gateway is full.
  std::optional<uint64_t> SelectEvictedConnection(const Address& host) const;
  void CloseConnection(uint64_t id);

  Address mixer_address_;
  TlsGatewayLimits limits_;
  FileDescriptor listener_;
  FileDescriptor poller_;
  bool is_listener_paused_ = false;  // Until the next check for expired connections.
  std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> context_{nullptr, SSL_CTX_free};
  uint64_t last_id_ = 0;
  std::map<uint64_t, Entry> connections_;
  std::map<Address, HostConnections> hosts_;
  std::atomic<uint64_t> connection_count_ = 0;
  std::atomic<uint64_t> refused_count_ = 0;
  std::jthread thread_;
};

}  // namespace localemix
