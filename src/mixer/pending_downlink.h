#pragma once

#include <vector>

#include "mixer/crowd_update_gate.h"
#include "mixing/mix_encoder.h"
#include "protocol/control_channel.h"
#include "protocol/packet.h"

namespace localemix {

// What the background jobs of one listener's mixes share. They run one after the other.
struct MixStream {
  MixEncoder encoder;
  bool is_last_mix_withheld = false;  // It may have missed its deadline.
  CrowdUpdateGate crowd_updates;      // Those of the last mix. No job uses them.
};

// A stamped downlink packet that is still to be encoded, encrypted and sent. It refers to no state
// of the mixer but `stream`, so any thread may finish it.
struct PendingDownlink {
  Downlink downlink;  // Without the mix's payload, the manifest's entries or control messages.
  Bytes control_messages;
  PacketSealer sealer;
  Address destination;
  TimePoint deadline{};

  MixStream* stream = nullptr;  // Null unless the packet has a mix. The rest belongs to that mix.
  MixEngineConfig encoding;
  std::vector<float> samples;
  std::vector<ManifestEntry> manifest;
  PacketSealer manifest_sealer;  // For CountManifestParts(manifest.size()) packets.
};

// An upper bound of the kManifest packets that `entry_count` entries need.
size_t CountManifestParts(size_t entry_count);

void SendPendingDownlink(PendingDownlink& packet, DatagramSink& sink);

}  // namespace localemix
