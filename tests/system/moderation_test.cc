#include "tests/system/cluster_fixture.h"

namespace localemix {
namespace {

TEST_F(ConversationTest, ServerMuteTakesEffectQuicklyAndSurvivesFailoverAndReconnect) {
  speaker_.is_talking = true;
  SubmitCommand(UpdateSanction{.player_id = speaker_.GetId(), .is_muted = true});
  RunFor(1s);
  listener_.heard.clear();
  listener_.revealed_players.clear();
  KillSite(0);
  RunFor(3s);
  TestPlayer& new_login = AddPlayer({.site = 1, .player_id = speaker_.GetId()});
  TalkFor(new_login, 4s);
  EXPECT_EQ(listener_.CountHeardFrames(speaker_), 0U);
  EXPECT_THAT(listener_.revealed_players, testing::IsEmpty());

  SubmitCommand(UpdateSanction{.player_id = speaker_.GetId(), .is_muted = false});
  TalkFor(new_login, 2s);
  EXPECT_GT(listener_.CountHeardFrames(speaker_), 50U);
}

TEST_F(ConversationTest, SpeechIsPermittedFromAnUnmutingUpdateOn) {
  speaker_.state.is_muted = true;
  TeleportPlayer(speaker_, speaker_.pose.position);
  RunFor(1s);
  ASSERT_TRUE(speaker_.GetClient().GetStatus().is_muted);
  speaker_.state.is_muted = false;
  TeleportPlayer(speaker_, speaker_.pose.position);
  const TimePoint update_time = speaker_.GetTime();
  RunFor(1s);
  EXPECT_EQ(speaker_.GetClient().GetAudienceChangeTime(), update_time);
}

TEST_F(ConversationTest, MuteTakesEffectWhileSpeakersMixerHasAnOldMap) {
  const Address holder = GetAddress(speaker_.GetMixerId());
  // Only the paused holder gets the frames, and it reads them before the delta.
  link_override_ = [&](const Address& source, const Address& destination, LinkConditions& link) {
    if (source == speaker_.GetAddress() && destination != holder) link.delay = 1h;
  };
  network_.PauseNode(holder);
  speaker_.is_talking = true;
  RunFor(60ms);
  SubmitCommand(UpdateSanction{.player_id = speaker_.GetId(), .is_muted = true});
  RunFor(100ms);
  network_.ResumeNode(holder);
  RunFor(1s);
  EXPECT_EQ(listener_.CountHeardFrames(speaker_), 0U);
}

TEST_F(ConversationTest, BlockIsMutualAndSurvivesFailover) {
  ASSERT_TRUE(listener_.GetClient().BlockPlayer(speaker_.GetId()));
  RunFor(200ms);
  speaker_.is_talking = listener_.is_talking = true;
  RunFor(1s);
  KillSite(2);
  RunFor(5s);
  EXPECT_EQ(listener_.CountHeardFrames(speaker_) + speaker_.CountHeardFrames(listener_), 0U);
  EXPECT_THAT(listener_.revealed_players, testing::IsEmpty());
  EXPECT_THAT(speaker_.revealed_players, testing::IsEmpty());

  listener_.GetClient().UnblockPlayer(speaker_.GetId());
  RunFor(1s);
  EXPECT_GT(listener_.CountHeardFrames(speaker_), 25U);
  EXPECT_GT(speaker_.CountHeardFrames(listener_), 25U);
}

TEST_F(ConversationTest, BlockInATokenIsMutualAndOverridesAVolume) {
  TestPlayer& blocker = AddPlayer({.site = 1, .blocked = {speaker_.GetId()}});
  ASSERT_TRUE(blocker.GetClient().SetSpeakerVolume(speaker_.GetId(), 2));
  blocker.is_talking = true;
  TalkFor(speaker_, 5s);
  EXPECT_EQ(blocker.CountHeardFrames(speaker_) + speaker_.CountHeardFrames(blocker), 0U);
  EXPECT_GT(listener_.CountHeardFrames(blocker), 100U);
}

TEST_F(ConversationTest, VolumeScalesOneSpeakerAndSurvivesFailover) {
  TalkFor(speaker_, 1s);
  const float full_gain = listener_.heard.at(speaker_.GetId()).back().gain;
  for (uint64_t id = 100; id < 1000; ++id)
    ASSERT_TRUE(listener_.GetClient().SetSpeakerVolume(PlayerId{id}, 0));
  ASSERT_TRUE(listener_.GetClient().SetSpeakerVolume(speaker_.GetId(), 0.25F));
  RunFor(200ms);
  KillSite(2);
  TalkFor(speaker_, 5s);
  EXPECT_NEAR(listener_.heard.at(speaker_.GetId()).back().gain, full_gain / 4, 1e-3);
}

TEST_F(ConversationTest, KickEndsTheSessionAndAllowsANewToken) {
  SubmitCommand(UpdateSanction{.player_id = speaker_.GetId(), .kicked_at = GetUnixTime()});
  RunFor(1s);
  EXPECT_EQ(speaker_.reason, DisconnectReason::kKicked);
  TestPlayer& new_login = AddPlayer({.player_id = speaker_.GetId()});
  RunFor(2s);
  EXPECT_EQ(new_login.GetClient().GetStatus().state, ConnectionState::kConnected);
}

TEST_F(ConversationTest, BanRefusesNewTokensAfterRestarts) {
  SubmitCommand(UpdateSanction{.player_id = speaker_.GetId(), .is_banned = true});
  RunFor(1s);
  EXPECT_EQ(speaker_.reason, DisconnectReason::kBanned);
  for (const NodeId id : GetSiteMixers(0)) StartMixer(id);
  RunFor(2s);
  TestPlayer& new_login = AddPlayer({.player_id = speaker_.GetId()});
  RunFor(2s);
  EXPECT_EQ(new_login.reason, DisconnectReason::kBanned);
}

}  // namespace
}  // namespace localemix
