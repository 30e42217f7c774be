#include "tests/system/cluster_fixture.h"

namespace localemix {
namespace {

class RefusalTest : public ConversationTest {
 protected:
  // The mixers of `site` reach clients, but no other server.
  void IsolateSite(int site) {
    link_override_ = [this, site](const Address& source, const Address& destination,
                                  LinkConditions& link) {
      const auto is_inside = [&](const Address& address) {
        return std::ranges::any_of(GetSiteMixers(site),
                                   [&](NodeId id) { return GetAddress(id) == address; });
      };
      if (!IsPlayerAddress(source) && !IsPlayerAddress(destination) &&
          is_inside(source) != is_inside(destination))
        link.delay = 1h;
    };
  }

  void SetWallClockError(int site, Duration error) {
    for (const NodeId id : GetSiteMixers(site)) wall_clock_errors_[id] = error;
  }

  void ApplyUpdate(TestPlayer& player, const KeyEntry& key) {
    player.state.version = player.state.position_time = GetUnixTime();
    ASSERT_TRUE(
        player.GetClient().ApplySignedState(player.GetTime(), SignPlayerState(key, player.state)));
  }

  static ConnectionState GetState(TestPlayer& player) {
    return player.GetClient().GetStatus().state;
  }

  static constexpr PlayerId kPlayerId{77};
};

TEST_F(RefusalTest, MixersWithALiftedBanDoNotEndAJoin) {
  SubmitCommand(UpdateSanction{.player_id = kPlayerId, .is_banned = true});
  IsolateSite(0);
  RunFor(3s);
  SubmitCommand(UpdateSanction{.player_id = kPlayerId, .is_banned = false});
  TestPlayer& player = AddPlayer({.site = 0, .player_id = kPlayerId});
  RunFor(15s);
  EXPECT_EQ(GetState(player), ConnectionState::kConnected);
}

TEST_F(RefusalTest, MixersWithoutABanDoNotKeepABannedPlayer) {
  IsolateSite(0);
  RunFor(3s);
  SubmitCommand(UpdateSanction{.player_id = kPlayerId, .is_banned = true});
  TestPlayer& player = AddPlayer({.site = 0, .player_id = kPlayerId});
  RunFor(2s);
  EXPECT_EQ(player.reason, DisconnectReason::kBanned);
  EXPECT_EQ(player.GetLastEmissionTime(), 0us);
}

TEST_F(RefusalTest, MixersWithAWrongClockDoNotEndAJoin) {
  SetWallClockError(0, 2h);
  TestPlayer& player = AddPlayer({.site = 0});
  RunFor(15s);
  EXPECT_EQ(GetState(player), ConnectionState::kConnected);
}

TEST_F(RefusalTest, MixersFollowACorrectionOfTheirClocks) {
  for (int site = 0; site < kSiteCount; ++site) SetWallClockError(site, 2h);
  for (int site = 0; site < kSiteCount; ++site)
    for (const NodeId id : GetSiteMixers(site)) StartMixer(id);
  WaitUntilSettled();
  TestPlayer& refused = AddPlayer({.site = 0});
  RunFor(2s);
  EXPECT_EQ(refused.reason, DisconnectReason::kTokenExpired);

  wall_clock_errors_.clear();
  TestPlayer& player = AddPlayer({.site = 0});
  RunFor(2s);
  EXPECT_EQ(GetState(player), ConnectionState::kConnected);
}

TEST_F(RefusalTest, UpdateThatNoMixerVerifiesEndsTheLogin) {
  ApplyUpdate(speaker_, {1, Key{99}});
  RunFor(2s);
  EXPECT_EQ(GetState(speaker_), ConnectionState::kDisconnected);
  EXPECT_EQ(speaker_.reason, DisconnectReason::kInvalidUpdate);
}

TEST_F(RefusalTest, UpdateUnderAKeyThatOnlyOneSiteHasTakesEffect) {
  const KeyEntry key{2, Key{99}, GetUnixTime() + 1h};
  token_keys_.keys.insert(token_keys_.keys.begin(), key);
  for (const NodeId id : GetSiteMixers(2)) StartMixer(id);
  WaitUntilSettled();
  speaker_.state.is_muted = true;
  ApplyUpdate(speaker_, key);
  WaitUntilSettled();
  EXPECT_EQ(GetState(speaker_), ConnectionState::kConnected);
  TalkFor(speaker_, 1s);
  EXPECT_EQ(listener_.CountHeardFrames(speaker_), 0U);
}

TEST_F(RefusalTest, MixersWithAWrongClockDoNotEndAJoinBeforeTheTlsHandshakesOfTheOthers) {
  SetWallClockError(0, 2h);
  TestPlayer& player = AddPlayer({.site = 0});
  link_override_ = [&](const Address& source, const Address& destination, LinkConditions& link) {
    if (source == player.GetAddress() &&
        std::ranges::count(GetSiteMixers(0), destination, GetAddress) == 0)
      link.loss_probability = 1;
  };
  RunFor(1200ms);
  link_override_ = nullptr;
  RunFor(3s);
  EXPECT_EQ(GetState(player), ConnectionState::kConnected);
}

}  // namespace
}  // namespace localemix
