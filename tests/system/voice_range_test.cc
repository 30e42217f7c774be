// Whispers, masks, reference distances and ear offsets between mixers.

#include "tests/system/notice_fixture.h"

namespace localemix {
namespace {

using testing::IsEmpty;

constexpr VoiceRole kSpectator{.speak_mask = 2, .hear_mask = 3};

class GroupTest : public ConversationTest {
 protected:
  // Returns the frames that `listener` hears of 50.
  size_t CountHeardFrames(TestPlayer& listener, TestPlayer& speaker) {
    listener.heard.clear();
    TalkFor(speaker, 1s);
    return listener.CountHeardFrames(speaker);
  }
  float MeasureGain() {
    TalkFor(speaker_, 1s);
    return listener_.heard.at(speaker_.GetId()).back().gain;
  }
  void ExpectSpectatorRules(TestPlayer& other_spectator) {
    EXPECT_EQ(CountHeardFrames(listener_, speaker_), 0U);
    EXPECT_EQ(CountHeardFrames(other_spectator, speaker_), 50U);
    EXPECT_EQ(CountHeardFrames(speaker_, other_spectator), 50U);
    EXPECT_EQ(CountHeardFrames(speaker_, listener_), 50U);
  }
};

TEST_F(GroupTest, SpectatorsHearEachOtherAndTheLivingThroughAFailover) {
  TestPlayer& spectator = AddPlayer({.site = 1, .voice = kSpectator});
  speaker_.state.voice = kSpectator;
  ChangeRole(speaker_);
  WaitUntilSettled();
  ExpectSpectatorRules(spectator);
  speaker_.is_talking = true;
  KillSite(0);
  RunFor(4s);
  EXPECT_EQ(speaker_.GetClient().GetStatus().failovers, 1U);
  speaker_.is_talking = false;
  RunFor(1s);
  ExpectSpectatorRules(spectator);
  EXPECT_THAT(listener_.revealed_players, IsEmpty());
}

TEST_F(GroupTest, DirectUpdateBindsAClientThatReturnsWithItsOldToken) {
  TestPlayer& spectator = AddPlayer({.site = 1, .voice = kSpectator});
  WaitUntilSettled();
  speaker_.state.voice = kSpectator;
  SendUpdateToCluster(SignNextRole(speaker_.state));
  RunFor(300ms);
  ExpectSpectatorRules(spectator);

  speaker_.GetClient().Disconnect(speaker_.GetTime());
  TestPlayer& returned = StartPlayer({tokens_.front(), GetUnixTime(), 77}, {.site = 2});
  spectator.heard.clear();
  TalkFor(returned, 4s);
  EXPECT_GT(spectator.CountHeardFrames(returned), 100U);
  EXPECT_THAT(listener_.revealed_players, IsEmpty());
}

TEST_F(GroupTest, DirectUpdateEndsWhatARevivedPlayerHears) {
  TestPlayer& revived = AddPlayer({.site = 1, .voice = kSpectator});
  TestPlayer& spectator = AddPlayer({.site = 2, .voice = kSpectator});
  WaitUntilSettled();
  ASSERT_EQ(CountHeardFrames(revived, spectator), 50U);
  revived.state.voice = {};
  SendUpdateToCluster(SignNextRole(revived.state));
  RunFor(300ms);
  revived.heard.clear();
  KillSite(1);
  TalkFor(spectator, 4s);
  EXPECT_EQ(revived.CountHeardFrames(spectator), 0U);
  EXPECT_EQ(CountHeardFrames(listener_, revived), 50U);
}

TEST_F(GroupTest, SpeechOfASpectatorStaysUnheardAfterItsRevival) {
  speaker_.state.voice = kSpectator;
  ChangeRole(speaker_);
  RunFor(1s);
  // The client repeats the frames that these losses leave unacknowledged.
  link_override_ = [&](const Address& source, const Address&, LinkConditions& link) {
    if (source == speaker_.GetAddress()) link.loss_probability = 1;
  };
  speaker_.is_talking = true;
  RunFor(50ms);
  link_override_ = nullptr;
  const uint32_t first_sequence = speaker_.next_sequence;
  speaker_.state.voice = {};
  ChangeRole(speaker_);
  TalkFor(speaker_, 1s);
  EXPECT_EQ(listener_.heard.at(speaker_.GetId()).front().sequence, first_sequence);
}

class DirectWideningTest : public GroupTest, public testing::WithParamInterface<bool> {};

TEST_P(DirectWideningTest, RevealsNoSpeechThatWasInFlight) {
  TestPlayer& spectator = AddPlayer({.site = 1, .voice = kSpectator});
  const PlayerState open_state = speaker_.state;
  if (GetParam()) {
    speaker_.state.blocked = {listener_.GetId()};
  } else {
    speaker_.state.voice = kSpectator;
  }
  ChangeRole(speaker_);
  link_override_ = [&](const Address& source, const Address&, LinkConditions& link) {
    if (source == speaker_.GetAddress()) link.delay = 120ms;
  };
  RunFor(12s);
  speaker_.is_talking = true;
  RunFor(1s);
  spectator.notices.clear();
  const uint32_t first_sequence = speaker_.next_sequence;
  speaker_.state.blocked = open_state.blocked;
  speaker_.state.voice = open_state.voice;
  SendUpdateToCluster(SignNextRole(speaker_.state));
  TalkFor(speaker_, 1s);
  RunFor(3s);
  EXPECT_GE(listener_.heard.at(speaker_.GetId()).front().sequence, first_sequence);
  EXPECT_GT(listener_.CountHeardFrames(speaker_), 40U);
  EXPECT_LE(spectator.CountMissedFrames(speaker_), 10U);
  EXPECT_THAT(spectator.notices, testing::Not(IsEmpty()));
}

INSTANTIATE_TEST_SUITE_P(MaskOrBlock, DirectWideningTest, testing::Bool());

TEST_F(GroupTest, SignedReferenceDistanceRaisesTheGain) {
  TeleportPlayer(speaker_, {30, 0, 0});
  RunFor(1s);
  EXPECT_NEAR(MeasureGain(), 2.0 / 30, 1e-3);
  speaker_.state.voice.reference_distance = 20;
  ChangeRole(speaker_);
  EXPECT_NEAR(MeasureGain(), 20.0 / 30, 1e-3);
}

TEST_F(GroupTest, EarOffsetEndsAtTheSignedMaximum) {
  ASSERT_TRUE(listener_.GetClient().SetEarOffset({-50, 0, 0}));
  EXPECT_NEAR(MeasureGain(), 2.0 / 3, 1e-3);
  listener_.state.voice.max_ear_offset = 7;
  ChangeRole(listener_);
  EXPECT_NEAR(MeasureGain(), 2.0 / 10, 1e-3);
  KillSite(2);
  RunFor(3s);
  EXPECT_NEAR(MeasureGain(), 2.0 / 10, 1e-3);
}

TEST_F(GroupTest, LongestRoleJoinsFromFarAwayAndReportsAnOutage) {
  PlayerOptions options{
      .position = {1, 0, 0}, .player_id = PlayerId{UINT64_MAX}, .voice = {~0U, ~0U, 20, 20}};
  for (uint64_t index = 1; index <= kMaxSignedListSize; ++index)
    options.blocked.push_back(PlayerId{UINT64_MAX - index});
  for (uint64_t index = 1; index <= kMaxChannelMemberships; ++index)
    options.channels.push_back({ChannelId{UINT64_MAX - index}});
  TestPlayer& player = AddPlayer(options);
  double loss_probability = 0;
  link_override_ = [&](const Address& source, const Address& destination, LinkConditions& link) {
    if (source != player.GetAddress() && destination != player.GetAddress()) return;
    link.delay += 300ms;
    link.loss_probability = loss_probability;
  };
  RunFor(10s);
  ASSERT_EQ(player.GetClient().GetStatus().state, ConnectionState::kConnected);
  player.SetVelocity({0, 4, 0});
  loss_probability = 1;
  RunFor(8s);
  player.SetVelocity({});
  loss_probability = 0;
  listener_.notices.clear();
  const TimePoint outage_time = listener_.GetTime() - 2s;
  RunFor(15s);
  EXPECT_TRUE(std::ranges::any_of(listener_.notices, [&](const Notice& notice) {
    return notice.start <= outage_time && outage_time <= notice.end;
  }));
}

TEST_F(GroupTest, RepeatOfALostFrameKeepsItsRange) {
  // The speaker is 3 m away. Steps of this size continue the talk spurt.
  std::set<uint32_t> whispered_sequences;
  speaker_.is_talking = true;
  for (int round = 0; round < 20; ++round) {
    speaker_.voice_range = 2.95F;
    link_override_ = [&](const Address& source, const Address&, LinkConditions& link) {
      if (source == speaker_.GetAddress()) link.loss_probability = 1;
    };
    whispered_sequences.insert(speaker_.next_sequence);
    ASSERT_TRUE(network_.RunUntil(
        [&] { return !whispered_sequences.contains(speaker_.next_sequence); }, 1s));
    RunFor(18ms);
    link_override_ = nullptr;
    speaker_.voice_range = 3.05F;
    RunFor(200ms);
  }
  EXPECT_GT(listener_.CountHeardFrames(speaker_), 150U);
  for (const HeardFrame& frame : listener_.heard[speaker_.GetId()])
    EXPECT_FALSE(whispered_sequences.contains(frame.sequence));
}

enum class Secrecy : uint8_t { kWhisper, kMask };

// `listener_` hears the speaker, and `outsider_` must learn nothing of its speech.
class HiddenSpeechTest : public NoticeTest, public testing::WithParamInterface<Secrecy> {
 protected:
  HiddenSpeechTest() {
    if (GetParam() == Secrecy::kWhisper) {
      speaker_.voice_range = 4;
    } else {
      for (TestPlayer* player : {&speaker_, &listener_}) {
        player->state.voice = kSpectator;
        ChangeRole(*player);
      }
    }
    WaitUntilSettled();
    outsider_.notices.clear();
    listener_.notices.clear();
  }

