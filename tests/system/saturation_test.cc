#include "tests/support/bottleneck.h"
#include "tests/support/known_issue.h"
#include "tests/system/cluster_fixture.h"

namespace localemix {
namespace {

// Every datagram, of clients too, passes one bottleneck. The parameters are its longest delay in
// ms, and its capacity as a percentage of the normal packet rate.
class SaturatedClusterTest : public ClusterTest,
                             public testing::WithParamInterface<std::tuple<int, int>> {
 protected:
  explicit SaturatedClusterTest(const ParamType& parameters = GetParam())
      : bottleneck_(1e6, std::get<0>(parameters) * 1ms),
        capacity_percent_(std::get<1>(parameters)) {
    link_override_ = [this](const Address&, const Address&, LinkConditions& link) {
      ++packet_count_;
      link = bottleneck_.EnqueueDatagram(network_.GetElapsedTime(), link);
    };
  }

  double MeasurePacketRate(Duration duration) {
    packet_count_ = 0;
    RunFor(duration);
    return static_cast<double>(packet_count_) / ToSeconds(duration);
  }

  // Returns a function that runs for 2 s and counts the frames heard, 12 s after the saturation.
  std::function<size_t()> SaturateAndReopen();

  Bottleneck bottleneck_;
  int capacity_percent_;
  uint64_t packet_count_ = 0;
  double normal_rate_ = 0;
};

std::function<size_t()> SaturatedClusterTest::SaturateAndReopen() {
  // Groups of nine from all sites, each with one speaker.
  constexpr int kGroupSize = 9;
  std::vector<TestPlayer*> players;
  for (int index = 0; index < 6 * kGroupSize; ++index) {
    const int group_index = index / kGroupSize;
    players.push_back(
        &AddPlayer({.site = index % kSiteCount, .position = {200.0F * group_index, 0, 0}}));
  }
  WaitUntilSettled();
  for (size_t index = 0; index < players.size(); index += kGroupSize)
    players[index]->is_talking = true;
  normal_rate_ = MeasurePacketRate(1s);
  // Returns the fewest frames of 2 s of speech that a listener hears within kMaxDelay.
  static constexpr Duration kMaxDelay = 250ms;
  const auto count_frames = [this, players] {
    RunFor(2s);
    const Duration end = network_.GetElapsedTime() - kMaxDelay;
    size_t min_count = SIZE_MAX;
    for (size_t index = 0; index < players.size(); ++index) {
      const TestPlayer* speaker = players[index - index % kGroupSize];
      if (speaker == players[index]) continue;
      const auto is_counted = [&](const HeardFrame& frame) {
        const Duration time = speaker->capture_times.at(frame.sequence);
        return end - 2s <= time && time < end && frame.play_time <= time + kMaxDelay;
      };
      min_count = std::min<size_t>(
          min_count, std::ranges::count_if(players[index]->heard[speaker->GetId()], is_counted));
    }
    return min_count;
  };

  bottleneck_.SetCapacity(normal_rate_ / 4);
  RunFor(1s);
  EXPECT_EQ(count_frames(), 0);
  bottleneck_.SetCapacity(capacity_percent_ * normal_rate_ / 100);
  RunFor(12s);
  return count_frames;
}

TEST_P(SaturatedClusterTest, RecoversFromSaturation) {
  const auto count_frames = SaturateAndReopen();
  EXPECT_GE(count_frames(), 2s / kFrameDuration - 1);

  // Short mixes are allowed again 30 s after the congestion, and must not bring it back.
  RunFor(36s);
  EXPECT_GE(count_frames(), 2s / kFrameDuration - 1);

  // A client that saw only the queue, and no loss, keeps its short mixes for 60 s.
  RunFor(20s);
  EXPECT_LE(MeasurePacketRate(1s), 1.1 * normal_rate_);
}

INSTANTIATE_TEST_SUITE_P(Bottlenecks, SaturatedClusterTest,
                         testing::Combine(testing::Values(100, 400),
                                          testing::Values(110, 120, 140, 175, 200)));

class SaturatedClusterRun : public SaturatedClusterTest {
 public:
  explicit SaturatedClusterRun(const ParamType& parameters) : SaturatedClusterTest(parameters) {}

  // Over the minute that follows the recovery.
  bool HasRelapse() {
    const auto count_frames = SaturateAndReopen();
    for (int index = 0; index < 30; ++index) {
      if (count_frames() < size_t{2s / kFrameDuration - 1}) return true;
    }
    return false;
  }

 private:
  void TestBody() override {}
};

// Each change of timing selects other cases. The search ends at the first relapse.
TEST(SaturatedClusterKnownIssueTest, RecoversWithLittleSpareCapacity) {
  bool has_relapse = false;
  for (int capacity_percent = 101; capacity_percent <= 106; ++capacity_percent) {
    for (const int max_delay_ms : {100, 400})
      has_relapse =
          has_relapse || SaturatedClusterRun({max_delay_ms, capacity_percent}).HasRelapse();
  }
  ExpectKnownFailure([&] { EXPECT_FALSE(has_relapse); });
}

// A slower access link looks like a queue before every mixer.
TEST_F(ConversationTest, ListenerBehindAQueueLeavesAHolderThatItCannotReach) {
  std::optional<Address> unreachable_address;
  link_override_ = [&](const Address& source, const Address& destination, LinkConditions& link) {
    if (source != listener_.GetAddress() && destination != listener_.GetAddress()) return;
    link.delay += 60ms;
    link.loss_probability = destination == unreachable_address ? 1 : 0.03;
  };
  speaker_.is_talking = true;
  RunFor(5s);
  const NodeId holder = listener_.GetMixerId();
  unreachable_address = GetAddress(holder);
  EXPECT_TRUE(network_.RunUntil([&] { return listener_.GetMixerId() != holder; }, 800ms));
}

// Slower server links, random loss and long client round trips are also the signs of a full queue.
TEST_F(ClusterTest, LongerRouteWithRandomLossSilencesNoDistantPlayer) {
  bool is_rerouted = false;
  link_override_ = [&](const Address& source, const Address& destination, LinkConditions& link) {
    if (IsPlayerAddress(source) || IsPlayerAddress(destination)) link.delay += 55ms;
    if (!is_rerouted) return;
    link.delay += 60ms;
    link.loss_probability = 0.06;
  };
  TestPlayer& speaker = AddPlayer({.position = {3, 0, 0}});
  TestPlayer& listener = AddPlayer({});
  WaitUntilSettled();
  is_rerouted = true;
  RunFor(4s);
  TalkFor(speaker, 20s);
  EXPECT_GE(listener.heard[speaker.GetId()].size(), 20s / kFrameDuration * 90 / 100);
}

}  // namespace
}  // namespace localemix
