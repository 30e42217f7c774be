#pragma once

#include <algorithm>
#include <array>
#include <functional>
#include <string_view>

#include "base/ids.h"
#include "base/serialization.h"
#include "testbed/packet_timeline.h"

namespace localemix {

// Why a datagram between a client and a mixer was sent. A secondary link is a standby, a second
// uplink or a successor.
enum class ClientPacketKind : uint8_t {
  kProbe,
  kHandshake,
  kVoice,
  kSecondaryVoice,
  kVoiceRepeat,
  kPoseAndGrant,
  kSecondaryPose,
  kProbeReply,
  kHandshakeReply,
  kMix,
  kKeepalive,
  kHolderControl,
  kSecondaryReply,
  kChannelFrame,
  kManifest,
};

// Indexed by ClientPacketKind.
inline constexpr auto kClientPacketNames = std::to_array<std::string_view>(
    {"up_probe", "up_handshake", "up_voice", "up_secondary_voice", "up_voice_repeat",
     "up_pose_and_grant", "up_secondary_pose", "down_probe", "down_handshake", "down_mix",
     "down_keepalive", "down_control", "down_secondary", "down_channel_frame", "down_manifest"});

inline constexpr size_t kIpAndUdpHeaderSize = 28;

// The most that any one client had open, and sent in any second.
struct UplinkPeaks {
  uint32_t attachment_count = 0;
  uint32_t packet_count = 0;
  uint32_t byte_count = 0;  // With headers.
  LOCALEMIX_FIELDS(attachment_count, packet_count, byte_count)

  void MergeFrom(const UplinkPeaks& other) {
    attachment_count = std::max(attachment_count, other.attachment_count);
    packet_count = std::max(packet_count, other.packet_count);
    byte_count = std::max(byte_count, other.byte_count);
  }
};

// The datagrams that mixers send to any server, and that any server sends to them.
struct PeerTraffic {
  PacketTimeline sent;
  PacketTimeline received;
  LOCALEMIX_FIELDS(sent, received)

  void MergeFrom(const PeerTraffic& other, Duration time_offset = {}) {
    sent.MergeFrom(other.sent, time_offset);
    received.MergeFrom(other.received, time_offset);
  }
};

// Counts the datagrams of a run, lost ones included.
struct TrafficCounts {
  // These two start at time 0 of the trace.
  std::array<uint64_t, kClientPacketNames.size()> counts{};
  uint64_t downlink_bytes = 0;  // With headers, and without manifests.
  PacketTimeline uplink_packets;
  UplinkPeaks uplink_peaks;
  PeerTraffic peers;
  LOCALEMIX_FIELDS(counts, downlink_bytes, uplink_packets, uplink_peaks, peers)

  void CountUplink(Duration send_time, ClientPacketKind kind) {
    uplink_packets.AddPackets(send_time);
    if (send_time >= 0s) ++counts[ToInteger(kind)];
  }
  // `size` is the UDP payload, less a manifest inside it.
  void CountDownlink(Duration send_time, ClientPacketKind kind, size_t size) {
    if (send_time < 0s) return;
    ++counts[ToInteger(kind)];
    if (kind != ClientPacketKind::kManifest) downlink_bytes += size + kIpAndUdpHeaderSize;
  }
  void MergeFrom(const TrafficCounts& other) {
    std::ranges::transform(counts, other.counts, counts.begin(), std::plus());
    downlink_bytes += other.downlink_bytes;
    uplink_packets.MergeFrom(other.uplink_packets);
    uplink_peaks.MergeFrom(other.uplink_peaks);
    peers.MergeFrom(other.peers);
  }
};

}  // namespace localemix
