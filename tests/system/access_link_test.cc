// Joins and leases over slow, jittery, lossy and stalling access links.

#include "tests/system/cluster_fixture.h"

namespace localemix {
namespace {

struct AccessLink {
  const char* name;
  Duration delay;
  Duration jitter{};
  double loss_probability = 0;
  Duration stall{};  // Twice a second.
};

class AccessLinkTest : public ClusterTest, public testing::WithParamInterface<AccessLink> {
 protected:
  AccessLinkTest() {
    link_override_ = [&](const Address& source, const Address& destination, LinkConditions& link) {
      const Address& player = IsPlayerAddress(source) ? source : destination;
      if (!IsPlayerAddress(player) || player == speaker_.GetAddress()) return;
      const AccessLink& access = GetParam();
      link.delay += access.delay + std::max(access.stall - network_.GetElapsedTime() % 500ms, 0us);
      link.jitter = access.jitter;
      link.loss_probability = access.loss_probability;
    };
    RunFor(2s);
  }

  // To the second nearest site.
  static Duration GetLongestRoundTrip() {
    return 2 * (25ms + GetParam().delay + GetParam().jitter) + GetParam().stall;
  }

  TestPlayer& speaker_ = AddPlayer({.site = 2});
};

TEST_P(AccessLinkTest, JoinTakesTheStartWaitOrTwoRoundTrips) {
  TestPlayer& listener = AddPlayer({});
  const Duration round_trip = GetLongestRoundTrip();
  EXPECT_TRUE(network_.RunUntil(
      [&] { return listener.GetClient().GetStatus().state == ConnectionState::kConnected; },
      std::max<Duration>(900ms, 250ms + round_trip) + round_trip));
}

TEST_P(AccessLinkTest, LeaseSurvivesAMinuteOfSilenceAndCarriesEveryFrame) {
  TestPlayer& listener = AddPlayer({});
  RunFor(60s);
  TalkFor(speaker_, 20s);
  RunFor(1s);
  EXPECT_EQ(listener.GetClient().GetStatus().failovers, 0U);
  EXPECT_LE(listener.CountMissedFrames(speaker_),
            1.5 * GetParam().loss_probability * (20s / kFrameDuration));
}

TEST_P(AccessLinkTest, MixerAcceptsThePacketsThatRepeatTheEndOfASpurt) {
  TestPlayer& player = AddPlayer({});
  WaitUntilSettled();
  TalkFor(player, 200ms);
  RunFor(1s);
  EXPECT_EQ(GetMixer(player.GetMixerId()).GetStatus().dropped_client_packets.malformed, 0U);
}

TEST_P(AccessLinkTest, FailoverTakesALeaseAndARoundTrip) {
  TestPlayer& listener = AddPlayer({});
  speaker_.is_talking = true;
  RunFor(10s);
  KillSite(GetSite(listener.GetMixerId()));
  RunFor(GetLongestRoundTrip() / 2);
  EXPECT_TRUE(
      network_.RunUntil([&] { return listener.GetLastEmissionTime() == network_.GetElapsedTime(); },
                        GetLongestRoundTrip() * 3 / 2 + 400ms));
  RunFor(5s);
  EXPECT_EQ(listener.GetClient().GetStatus().failovers, 1U);
}

TEST_P(AccessLinkTest, RestartOverlapsNoLeaseOfAHolderThatHearsOfNoEviction) {
  TestPlayer& first = AddPlayer({});
  RunFor(10s);
  const Address holder = GetAddress(first.GetMixerId());
  link_override_ = [holder, apply_access = link_override_](
                       const Address& source, const Address& destination, LinkConditions& link) {
    apply_access(source, destination, link);
    if (destination == holder) link.loss_probability = 1;
  };
  network_.RemoveNode(first.GetAddress());
  const TestPlayer& second = AddPlayer({.player_id = first.GetId()});
  ASSERT_TRUE(network_.RunUntil([&] { return second.GetLastEmissionTime() > 0us; }, 5s));
  const Duration first_emission_time = second.GetLastEmissionTime();
  RunFor(2s);
  EXPECT_LT(first.GetLastEmissionTime(), first_emission_time);
}

INSTANTIATE_TEST_SUITE_P(Links, AccessLinkTest,
                         testing::Values(AccessLink{"Satellite", 305ms},
                                         AccessLink{"LossySatellite", 320ms, 70ms, 0.06},
                                         AccessLink{"Mobile", 120ms, 70ms, 0.06},
                                         AccessLink{"Lossy", 5ms, 0ms, 0.06},
                                         AccessLink{"StallingWifi", 5ms, 10ms, 0.02, 80ms}),
                         [](const auto& info) { return info.param.name; });

}  // namespace
}  // namespace localemix
