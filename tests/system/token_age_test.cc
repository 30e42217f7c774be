// Tokens that are used long after they were minted, or expire during the login.

#include "tests/system/cluster_fixture.h"

namespace localemix {
namespace {

using TokenAgeTest = ClusterTest;

TEST_F(TokenAgeTest, PlayerWhoHasMovedForTwoMinutesSinceTheTokenIsHeardAtItsPosition) {
  const ClientConfig config = MakeClientConfig({});
  TestPlayer& listener = AddPlayer({.position = {1000, 0, 0}});
  RunFor(2min);
  TestPlayer& speaker = StartPlayer(config);
  speaker.pose.position = {1002, 0, 0};
  RunFor(2s);
  TalkFor(speaker, 1s);
  EXPECT_EQ(listener.CountMissedFrames(speaker), 0U);
  EXPECT_EQ(speaker.clamp_count, 0);
}

TEST_F(TokenAgeTest, LoginOutlastsItsTokenOnAHolderWhoseClockIsBehind) {
  for (const NodeId id : GetSiteMixers(0)) wall_clock_errors_[id] = -30min;
  TestPlayer& player = AddPlayer({.site = 0, .token_lifetime = 10s});
  RunFor(20s);
  ASSERT_EQ(GetSite(player.GetMixerId()), 0);
  KillSite(0);
  KillSite(1);
  RunFor(2s);
  EXPECT_EQ(player.GetClient().GetStatus().state, ConnectionState::kConnected);
}

class TicketLifetimeTest : public ClusterTest {
 protected:
  // Returns the time that is left of a ticket that a mixer of site 0 has renewed.
  Duration MeasureRenewedLifetime() {
    UnixTime expires_at{};
    datagram_observer_ = [&](const Address&, const Address&, ByteView datagram) {
      DatagramBuffer buffer;
      if (PeekPacketType(datagram) != PacketType::kHello) return;
      if (const auto hello = OpenHello(token_keys_, GetUnixTime(), datagram, buffer))
        expires_at = hello->identity.expires_at;
    };
    RunFor(1s);
    AddPlayer({.site = 0, .token_lifetime = 10s});
    RunFor(8s);
    datagram_observer_ = nullptr;
    return expires_at - GetUnixTime();
  }

  void SetWallClockError(int site, Duration error) {
    for (const NodeId id : GetSiteMixers(site)) wall_clock_errors_[id] = error;
  }
};

TEST_F(TicketLifetimeTest, MinorityOfClocksThatAreAheadExtendsNoTicket) {
  SetWallClockError(2, 2h);
  EXPECT_EQ(MeasureRenewedLifetime() / 1min, 19);
}

TEST_F(TicketLifetimeTest, MajorityOfClocksThatAreAheadExtendsATicketByAtMostADay) {
  for (const int site : {1, 2}) SetWallClockError(site, 1000h);
  EXPECT_EQ(MeasureRenewedLifetime() / 1h, 24);
}

}  // namespace
}  // namespace localemix
