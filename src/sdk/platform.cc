#include "sdk/platform.h"

#ifdef _WIN32
#include <ws2tcpip.h>
// Needs the types of the header above.
#include <mmsystem.h>
#else
#include <netinet/in.h>
#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>
#endif

#include <cerrno>
#include <cstring>
#include <system_error>

namespace localemix {
namespace {

constexpr intptr_t kInvalidHandle = -1;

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

intptr_t OpenSocket(int family) {
  WSADATA data;
  // Never undone: WSACleanup must not run while a DLL is unloaded.
  [[maybe_unused]] static const int startup_error = WSAStartup(MAKEWORD(2, 2), &data);
  const SOCKET handle = socket(family, SOCK_DGRAM, 0);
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

void PollSocket(pollfd& request, Duration timeout) {
  WSAPoll(&request, 1,
          static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(timeout).count()));
}

#else

using NativeSocket = int;

Duration ReadNativeClock() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return std::chrono::seconds(time.tv_sec) +
         std::chrono::floor<Duration>(std::chrono::nanoseconds(time.tv_nsec));
}

int GetSocketError() { return errno; }

intptr_t OpenSocket(int family) {
  return socket(family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
}

void CloseSocket(NativeSocket handle) { close(handle); }

void PollSocket(pollfd& request, Duration timeout) {
  const timespec interval{.tv_nsec = std::chrono::nanoseconds(timeout).count()};
  ppoll(&request, 1, &interval, nullptr);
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

}  // namespace

TimePoint ReadClientClock() { return TimePoint{ReadNativeClock()}; }

ClientSocket::ClientSocket()
    : handle_(OpenSocket(AF_INET6)), is_dual_stack_(handle_ != kInvalidHandle) {
  if (is_dual_stack_) {
    const int is_ipv6_only = 0;
    setsockopt(handle_, IPPROTO_IPV6, IPV6_V6ONLY, reinterpret_cast<const char*>(&is_ipv6_only),
               sizeof(is_ipv6_only));
  } else {
    handle_ = OpenSocket(AF_INET);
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

void ClientSocket::WaitForDatagram(Duration timeout) const {
  pollfd request{.fd = static_cast<NativeSocket>(handle_), .events = POLLIN};
  if (timeout > 0us) PollSocket(request, timeout);
}

}  // namespace localemix
