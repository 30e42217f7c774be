#pragma once

#include "benchmarks/voices/voice_script.h"
#include "mixer/core_messages.h"
#include "tests/routing/routing_cluster.h"

namespace localemix {

using BenchmarkClock = std::chrono::steady_clock;

// The routers of eleven sites, which send a VoiceScript to the router of the measured mixer.
class PeerFeed : private TwoStepNode {
 public:
  struct Totals {
    uint64_t datagram_count = 0;
    BenchmarkClock::duration decryption_time{};
    BenchmarkClock::duration control_time{};  // What MixerControl does under its lock.
  };
  struct Deliveries {
    PeerVoices voices;
    std::vector<std::shared_ptr<const Watermark>> watermarks;
  };

  explicit PeerFeed(const VoiceScript& script);

  Router& GetRouter() { return cluster_.GetRouter(0); }
  TimePoint GetTime() const { return cluster_.GetTime(0); }
  // Runs the network for one slot. Returns what the control would post to the cores.
  Deliveries PlaySlot(Slot slot);
  Totals TakeTotals() { return std::exchange(totals_, {}); }

 private:
  void ReceivePreparedDatagrams(std::span<const ReceivedDatagram> datagrams) override;
  void PrepareDatagram(ReceivedDatagram& datagram) const override;
  TimePoint Poll(TimePoint now) override;

  const VoiceScript& script_;
  RoutingCluster cluster_{VoiceScript::kSiteCount, 1};
  PeerNetwork* network_ = nullptr;  // Of the measured mixer.
  PayloadList<PeerBundle> bundles_;
  std::vector<std::shared_ptr<const Watermark>> watermarks_;
  mutable Totals totals_;
};

}  // namespace localemix