  void ExpectNoticesOnlyForTheListener() {
    speaker_.is_talking = false;
    link_override_ = nullptr;
    RunFor(5s);
    EXPECT_GT(listener_.CountMissedFrames(speaker_), 0U);
    EXPECT_THAT(ListUnreportedFrames(), IsEmpty());
    EXPECT_THAT(outsider_.notices, IsEmpty());
    EXPECT_THAT(outsider_.revealed_players, IsEmpty());
  }

  TestPlayer& outsider_ = AddPlayer({.site = 2, .position = {25, 0, 0}});
};

TEST_P(HiddenSpeechTest, LostFramesCauseNoNoticeOutside) {
  speaker_.is_talking = true;
  for (int round = 0; round < 5; ++round) {
    RunFor(700ms);
    link_override_ = [&](const Address& source, const Address&, LinkConditions& link) {
      if (source == speaker_.GetAddress()) link.loss_probability = 1;
    };
    RunFor(100ms);
    link_override_ = nullptr;
    speaker_.is_talking = round != 2;  // The end of a spurt is lost too.
    RunFor(60ms);
    speaker_.is_talking = true;
  }
  RunFor(100ms);
  ExpectNoticesOnlyForTheListener();
}

TEST_P(HiddenSpeechTest, DiscardedSpeechCausesNoNoticeOutside) {
  const TimePoint now = speaker_.GetTime();
  speaker_.capture_times[0] = network_.GetElapsedTime() - 100ms;
  speaker_.GetClient().SetUnsentVoiceRange(speaker_.voice_range);
  speaker_.GetClient().ReportDiscardedVoice(now - 200ms, now);
  ExpectNoticesOnlyForTheListener();
}

INSTANTIATE_TEST_SUITE_P(Kinds, HiddenSpeechTest,
                         testing::Values(Secrecy::kWhisper, Secrecy::kMask));

class SpectatorOutageTest : public HiddenSpeechTest {};

// The notices of a long outage ignore whether, and so how far, the player speaks.
TEST_P(SpectatorOutageTest, CausesNoNoticeForTheLiving) {
  speaker_.is_talking = true;
  RunFor(1s);
  CutOffPlayer(speaker_);
  RunFor(8s);
  link_override_ = nullptr;
  RunFor(5s);
  ExpectNoticesOnlyForTheListener();
}

INSTANTIATE_TEST_SUITE_P(Kinds, SpectatorOutageTest, testing::Values(Secrecy::kMask));

}  // namespace
}  // namespace localemix
