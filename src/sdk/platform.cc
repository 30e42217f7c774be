#include "sdk/platform.h"

#ifdef _WIN32
#include <ws2tcpip.h>
// Needs the types of the header above.
#include <mmsystem.h>
#else
#include <fcntl.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>
#endif
#ifdef __linux__
#include "net/congestion_control.h"
#endif

#include <cerrno>
#include <cstring>
#include <system_error>
#include <utility>

#include "base/bounded_vector.h"
#include "protocol/tunnel_frames.h"

namespace localemix {
namespace {

constexpr SocketHandle kInvalidHandle = -1;

#ifdef _WIN32

using NativeSocket = SOCKET;

Duration ReadNativeClock() {
  LARGE_INTEGER frequency;
  LARGE_INTEGER counter;
  QueryPerformanceFrequency(&frequency);
  QueryPerformanceCounter(&counter);
  return std::chrono::seconds(counter.QuadPart / frequency.QuadPart) +
         Duration(1s) * (counter.QuadPart % frequency.QuadPart) / frequency.QuadPart;
}

int GetSocketError() { return WSAGetLastError(); }

constexpr int kSendFlags = 0;

bool IsBlocked() { return GetSocketError() == WSAEWOULDBLOCK || GetSocketError() == WSAENOTCONN; }

// Never undone. The DLL stays loaded, because a thread in LookUpHost may outlive its client.
int InitializeLibrary() {
  HMODULE library = nullptr;
  GetModuleHandleExA(GET_MODULE_HANDLE_EX_FLAG_PIN | GET_MODULE_HANDLE_EX_FLAG_FROM_ADDRESS,
                     reinterpret_cast<const char*>(&kInvalidHandle), &library);
  WSADATA data;
  return WSAStartup(MAKEWORD(2, 2), &data);
}

SocketHandle OpenSocket(int family, int type) {
  [[maybe_unused]] static const int startup_error = InitializeLibrary();
  const SOCKET handle = socket(family, type, 0);
  if (handle == INVALID_SOCKET) return kInvalidHandle;
  u_long is_non_blocking = 1;
  ioctlsocket(handle, FIONBIO, &is_non_blocking);
  timeBeginPeriod(1);  // Timeouts otherwise have a resolution of 15.6 ms.
  return static_cast<intptr_t>(handle);
}

void CloseSocket(NativeSocket handle) {
  closesocket(handle);
  timeEndPeriod(1);
}

void PollSockets(std::span<pollfd> requests, Duration timeout) {
  WSAPoll(requests.data(), requests.size(),
          static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(timeout).count()));
}

#else

using NativeSocket = int;

int GetSocketError() { return errno; }

void CloseSocket(NativeSocket handle) { close(handle); }

#ifdef __APPLE__

constexpr clockid_t kClockId = CLOCK_MONOTONIC_RAW;  // Unlike on Linux, it counts suspension.
constexpr int kSendFlags = 0;

bool IsBlocked() { return errno == EAGAIN || errno == EINPROGRESS || errno == ENOTCONN; }

SocketHandle OpenSocket(int family, int type) {
  const int handle = socket(family, type, 0);
  if (handle < 0) return kInvalidHandle;
  fcntl(handle, F_SETFL, O_NONBLOCK);
  fcntl(handle, F_SETFD, FD_CLOEXEC);
  const int is_enabled = 1;
  setsockopt(handle, SOL_SOCKET, SO_NOSIGPIPE, &is_enabled, sizeof(is_enabled));
  return handle;
}

void PollSockets(std::span<pollfd> requests, Duration timeout) {
  poll(requests.data(), static_cast<nfds_t>(requests.size()),
       static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(timeout).count()));
}

#else

constexpr clockid_t kClockId = CLOCK_BOOTTIME;
constexpr int kSendFlags = MSG_NOSIGNAL;

bool IsBlocked() { return errno == EAGAIN || errno == EINPROGRESS; }

SocketHandle OpenSocket(int family, int type) {
  return socket(family, type | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
}

void PollSockets(std::span<pollfd> requests, Duration timeout) {
  const timespec interval{.tv_nsec = std::chrono::nanoseconds(timeout).count()};
  ppoll(requests.data(), requests.size(), &interval, nullptr);
}

#endif

Duration ReadNativeClock() {
  timespec time{};
  clock_gettime(kClockId, &time);
  return std::chrono::seconds(time.tv_sec) +
         std::chrono::floor<Duration>(std::chrono::nanoseconds(time.tv_nsec));
}

#endif

union NativeAddress {
  sockaddr_in6 ipv6;
  sockaddr_in ipv4;
  sockaddr generic;
};

NativeAddress ToNativeAddress(const Address& address, bool is_ipv6) {
  NativeAddress native{};
  if (is_ipv6) {
    native.ipv6.sin6_family = AF_INET6;
    native.ipv6.sin6_port = htons(address.port);
    std::memcpy(&native.ipv6.sin6_addr, address.ip.data(), address.ip.size());
  } else {
    native.ipv4.sin_family = AF_INET;
    native.ipv4.sin_port = htons(address.port);
    std::memcpy(&native.ipv4.sin_addr, ByteView(address.ip).last(sizeof(in_addr)).data(),
                sizeof(in_addr));
  }
  return native;
}

Address FromNativeAddress(const NativeAddress& native) {
  if (native.generic.sa_family == AF_INET) {
    return MakeIpv4Address(ntohl(native.ipv4.sin_addr.s_addr), ntohs(native.ipv4.sin_port));
  }
  Address address{.port = ntohs(native.ipv6.sin6_port)};
  std::memcpy(address.ip.data(), &native.ipv6.sin6_addr, address.ip.size());
  return address;
}

socklen_t GetAddressSize(bool is_ipv6) {
  return is_ipv6 ? sizeof(sockaddr_in6) : sizeof(sockaddr_in);
}

void SetOption(SocketHandle handle, int level, int option, int value) {
  setsockopt(handle, level, option, reinterpret_cast<const char*>(&value), sizeof(value));
}

std::optional<size_t> ToStreamResult(ptrdiff_t size) {
  if (size > 0) return size;
  return size < 0 && IsBlocked() ? std::optional<size_t>(0) : std::nullopt;
}

}  // namespace

