#include "net/udp_frame.h"

#include <net/ethernet.h>
#include <netinet/ip.h>
#include <netinet/udp.h>

#include <bit>
#include <numeric>

#include "base/serialization.h"

namespace localemix {
namespace {

static_assert(kUdpFrameHeaderSize == ETH_HLEN + sizeof(iphdr) + sizeof(udphdr));

uint16_t ComputeChecksum(const iphdr& header) {
  const auto words = std::bit_cast<std::array<uint16_t, sizeof(header) / 2>>(header);
  uint32_t sum = std::accumulate(words.begin(), words.end(), uint32_t{0});
  while (sum > UINT16_MAX) sum = (sum & UINT16_MAX) + (sum >> 16);
  return static_cast<uint16_t>(~sum);
}

}  // namespace

void WriteUdpFrame(const UdpFrameHeader& header, ByteView payload, MutableByteView frame) {
  const size_t udp_size = sizeof(udphdr) + payload.size();
  const uint16_t ether_type = htons(ETHERTYPE_IP);
  iphdr ip_header{.ihl = sizeof(iphdr) / 4,
                  .version = IPVERSION,
                  .tot_len = htons(sizeof(iphdr) + udp_size),
                  .id = htons(header.ip_id),
                  .ttl = IPDEFTTL,
                  .protocol = IPPROTO_UDP,
                  .saddr = header.source.sin_addr.s_addr,
                  .daddr = header.destination.sin_addr.s_addr};
  ip_header.check = ComputeChecksum(ip_header);
  // IPv4 allows the UDP checksum 0, and the payload is authenticated.
  const std::array<uint16_t, 4> udp_header{header.source.sin_port, header.destination.sin_port,
                                           htons(udp_size), 0};
  Writer writer(frame);
  writer.Write(header.mac_addresses);
  writer.WriteRaw(&ether_type, sizeof(ether_type));
  writer.WriteRaw(&ip_header, sizeof(ip_header));
  writer.WriteRaw(udp_header.data(), sizeof(udp_header));
  writer.WriteRaw(payload.data(), payload.size());
}

}  // namespace localemix
