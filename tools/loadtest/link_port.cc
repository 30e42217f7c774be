#include "loadtest/link_port.h"

#include <netinet/ip.h>

#include "loadtest/capture_ring.h"
#include "loadtest/loopback_injector.h"
#include "loadtest/socket_port.h"
#include "loadtest/socket_steering.h"

namespace localemix {
namespace {

// Bypasses the emulator's half of the kernel's UDP stack. It is off by default because it needs
// root and changes two settings of the loopback device. Use it where the emulator lacks CPU time:
// journal/stand-in-cost.md has the gain.
class RingPort final : public LinkPort {
 public:
  RingPort(uint16_t udp_port, CaptureRing ring, LoopbackInjector injector)
      : udp_port_(udp_port), ring_(std::move(ring)), injector_(std::move(injector)) {}

  std::span<const CapturedDatagram> ReceiveBatch() override { return ring_.ReceiveBatch(); }
  void SendDatagram(EndpointId source, const Address& destination, ByteView data) override {
    injector_.SendDatagram(ToVirtualAddress(source, udp_port_), destination, data);
  }
  void Flush() override { injector_.Flush(); }
  uint64_t CountDrops() override { return ring_.CountDrops(); }

 private:
  uint16_t udp_port_;
  CaptureRing ring_;
  LoopbackInjector injector_;
};

// Returns the index of a datagram's port. The endpoints of a host are consecutive, so the program
// compares the destination with the ends of ranges.
std::vector<sock_filter> MakeSteeringCode(const RunPlan& plan, const HostLayout& hosts) {
  const auto find_index = [&](uint32_t number) -> std::optional<uint32_t> {
    const EndpointId endpoint{number};
    const bool is_spread =
        !hosts.IsEndpoint(endpoint) ||
        (hosts.IsLocal(endpoint) && (plan.IsServer(endpoint) || !hosts.IsSingleHost()));
    if (is_spread) return std::nullopt;
    return hosts.GetThreadIndex({}, endpoint);
  };
  std::vector<sock_filter> code = {LoadIpField(BPF_W, offsetof(iphdr, daddr))};
  for (uint32_t number = 1; hosts.IsEndpoint(EndpointId{number}); ++number) {
    const std::optional<uint32_t> index = find_index(number);
    if (index == find_index(number + 1)) continue;
    code.push_back(BPF_JUMP(BPF_JMP | BPF_JGT | BPF_K, kVirtualNetwork + number, 1, 0));
    code.push_back(index ? sock_filter BPF_STMT(BPF_RET | BPF_K, *index)
                         : sock_filter BPF_STMT(BPF_JMP | BPF_JA, 0));
  }
  for (size_t index = 0; index < code.size(); ++index) {
    if (code[index].code == (BPF_JMP | BPF_JA)) code[index].k = code.size() - index - 1;
  }
  // Hashes the destination and the source port, which identifies the server.
  constexpr uint32_t kHashMultiplier = 0x9E3779B1;
  const auto relay_count = static_cast<uint32_t>(hosts.GetRelayCount());
  code.insert(code.end(),
              {BPF_STMT(BPF_ALU | BPF_LSH | BPF_K, 16), BPF_STMT(BPF_MISC | BPF_TAX, 0),
               LoadIpField(BPF_H, sizeof(iphdr)), BPF_STMT(BPF_ALU | BPF_OR | BPF_X, 0),
               BPF_STMT(BPF_ALU | BPF_MUL | BPF_K, kHashMultiplier),
               BPF_STMT(BPF_ALU | BPF_RSH | BPF_K, 20),
               BPF_STMT(BPF_ALU | BPF_MOD | BPF_K, relay_count), BPF_STMT(BPF_RET | BPF_A, 0)});
  return code;
}

Result<std::vector<UdpSocket>> BindRelaySockets(const HostLayout& hosts, size_t count,
                                                std::span<const sock_filter> code) {
  return BindSteeredSockets(
      MakeIpv4Address(INADDR_ANY, hosts.GetConfig().relay_port), count, code, [](int descriptor) {
        return setsockopt(descriptor, SOL_SOCKET, SO_BINDTODEVICE, "lo", 2) == 0;
      });
}

Result<LinkPorts> OpenSocketPorts(const RunPlan& plan, const HostLayout& hosts) {
  auto sockets = BindRelaySockets(hosts, hosts.GetRelayCount(), MakeSteeringCode(plan, hosts));
  if (!sockets) return MakeError(sockets.error());
  LinkPorts result{sockets->front().GetLocalAddress().port};
  // The kernel prefers a group's own address to the relays' wildcard.
  for (size_t index = 0; hosts.IsSingleHost() && index < hosts.GetLocalGroupCount(); ++index) {
    Result<UdpSocket> socket = UdpSocket::Bind(
        ToVirtualAddress(plan.GetGroupEndpoint(index), result.udp_port), AllowSharedPort);
    if (!socket) return MakeError(socket.error());
    sockets->push_back(std::move(*socket));
  }
  for (UdpSocket& socket : *sockets)
    result.ports.push_back(std::make_unique<SocketPort>(std::move(socket)));
  return result;
}

Result<LinkPorts> OpenRingPorts(const RunPlan& plan, const HostLayout& hosts) {
  const size_t count = hosts.IsSingleHost() ? hosts.GetThreadCount() : hosts.GetRelayCount();
  auto injectors = LoopbackInjector::Open(count);
  if (!injectors) return MakeError("--xdp: " + injectors.error());
  auto sockets = BindRelaySockets(hosts, 1, {});
  if (!sockets) return MakeError(sockets.error());
  LinkPorts result{sockets->front().GetLocalAddress().port};
  auto rings = CaptureRing::Open(std::move(sockets->front()), count, MakeSteeringCode(plan, hosts));
  if (!rings) return MakeError("--xdp: " + rings.error());
  for (size_t index = 0; index < count; ++index) {
    result.ports.push_back(std::make_unique<RingPort>(result.udp_port, std::move((*rings)[index]),
                                                      std::move((*injectors)[index])));
  }
  return result;
}

}  // namespace

Result<LinkPorts> OpenLinkPorts(const RunPlan& plan, const HostLayout& hosts) {
  return hosts.GetConfig().uses_xdp ? OpenRingPorts(plan, hosts) : OpenSocketPorts(plan, hosts);
}

}  // namespace localemix
