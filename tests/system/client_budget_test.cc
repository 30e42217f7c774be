// The bounds of docs/client-budget.md.

#include "lease/lease_timing.h"
#include "protocol/client_limits.h"
#include "protocol/packet.h"
#include "tests/system/cluster_fixture.h"

namespace localemix {
namespace {

// Checks a RateLimit over every interval, from the datagrams on the wire.
class RateLimitMonitor {
 public:
  explicit RateLimitMonitor(const RateLimit& limit) : limit_(limit) {}

  void AddCount(Duration time, size_t count) {
    // The client's clock may run 100 ppm fast.
    const double refill = ToSeconds(time - std::exchange(time_, time)) * 1.001 * limit_.rate;
    level_ = std::max(level_ - refill, 0.0) + static_cast<double>(count);
    peak_level_ = std::max(peak_level_, level_);
  }
  // Of the burst. Above 1, some interval has exceeded the limit.
  double GetPeakShare() const { return peak_level_ / static_cast<double>(limit_.burst); }

 private:
  RateLimit limit_;
  Duration time_{};
  double level_ = 0;
  double peak_level_ = 0;
};

// The parameter is a seed. One player suffers random faults, and its game misuses the API.
class ClientBoundsTest : public ClusterTest, public testing::WithParamInterface<int> {
 protected:
  ClientBoundsTest() : ClusterTest(Policy::kNearestRouted, 100, Codec::kTagged, /*site_count=*/6) {
    datagram_observer_ = [this](const Address& source, const Address&, ByteView datagram) {
      if (source != player_.GetAddress()) return;
      const Duration time = network_.GetElapsedTime();
      packets_.AddCount(time, 1);
      bytes_.AddCount(time, datagram.size() + kDatagramHeaderSize);
      if (PeekPacketType(datagram) == PacketType::kHello) hellos_.AddCount(time, 1);
      max_link_count_ = std::max(max_link_count_, player_.GetClient().GetStatus().link_count);
    };
    link_override_ = [this](const Address& source, const Address& target, LinkConditions& link) {
      for (const Address& address : {source, target}) {
        const LinkConditions& fault = faults_[address];
        link.delay += fault.delay;
        link.jitter += fault.jitter;
        link.loss_probability = std::max(link.loss_probability, fault.loss_probability);
      }
    };
  }

  Duration DrawDuration(Duration limit) { return Duration{fault_random_() % limit.count()}; }

  void ApplyRandomFault() {
    const NodeId holder_id = player_.GetMixerId();
    const NodeId mixer_id =
        holder_id != kNoNode && fault_random_() % 2 == 0
            ? holder_id
            : std::next(mixers_.begin(), static_cast<int>(fault_random_() % mixers_.size()))->first;
    const Address address = fault_random_() % 4 == 0 ? player_.GetAddress() : GetAddress(mixer_id);
    Client& client = player_.GetClient();
    switch (fault_random_() % 9) {
      case 0:
        return StartMixer(mixer_id);
      case 1:
        faults_[address] = {.delay = 0us, .loss_probability = 1};
        return;
      case 2:
        faults_[address] = {.delay = DrawDuration(300ms),
                            .jitter = DrawDuration(100ms),
                            .loss_probability = fault_random_.DrawFraction() / 2};
        return;
      case 3:
        for (const auto& [id, mixer] : mixers_) network_.PauseNode(GetAddress(id));
        RunFor(DrawDuration(3s));
        for (const auto& [id, mixer] : mixers_) network_.ResumeNode(GetAddress(id));
        return;
      case 4:
        return network_.SetReadDelay(GetAddress(mixer_id), DrawDuration(400ms));
      case 5:
        return faults_.clear();
      case 6:
        player_.is_talking = !player_.is_talking;
        return;
      case 7:
        for (int index = 0; index < 1000; ++index) {
          client.SendVoiceFrame(player_.GetTime(), player_.GetTime() - kFrameDuration,
                                player_.next_sequence++, Bytes(kMaxVoicePayloadSize));
        }
        return;
      default:
        for (uint64_t index = 0; index < 1000; ++index) {
          EXPECT_TRUE(client.SetSpeakerVolume(PlayerId{100 + index},
                                              static_cast<float>(fault_random_.DrawFraction())));
        }
    }
  }

