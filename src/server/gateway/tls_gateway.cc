#include "server/gateway/tls_gateway.h"

#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/resource.h>

#include <csignal>

#include "net/clock.h"
#include "net/socket_address.h"
#include "server/config/certificates.h"

namespace localemix {
namespace {

// Each connection has an ID from 1. The key of its TCP socket is twice that, and the next key is
// its UDP socket's.
constexpr uint64_t kListenerKey = 0;
constexpr int kMaxWaitMs = 100;  // Also the interval at which connections expire.
constexpr size_t kDescriptorsPerConnection = 2;

// Clients do not verify the certificate, so each start makes its own.
SSL_CTX* CreateContext() {
  const Credential credential = IssueCertificate(CreateCertificateAuthority("localemix"), "mixer",
                                                 CertificateUsage::kServer, {})
                                    .value();
  const std::string text = credential.certificate + credential.private_key;
  const std::unique_ptr<BIO, decltype(&BIO_free)> stream(BIO_new_mem_buf(text.c_str(), -1),
                                                         BIO_free);
  const std::unique_ptr<X509, decltype(&X509_free)> certificate(
      PEM_read_bio_X509(stream.get(), nullptr, nullptr, nullptr), X509_free);
  const std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> key(
      PEM_read_bio_PrivateKey(stream.get(), nullptr, nullptr, nullptr), EVP_PKEY_free);
  SSL_CTX* context = SSL_CTX_new(TLS_server_method());
  LOCALEMIX_CHECK(SSL_CTX_use_cert_and_key(context, certificate.get(), key.get(), nullptr, 1) == 1);
  SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION);
  SSL_CTX_set1_groups_list(context, "P-256");  // The cheapest for both ends together.
  SSL_CTX_set_options(context, SSL_OP_NO_RENEGOTIATION | SSL_OP_NO_TICKET);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS);
  return context;
}

// Leaves half of the descriptors to the rest of the process.
size_t RaiseConnectionLimit() {
  rlimit limit{};
  LOCALEMIX_CHECK(getrlimit(RLIMIT_NOFILE, &limit) == 0);
  const rlimit raised{limit.rlim_max, limit.rlim_max};
  if (setrlimit(RLIMIT_NOFILE, &raised) == 0) limit = raised;
  return limit.rlim_cur / 2 / kDescriptorsPerConnection;
}

FileDescriptor OpenSocket(const SocketAddress& address, int type) {
  return FileDescriptor(socket(address.generic.sa_family, type | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
}

Address ToHost(Address address) {
  address.port = 0;
  if (!IsIpv4Address(address)) std::fill(address.ip.begin() + 8, address.ip.end(), 0);
  return address;
}

}  // namespace

Result<> TlsGateway::Start(const Address& address, const TlsGatewayLimits& limits) {
  const SocketAddress local = ToSocketAddress(address);
  FileDescriptor listener = OpenSocket(local, SOCK_STREAM);
  // Connections inherit the options.
  if (!SetSocketOption(listener, SOL_SOCKET, SO_REUSEADDR, 1) ||
      !SetSocketOption(listener, SOL_SOCKET, SO_SNDBUF, kTunnelConfig.send_buffer_size) ||
      !SetSocketOption(listener, SOL_SOCKET, SO_RCVBUF, kTunnelConfig.receive_buffer_size) ||
      !SetSocketOption(listener, IPPROTO_TCP, TCP_NOTSENT_LOWAT, kTunnelConfig.max_unsent_size) ||
      !SetSocketOption(listener, IPPROTO_TCP, TCP_NODELAY, 1) ||
      (!IsIpv4Address(address) && !SetSocketOption(listener, IPPROTO_IPV6, IPV6_V6ONLY, 0)) ||
      bind(listener.GetValue(), &local.generic, sizeof(local)) != 0 ||
      listen(listener.GetValue(), SOMAXCONN) != 0) {
    return MakeSystemError("cannot listen on TCP address " + FormatAddress(address));
  }
  poller_ = FileDescriptor(epoll_create1(EPOLL_CLOEXEC));
  if (!WatchSocket(listener, kListenerKey)) return MakeSystemError("cannot create an epoll set");

  mixer_address_ =
      IsWildcardAddress(address) ? MakeIpv4Address(kLoopbackIp, address.port) : address;
  limits_ = limits;
  limits_.max_connections = std::min(limits.max_connections, RaiseConnectionLimit());
  listener_ = std::move(listener);
  context_.reset(CreateContext());
  thread_ = std::jthread([this](const std::stop_token& stop) { RunLoop(stop); });
  return {};
}

void TlsGateway::RunLoop(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "tls_gateway");
  // OpenSSL writes without MSG_NOSIGNAL.
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGPIPE);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);

  std::array<epoll_event, 64> events;
  for (TimePoint expiry_time = kDistantPast; !stop.stop_requested();) {
    const int count = epoll_wait(poller_.GetValue(), events.data(), events.size(), kMaxWaitMs);
    for (int index = 0; index < count; ++index) HandleEvent(ReadClock(), events[index].data.u64);
    if (const TimePoint now = ReadClock(); now >= expiry_time) {
      expiry_time = now + kMaxWaitMs * 1ms;
      if (is_listener_paused_) is_listener_paused_ = !WatchSocket(listener_, kListenerKey);
      for (auto next = connections_.begin(); next != connections_.end();) {
        const auto& [id, entry] = *next++;
        if (!entry.connection.IsAttached(now)) hosts_.at(entry.host).unattached_ids.insert(id);
        if (now >= entry.connection.GetExpiry()) CloseConnection(id);
      }
    }
    connection_count_ = connections_.size();
  }
}