TimePoint ReadClientClock() { return TimePoint{ReadNativeClock()}; }

void WaitUntilReadable(std::span<const SocketHandle> handles, Duration timeout) {
  BoundedVector<pollfd, kMaxWaitedSockets> requests;
  for (const SocketHandle handle : handles)
    requests.push_back({.fd = static_cast<NativeSocket>(handle), .events = POLLIN});
  if (timeout > 0us) PollSockets(requests, timeout);
}

std::vector<Address> LookUpHost(const HostName& host) {
  const addrinfo hints{.ai_socktype = SOCK_DGRAM};
  addrinfo* entries = nullptr;
  if (getaddrinfo(host.name.c_str(), nullptr, &hints, &entries) != 0) return {};
  std::vector<Address> addresses;
  for (const addrinfo* entry = entries; entry != nullptr; entry = entry->ai_next) {
    NativeAddress native{};
    std::memcpy(&native, entry->ai_addr, std::min<size_t>(entry->ai_addrlen, sizeof(native)));
    addresses.push_back({FromNativeAddress(native).ip, host.port});
  }
  freeaddrinfo(entries);
  return addresses;
}

StreamSocket::StreamSocket(const Address& destination, int send_buffer_size)
    : handle_(OpenSocket(IsIpv4Address(destination) ? AF_INET : AF_INET6, SOCK_STREAM)) {
  if (handle_ == kInvalidHandle) return;
  SetOption(handle_, IPPROTO_TCP, TCP_NODELAY, 1);
  SetOption(handle_, SOL_SOCKET, SO_SNDBUF, send_buffer_size);
#ifdef __linux__
  SetOption(handle_, IPPROTO_TCP, TCP_NOTSENT_LOWAT, kTunnelConfig.max_unsent_size);
#endif
  const bool is_ipv6 = !IsIpv4Address(destination);
  const NativeAddress address = ToNativeAddress(destination, is_ipv6);
  if (connect(handle_, &address.generic, GetAddressSize(is_ipv6)) != 0 && !IsBlocked())
    CloseSocket(std::exchange(handle_, kInvalidHandle));
}

StreamSocket::~StreamSocket() {
  if (handle_ != kInvalidHandle) CloseSocket(handle_);
}

void StreamSocket::RestartCongestionControl() const {
#ifdef __linux__
  localemix::RestartCongestionControl(static_cast<int>(handle_));
#endif
}

std::optional<size_t> StreamSocket::SendBytes(ByteView bytes) const {
  return ToStreamResult(
      send(handle_, reinterpret_cast<const char*>(bytes.data()), bytes.size(), kSendFlags));
}

std::optional<size_t> StreamSocket::ReceiveBytes(MutableByteView buffer) const {
  return ToStreamResult(recv(handle_, reinterpret_cast<char*>(buffer.data()), buffer.size(), 0));
}

ClientSocket::ClientSocket()
    : handle_(OpenSocket(AF_INET6, SOCK_DGRAM)), is_dual_stack_(handle_ != kInvalidHandle) {
  if (is_dual_stack_) {
    SetOption(handle_, IPPROTO_IPV6, IPV6_V6ONLY, 0);
  } else {
    handle_ = OpenSocket(AF_INET, SOCK_DGRAM);
  }
  const NativeAddress any_address = ToNativeAddress({}, is_dual_stack_);
  if (handle_ == kInvalidHandle ||
      bind(handle_, &any_address.generic, GetAddressSize(is_dual_stack_)) != 0) {
    const int error = GetSocketError();
    if (handle_ != kInvalidHandle) CloseSocket(handle_);
    throw std::system_error(error, std::system_category(), "cannot open a UDP socket");
  }
}

ClientSocket::~ClientSocket() { CloseSocket(handle_); }

void ClientSocket::SendBefore(const Address& destination, ByteView datagram, TimePoint deadline) {
  if (ReadClientClock() >= deadline || (!is_dual_stack_ && !IsIpv4Address(destination))) return;
  const NativeAddress address = ToNativeAddress(destination, is_dual_stack_);
  sendto(handle_, reinterpret_cast<const char*>(datagram.data()), datagram.size(), 0,
         &address.generic, GetAddressSize(is_dual_stack_));
}

std::optional<ClientSocket::Datagram> ClientSocket::ReceiveDatagram() {
  NativeAddress source{};
  socklen_t source_size = sizeof(source);
  const auto size = recvfrom(handle_, reinterpret_cast<char*>(buffer_.data()), buffer_.size(), 0,
                             &source.generic, &source_size);
  if (size < 0) return std::nullopt;
  return Datagram{FromNativeAddress(source), ByteView(buffer_).first(size)};
}

}  // namespace localemix
