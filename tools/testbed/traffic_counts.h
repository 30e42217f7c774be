#pragma once

#include <algorithm>
#include <array>
#include <functional>
#include <string_view>

#include "base/ids.h"
#include "base/serialization.h"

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
  kManifest,
};

// Indexed by ClientPacketKind.
inline constexpr auto kClientPacketNames = std::to_array<std::string_view>(
    {"up_probe", "up_handshake", "up_voice", "up_secondary_voice", "up_voice_repeat",
     "up_pose_and_grant", "up_secondary_pose", "down_probe", "down_handshake", "down_mix",
     "down_keepalive", "down_control", "down_secondary", "down_manifest"});

// Counts the datagrams that are sent from time 0 of the trace, lost ones included.
struct ClientTraffic {
  std::array<uint64_t, kClientPacketNames.size()> counts{};
  LOCALEMIX_FIELDS(counts)

  void CountPacket(Duration send_time, ClientPacketKind kind) {
    if (send_time >= 0s) ++counts[ToInteger(kind)];
  }
  void MergeFrom(const ClientTraffic& other) {
    std::ranges::transform(counts, other.counts, counts.begin(), std::plus());
  }
};

}  // namespace localemix