bool TlsGateway::WatchSocket(const FileDescriptor& socket, uint64_t key) const {
  epoll_event event{.events = EPOLLIN, .data = {.u64 = key}};
  return epoll_ctl(poller_.GetValue(), EPOLL_CTL_ADD, socket.GetValue(), &event) == 0;
}

void TlsGateway::HandleEvent(TimePoint now, uint64_t key) {
  if (key == kListenerKey) return AcceptConnection(now);
  const uint64_t id = key / 2;
  const auto entry = connections_.find(id);
  if (entry == connections_.end()) return;
  GatewayConnection& connection = entry->second.connection;
  const bool was_attached = connection.IsAttached(now);
  const bool is_open =
      key % 2 == 0 ? connection.ForwardToMixer(now) : connection.ForwardToClient(now);
  if (!is_open) return CloseConnection(id);
  if (!was_attached && connection.IsAttached(now))
    hosts_.at(entry->second.host).unattached_ids.erase(id);
}

void TlsGateway::AcceptConnection(TimePoint now) {
  SocketAddress source{};
  socklen_t size = sizeof(source);
  FileDescriptor stream(
      accept4(listener_.GetValue(), &source.generic, &size, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (!stream.IsValid()) {
    // Without a free descriptor or memory, the connection stays pending and the listener readable.
    if (errno == EMFILE || errno == ENFILE || errno == ENOBUFS || errno == ENOMEM) {
      is_listener_paused_ =
          epoll_ctl(poller_.GetValue(), EPOLL_CTL_DEL, listener_.GetValue(), nullptr) == 0;
    }
    return;
  }
  const Address host = ToHost(FromSocketAddress(source));
  const SocketAddress mixer = ToSocketAddress(mixer_address_);
  FileDescriptor datagram_socket = OpenSocket(mixer, SOCK_DGRAM);
  const uint64_t id = ++last_id_;
  if (!ReserveConnection(host) ||
      connect(datagram_socket.GetValue(), &mixer.generic, sizeof(mixer)) != 0 ||
      !WatchSocket(stream, 2 * id) || !WatchSocket(datagram_socket, 2 * id + 1)) {
    ++refused_count_;
    return;
  }
  connections_.emplace(
      id, Entry{host, {now, *context_, std::move(stream), std::move(datagram_socket)}});
  hosts_[host].unattached_ids.insert(id);
  ++hosts_[host].count;
}

bool TlsGateway::ReserveConnection(const Address& host) {
  if (hosts_.contains(host) && hosts_.at(host).count >= limits_.max_connections_per_host)
    return false;
  if (connections_.size() < limits_.max_connections) return true;
  const std::optional<uint64_t> evicted_id = SelectEvictedConnection(host);
  if (!evicted_id) return false;
  ++refused_count_;
  CloseConnection(*evicted_id);
  return true;
}

std::optional<uint64_t> TlsGateway::SelectEvictedConnection(const Address& host) const {
  const std::set<uint64_t> no_ids;
  const std::set<uint64_t>& own_ids =
      hosts_.contains(host) ? hosts_.at(host).unattached_ids : no_ids;
  // The oldest one among the hosts with the most, if those have more than `host`.
  std::optional<uint64_t> oldest_id;
  size_t max_count = own_ids.size();
  for (const auto& [address, connections] : hosts_) {
    const std::set<uint64_t>& ids = connections.unattached_ids;
    if (ids.size() > max_count ||
        (ids.size() == max_count && oldest_id && *ids.begin() < *oldest_id)) {
      max_count = ids.size();
      oldest_id = *ids.begin();
    }
  }
  if (oldest_id) return oldest_id;
  const TimePoint now = ReadClock();
  for (const uint64_t id : own_ids) {
    if (!connections_.at(id).connection.MayBeJoining(now)) return id;
  }
  return std::nullopt;
}

void TlsGateway::CloseConnection(uint64_t id) {
  const auto host = hosts_.find(connections_.at(id).host);
  host->second.unattached_ids.erase(id);
  if (--host->second.count == 0) hosts_.erase(host);
  connections_.erase(id);
}

}  // namespace localemix
