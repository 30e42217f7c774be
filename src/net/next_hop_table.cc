#include "net/next_hop_table.h"

#include <linux/rtnetlink.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <sys/ioctl.h>

#include <cstring>

namespace localemix {
namespace {

struct RouteRequest {
  nlmsghdr header{
      .nlmsg_len = sizeof(RouteRequest), .nlmsg_type = RTM_GETROUTE, .nlmsg_flags = NLM_F_REQUEST};
  rtmsg route{.rtm_family = AF_INET, .rtm_dst_len = 32, .rtm_src_len = 32};
  rtattr source_attribute{RTA_LENGTH(sizeof(in_addr)), RTA_SRC};
  in_addr source{};
  rtattr destination_attribute{RTA_LENGTH(sizeof(in_addr)), RTA_DST};
  in_addr destination{};
};

struct RouteReply {
  nlmsghdr header;
  rtmsg route;
  std::array<rtattr, 128> attributes;
};

}  // namespace

Result<NextHopTable> NextHopTable::Open(const std::string& interface_name) {
  NextHopTable table;
  table.interface_name_ = interface_name;
  table.interface_index_ = if_nametoindex(interface_name.c_str());
  if (table.interface_index_ == 0) return MakeSystemError("cannot find the interface");
  table.route_socket_ =
      FileDescriptor(socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_ROUTE));
  table.ioctl_socket_ = FileDescriptor(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (!table.route_socket_.IsValid() || !table.ioctl_socket_.IsValid())
    return MakeSystemError("cannot open the routing table");
  return table;
}

std::optional<MacAddresses> NextHopTable::FindAddresses(TimePoint now, in_addr source,
                                                        in_addr destination) {
  if (now >= sweep_time_ + entry_lifetime_) {
    std::erase_if(entries_,
                  [&](const auto& entry) { return entry.second.expiry_time < sweep_time_; });
    sweep_time_ = now;
  }
  Entry& entry = entries_[uint64_t{source.s_addr} << 32 | destination.s_addr];
  if (now < entry.expiry_time) return entry.addresses;
  const std::optional<in_addr> next_hop = QueryNextHop(source, destination);
  entry = {now + entry_lifetime_, next_hop ? QueryAddresses(*next_hop) : std::nullopt};
  return std::nullopt;
}

std::optional<in_addr> NextHopTable::QueryNextHop(in_addr source, in_addr destination) const {
  const RouteRequest request{.source = source, .destination = destination};
  RouteReply reply{};
  // The kernel has queued its reply when send returns.
  if (send(route_socket_.GetValue(), &request, sizeof(request), 0) < 0) return std::nullopt;
  ssize_t size = recv(route_socket_.GetValue(), &reply, sizeof(reply), 0);
  if (reply.header.nlmsg_type != RTM_NEWROUTE || reply.route.rtm_type != RTN_UNICAST)
    return std::nullopt;
  size -= offsetof(RouteReply, attributes);
  in_addr next_hop = destination;
  unsigned interface_index = 0;
  for (rtattr* attribute = reply.attributes.data(); RTA_OK(attribute, size);
       attribute = RTA_NEXT(attribute, size)) {
    const int type = attribute->rta_type;
    if (type == RTA_ENCAP || type == RTA_VIA) return std::nullopt;
    if (type == RTA_GATEWAY) std::memcpy(&next_hop, RTA_DATA(attribute), sizeof(next_hop));
    if (type == RTA_OIF) std::memcpy(&interface_index, RTA_DATA(attribute), sizeof(unsigned));
  }
  return interface_index == interface_index_ ? std::optional(next_hop) : std::nullopt;
}

std::optional<MacAddresses> NextHopTable::QueryAddresses(in_addr next_hop) const {
  const sockaddr_in address{.sin_family = AF_INET, .sin_addr = next_hop};
  arpreq neighbor{};
  std::memcpy(&neighbor.arp_pa, &address, sizeof(address));
  interface_name_.copy(neighbor.arp_dev, IFNAMSIZ - 1);
  ifreq device{};
  interface_name_.copy(device.ifr_name, IFNAMSIZ - 1);
  if (ioctl(ioctl_socket_.GetValue(), SIOCGARP, &neighbor) != 0 ||
      (neighbor.arp_flags & ATF_COM) == 0 ||
      ioctl(ioctl_socket_.GetValue(), SIOCGIFHWADDR, &device) != 0 ||
      device.ifr_hwaddr.sa_family != ARPHRD_ETHER) {
    return std::nullopt;
  }
  MacAddresses addresses;
  constexpr size_t kAddressSize = sizeof(addresses) / 2;
  std::memcpy(addresses.data(), neighbor.arp_ha.sa_data, kAddressSize);
  std::memcpy(&addresses[kAddressSize], device.ifr_hwaddr.sa_data, kAddressSize);
  return addresses;
}

}  // namespace localemix
