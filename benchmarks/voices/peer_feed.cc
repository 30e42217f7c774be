#include "benchmarks/voices/peer_feed.h"

namespace localemix {

PeerFeed::PeerFeed(const VoiceScript& script) : script_(script) {
  for (size_t site = 1; site < VoiceScript::kSiteCount; ++site)
    cluster_.SetSiteLinks(0, site, {.delay = 10ms, .jitter = 500us});
  for (size_t index = 0; index < VoiceScript::kSiteCount; ++index) {
    cluster_.StartNode(index);
    cluster_.GetNode(index).output_interval = kSlotDuration / 2;
  }
  cluster_.wire.AddNode(RoutingCluster::ToAddress(0), *this, {.offset = 1000s});
  RoutingNode& node = cluster_.GetNode(0);
  node.bundle_handler = [this](const VoiceBundle& bundle) { bundles_.AddEntry({bundle}); };
  node.watermark_handler = [this](const Watermark& watermark) {
    watermarks_.push_back(std::make_shared<const Watermark>(watermark));
  };
  network_ = &node.network;
  cluster_.wire.RunFor(1500ms);
}

PeerFeed::Deliveries PeerFeed::PlaySlot(Slot slot) {
  script_.PlaySlot(slot, [&](VoiceFrame frame, bool is_first_copy) {
    const size_t site = ToInteger(frame.path[0]);
    const TimePoint now = cluster_.GetTime(site);
    frame.capture_time += now - GetSlotTime(slot);
    frame.pose.time += now - GetSlotTime(slot);
    Router& router = cluster_.GetRouter(site);
    if (is_first_copy) router.LogFrame(now, frame, {frame.capture_time, frame.capture_time});
    router.PublishFrame(now, frame, is_first_copy ? kAllSites : ToSiteMask(SiteId{0}));
  });
  cluster_.wire.RunFor(kSlotDuration);
  bundles_.Finish();
  return {{.bundles = std::exchange(bundles_, {})}, std::exchange(watermarks_, {})};
}

void PeerFeed::PrepareDatagram(ReceivedDatagram& datagram) const {
  const BenchmarkClock::time_point start = BenchmarkClock::now();
  network_->PrepareDatagram(datagram);
  totals_.decryption_time += BenchmarkClock::now() - start;
  ++totals_.datagram_count;
}

void PeerFeed::ReceivePreparedDatagrams(std::span<const ReceivedDatagram> datagrams) {
  const BenchmarkClock::time_point start = BenchmarkClock::now();
  network_->ReceivePreparedDatagrams(datagrams);
  totals_.control_time += BenchmarkClock::now() - start;
}

TimePoint PeerFeed::Poll(TimePoint now) {
  const BenchmarkClock::time_point start = BenchmarkClock::now();
  const TimePoint next_time = cluster_.GetNode(0).Poll(now);
  totals_.control_time += BenchmarkClock::now() - start;
  return next_time;
}

}  // namespace localemix
