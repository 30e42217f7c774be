#include "lease/lease_timing.h"
#include "tests/system/cluster_fixture.h"

namespace localemix {
namespace {

// A client with a slow uplink restarts on a fast network, and no eviction reaches its holder. The
// parameter is for how many ms the holder's peers have not reached it by then.
class ExtendedLeaseTest : public ClusterTest, public testing::WithParamInterface<int> {};

TEST_P(ExtendedLeaseTest, EndsBeforeTheNextStartHasAnEmitter) {
  const TestPlayer& first = AddPlayer({.site = 0});
  std::optional<Address> holder_address;
  bool is_partitioned = false;
  bool has_restarted = false;
  link_override_ = [&](const Address& source, const Address& destination, LinkConditions& link) {
    if (source == first.GetAddress()) {
      link.delay += 900ms;
      if (has_restarted || destination != holder_address.value_or(destination))
        link.loss_probability = 1;
    } else if (is_partitioned && destination == holder_address) {
      link.loss_probability = 1;
    }
  };
  RunFor(10s);
  const NodeId holder = first.GetMixerId();
  holder_address = GetAddress(holder);
  RunFor(4s);  // Until the client has no standby left.
  is_partitioned = true;
  RunFor(GetParam() * 1ms);

  has_restarted = true;
  TestPlayer& second = AddPlayer({.site = 2, .player_id = first.GetId()});
  RunFor(kMaxLeaseDuration + 100ms);
  ASSERT_EQ(GetMixer(holder).GetStatus().listener_count, 1U);
  for (Duration time{}; time < 450ms; time += 1ms) {
    uint32_t emitter_count = 0;
    for (const auto& [id, mixer] : mixers_) emitter_count += mixer->GetStatus().listener_count;
    ASSERT_LE(emitter_count, 1U);
    RunFor(1ms);
  }
  EXPECT_EQ(second.GetClient().GetStatus().state, ConnectionState::kConnected);
}

INSTANTIATE_TEST_SUITE_P(Partitions, ExtendedLeaseTest, testing::Values(0, 600));

TEST_F(ClusterTest, JoinThatEveryMixerAcknowledgesWaitsForNoExtendedLease) {
  RunFor(2s);
  TestPlayer& player = AddPlayer({});
  RunFor(kMaxLeaseDuration + 50ms);
  EXPECT_EQ(player.GetClient().GetStatus().state, ConnectionState::kConnected);
}

TEST_F(ClusterTest, MixerThatMissedAJoinsFirstProbesCountsFromTheClientsStart) {
  KillSite(2);
  RunFor(2s);
  TestPlayer& player = AddPlayer({});
  link_override_ = [&](const Address& source, const Address&, LinkConditions& link) {
    if (source == player.GetAddress()) link.loss_probability = 1;
  };
  RunFor(700ms);
  link_override_ = nullptr;
  EXPECT_TRUE(network_.RunUntil([&] { return player.GetLastEmissionTime() > 0s; },
                                kMaxExtendedLeaseDuration));
}

}  // namespace
}  // namespace localemix
