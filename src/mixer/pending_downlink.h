#pragma once

#include <vector>

#include "mixer/crowd_update_gate.h"
#include "mixing/mix_encoder.h"
#include "protocol/control_channel.h"
#include "protocol/packet.h"

namespace localemix {

// The state that passes from one mix of a listener to the next.
struct MixStream {
  bool is_last_mix_withheld = false;  // It may have missed its deadline.
  bool is_queued = false;             // The last mix is in a PendingDownlink.
  CrowdUpdateGate crowd_updates;      // Those of the last mix.
  MixEncoder encoder;
};

// A stamped downlink packet that is still to be encoded, encrypted and sent.
struct PendingDownlink {
  Downlink downlink;  // Without the manifest's entries or control messages.
  Bytes control_messages;
  PacketSealer sealer;
  Address destination;
  TimePoint deadline{};

  MixStream* stream = nullptr;  // Null unless the packet has a mix. The rest belongs to that mix.
  std::array<uint8_t, kMaxMixPayloadSize> payload;
  std::vector<float> samples;
  std::vector<ManifestEntry> manifest;
  PacketSealer manifest_sealer;  // For CountManifestParts(manifest.size()) packets.
};

// An upper bound of the kManifest packets that `entry_count` entries need.
size_t CountManifestParts(size_t entry_count);

// The mix of `packet`, if any, is encoded.
// Returns the size of its datagram.
size_t SendPendingDownlink(PendingDownlink& packet, DatagramSink& sink);

}  // namespace localemix