  Random fault_random_{static_cast<uint64_t>(GetParam())};
  std::map<Address, LinkConditions> faults_;
  RateLimitMonitor packets_{kClientLimits.packets};
  RateLimitMonitor bytes_{kClientLimits.bytes};
  RateLimitMonitor hellos_{kClientLimits.recovery_packets};
  uint32_t max_link_count_ = 0;
  TestPlayer& player_ = AddPlayer({});
};

TEST_P(ClientBoundsTest, HoldUnderRandomFaults) {
  for (const int site : {1, 2}) AddPlayer({.site = site, .position = {3, 0, 0}});
  for (int step = 0; step < 40; ++step) {
    RunFor(DrawDuration(800ms));
    ApplyRandomFault();
  }
  faults_.clear();
  for (const auto& [id, mixer] : mixers_) network_.SetReadDelay(GetAddress(id), 0us);
  RunFor(2s);
  EXPECT_EQ(player_.GetClient().GetStatus().state, ConnectionState::kConnected);
  EXPECT_THAT(max_link_count_, testing::AllOf(testing::Ge(2U), testing::Le(kMaxClientLinks)));
  EXPECT_LE(packets_.GetPeakShare(), 1);
  EXPECT_LE(bytes_.GetPeakShare(), 1);
  EXPECT_LE(hellos_.GetPeakShare(), 1);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ClientBoundsTest, testing::Range(1, 9));

// The parameter is the length of a pause of all mixers, in ms.
class SharedPauseTest : public ClusterTest, public testing::WithParamInterface<int> {};

TEST_P(SharedPauseTest, MovesNoListener) {
  std::vector<TestPlayer*> players;
  for (; players.size() < 12; RunFor(23ms))
    players.push_back(&AddPlayer({.site = static_cast<int>(players.size()) % kSiteCount}));
  players[0]->is_talking = true;
  RunFor(12s);
  for (const auto& [id, mixer] : mixers_) network_.PauseNode(GetAddress(id));
  RunFor(GetParam() * 1ms);
  for (const auto& [id, mixer] : mixers_) network_.ResumeNode(GetAddress(id));
  RunFor(300ms);
  for (TestPlayer* player : players)
    EXPECT_LT(network_.GetElapsedTime() - player->GetLastEmissionTime(),
              kMaxKeepaliveInterval + 20ms);
  RunFor(2s);
  for (TestPlayer* player : players) EXPECT_EQ(player->GetClient().GetStatus().failovers, 0U);
}

INSTANTIATE_TEST_SUITE_P(Lengths, SharedPauseTest, testing::Values(300, 700, 1500));

// One player has an access link of kMinAccessByteRate in each direction. The parameters are its
// queue and its one-way delay, in ms.
class SlowAccessTest : public ClusterTest,
                       public testing::WithParamInterface<std::tuple<int, int>> {
 protected:
  SlowAccessTest() : ClusterTest(Policy::kNearestRouted) {
    link_override_ = [this](const Address& source, const Address& target, LinkConditions& link) {
      const bool is_uplink = source == player_.GetAddress();
      if (!is_uplink && target != player_.GetAddress()) return;
      const Duration time = network_.GetElapsedTime();
      Duration& drain_time = drain_times_[is_uplink ? 0 : 1];
      drain_time = std::max(drain_time, time);
      const bool is_full = drain_time - time > std::get<0>(GetParam()) * 1ms;
      if (is_full || (is_uplink && std::exchange(drops_next_packet_, false))) {
        link.loss_probability = 1;
        return;
      }
      drain_time += Duration{1s} * datagram_size_ / kMinAccessByteRate;
      link.delay += drain_time - time + std::get<1>(GetParam()) * 1ms;
    };
    datagram_observer_ = [this](const Address&, const Address&, ByteView datagram) {
      datagram_size_ = static_cast<int64_t>(datagram.size()) + kIpv4HeaderSize;
    };
    RunFor(10s);
  }

  // Of the frames that `listener` has heard from `speaker` since `start`.
  Duration MeasureLongestGap(TestPlayer& listener, const TestPlayer& speaker, Duration start) {
    Duration longest{};
    std::optional<Duration> previous_time;
    for (const HeardFrame& frame : listener.heard[speaker.GetId()]) {
      // The first frame needs the route's delay, so only the loss before it counts.
      longest = std::max(longest, previous_time ? frame.play_time - *previous_time
                                                : speaker.capture_times.at(frame.sequence) - start);
      previous_time = frame.play_time;
    }
    return std::max(longest, network_.GetElapsedTime() - previous_time.value_or(start));
  }

  static constexpr int64_t kIpv4HeaderSize = 28;

  std::array<Duration, 2> drain_times_{};
  int64_t datagram_size_ = 0;
  bool drops_next_packet_ = false;
  TestPlayer& player_ = AddPlayer({});
  TestPlayer& other_ = AddPlayer({.site = 2, .position = {3, 0, 0}});
};

TEST_P(SlowAccessTest, RepeatsAfterALossCauseNoLongGap) {
  const Duration start = network_.GetElapsedTime();
  player_.is_talking = true;
  for (int count = 0; count < 3; ++count) {
    RunFor(5s);
    drops_next_packet_ = true;
  }
  RunFor(10s);
  EXPECT_LE(MeasureLongestGap(other_, player_, start) / 1ms, 500);
}

TEST_P(SlowAccessTest, ShortMixesCauseNoLongGap) {
  const Duration start = network_.GetElapsedTime();
  other_.is_talking = true;
  RunFor(25s);
  EXPECT_LE(MeasureLongestGap(player_, other_, start) / 1ms, 500);
}

INSTANTIATE_TEST_SUITE_P(Links, SlowAccessTest,
                         testing::Combine(testing::Values(60, 2000), testing::Values(0, 50, 150)));

}  // namespace
}  // namespace localemix
