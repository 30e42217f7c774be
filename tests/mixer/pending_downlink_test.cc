#include "mixer/pending_downlink.h"

#include <gmock/gmock.h>

namespace localemix {
namespace {

struct DeadlineRecorder : DatagramSink {
  void SendBefore(const Address& /*destination*/, ByteView /*datagram*/,
                  TimePoint deadline) override {
    deadlines.push_back(deadline);
  }

  std::vector<TimePoint> deadlines;
};

TEST(PendingDownlinkTest, ManifestPartsExpireWithTheirMix) {
  SecureChannel channel(GetDefaultCipher(), Endpoint::kMixer, {}, {}, {}, {});
  MixStream stream;
  PendingDownlink packet;
  packet.stream = &stream;
  packet.deadline = TimePoint{1s};
  packet.manifest.resize(200);
  packet.downlink.emission.emplace().manifest.emplace().entry_count = packet.manifest.size();
  packet.sealer = channel.ReservePackets(PacketType::kDownlink, 1);
  packet.manifest_sealer =
      channel.ReservePackets(PacketType::kManifest, CountManifestParts(packet.manifest.size()));
  DeadlineRecorder sink;
  SendPendingDownlink(packet, sink);
  EXPECT_GT(sink.deadlines.size(), 1);
  EXPECT_THAT(sink.deadlines, testing::Each(packet.deadline));
}

}  // namespace
}  // namespace localemix
