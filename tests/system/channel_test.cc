// Who hears a channel.

#include "tests/system/channel_fixture.h"

namespace localemix {
namespace {

using testing::IsEmpty;

TEST_F(SquadTest, MembersHearEveryFrameAcrossDistanceAndInstances) {
  TestPlayer& other = AddPlayer({.site = 1, .instance = InstanceId{9}, .channels = {{kSquadId}}});
  WaitUntilSettled();
  TalkFor(speaker_, 10s);  // The mixers migrate their attachments meanwhile.
  WaitForNotices();
  for (TestPlayer* listener : {&listener_, &other}) {
    EXPECT_EQ(CountAbsentFrames(*listener, speaker_), 0U);
    EXPECT_THAT(listener->channel_notices, IsEmpty());
  }
  EXPECT_THAT(speaker_.sent_channel_speakers, IsEmpty());
  // Capture, a route of 50 ms, and the full margin.
  for (const HeardChannelFrame& frame : listener_.channel_frames[speaker_.GetId()])
    ASSERT_LE(frame.play_time - speaker_.capture_times[frame.sequence], 90ms);
}

TEST_F(SquadTest, EachFrameReachesExactlyItsTargets) {
  TestPlayer& neighbor = AddPlayer({.site = 1, .position = speaker_.pose.position});
  TestPlayer& other_squad = AddMember(2, {{ChannelId{99}, true}});
  WaitUntilSettled();
  neighbor.notices.clear();
  size_t proximity_count = 0;
  size_t channel_count = 0;
  speaker_.is_talking = true;
  for (const int targets : {1, 2, 3, 1, 3, 2, 1, 0, 3, 0, 2}) {
    AddressChannels(speaker_, std::vector(targets & 1, kSquadId), (targets & 2) != 0);
    const size_t previous_count = speaker_.capture_times.size();
    RunFor(330ms);
    const size_t count = speaker_.capture_times.size() - previous_count;
    channel_count += (targets & 1) != 0 ? count : 0;
    proximity_count += (targets & 2) != 0 ? count : 0;
  }
  speaker_.is_talking = false;
  WaitForNotices();
  EXPECT_EQ(neighbor.CountHeardFrames(speaker_), proximity_count);
  EXPECT_EQ(CountPlayedFrames(listener_, speaker_), channel_count);
  EXPECT_THAT(neighbor.notices, IsEmpty());
  EXPECT_THAT(listener_.channel_notices, IsEmpty());
  EXPECT_THAT(neighbor.sent_channel_speakers, IsEmpty());
  EXPECT_THAT(other_squad.sent_channel_speakers, IsEmpty());
}

TEST_F(SquadTest, FrameForTwoSharedChannelsIsPlayedOnceOnTheStage) {
  const ChannelMemberships channels{kSquad, {kStageId, true, /*is_stage=*/true}};
  TestPlayer& speaker = AddMember(0, channels);
  TestPlayer& listener = AddMember(2, channels);
  WaitUntilSettled();
  TalkFor(speaker, 1s);
  EXPECT_EQ(CountAbsentFrames(listener, speaker), 0U);
  EXPECT_EQ(listener.channel_frames[speaker.GetId()].back().channel_id, kStageId);
  EXPECT_EQ(CountAbsentFrames(listener_, speaker), 0U);
  EXPECT_EQ(listener_.channel_frames[speaker.GetId()].back().channel_id, kSquadId);
}

TEST_F(SquadTest, JoiningASecondAddressedChannelLosesNoFrame) {
  TestPlayer& speaker = AddMember(0, {kSquad, {kStageId, true}});
  WaitUntilSettled();
  speaker.is_talking = true;
  RunFor(1s);
  listener_.state.channels.push_back({kStageId, false, /*is_stage=*/true});
  ChangeRole(listener_);
  TalkFor(speaker, 1s);
  EXPECT_EQ(CountAbsentFrames(listener_, speaker), 0U);
}

TEST_F(SquadTest, LossIsReportedAfterLeavingOneOfTwoAddressedChannels) {
  const ChannelMemberships channels{kSquad, {kStageId, true, /*is_stage=*/true}};
  TestPlayer& speaker = AddMember(0, channels);
  TestPlayer& listener = AddMember(2, channels);
  WaitUntilSettled();
  speaker.is_talking = true;
  RunFor(400ms);
  link_override_ = [&](const Address&, const Address& destination, LinkConditions& link) {
    if (destination == listener.GetAddress()) link.loss_probability = 1;
  };
  RunFor(60ms);
  link_override_ = nullptr;
  RunFor(300ms);
  listener.state.channels = {kSquad};
  ChangeRole(listener);
  TalkFor(speaker, 1s);
  EXPECT_GT(CountAbsentFrames(listener, speaker), 0U);
  EXPECT_EQ(CountUnreportedFrames(listener, speaker), 0U);
}

TEST_F(SquadTest, SpeechContinuesWhileATeleportAwaitsItsUpdate) {
  speaker_.pose_teleport_id = listener_.pose_teleport_id = 1;
  TalkFor(speaker_, 1s);
  EXPECT_EQ(CountAbsentFrames(listener_, speaker_), 0U);
}

TEST_F(SquadTest, TargetsAreValidated) {
  const auto set_targets = [&](const std::vector<ChannelId>& channel_ids) {
    return speaker_.GetClient().SetVoiceTargets(true, channel_ids).error();
  };
  EXPECT_EQ(set_targets({ChannelId{}}), "channel_ids has channel_id 0: expected at least 1");
  EXPECT_EQ(set_targets({kSquadId, kSquadId}),
            "channel_ids has channel_id 7 twice: expected it once");
  EXPECT_EQ(set_targets(std::vector(9, kSquadId)), "channel_ids has 9 entries: expected at most 8");
}

// The parameter is true for updates that only the cluster gets.
class MembershipTest : public SquadTest, public testing::WithParamInterface<bool> {
 protected:
  // Returns whether the listener is sent the speech from a second after the change on.
  bool IsHeardAfterChange(TestPlayer& player, const ChannelMemberships& channels) {
    speaker_.is_talking = true;
    player.state.channels = channels;
    if (GetParam()) {
      SendUpdateToCluster(SignNextRole(player.state));
    } else {
      ChangeRole(player);
    }
    RunFor(800ms);
    listener_.channel_frames.clear();
    listener_.sent_channel_speakers.clear();
    RunFor(1s);
    const bool is_heard = !listener_.sent_channel_speakers.empty();
    EXPECT_NEAR(CountPlayedFrames(listener_, speaker_), is_heard ? 50 : 0, 1);
    return is_heard;
  }
};

TEST_P(MembershipTest, ListenerLeavesAndJoinsWithinASecond) {
  EXPECT_FALSE(IsHeardAfterChange(listener_, {}));
  EXPECT_TRUE(IsHeardAfterChange(listener_, {{kSquadId}}));
  EXPECT_FALSE(IsHeardAfterChange(listener_, {{kStageId}}));
}

TEST_P(MembershipTest, SpeakerLosesAndGainsTheRightToSpeakWithinASecond) {
  EXPECT_FALSE(IsHeardAfterChange(speaker_, {{kSquadId, /*may_speak=*/false}}));
  EXPECT_TRUE(IsHeardAfterChange(speaker_, {kSquad}));
  EXPECT_FALSE(IsHeardAfterChange(speaker_, {}));
  EXPECT_TRUE(IsHeardAfterChange(speaker_, {kSquad}));
}

INSTANTIATE_TEST_SUITE_P(, MembershipTest, testing::Bool());

// Its client never learns of the update, like one that ignores it.
TEST_F(SquadTest, MixerEnforcesTheRightToSpeak) {
  link_override_ = [&](const Address&, const Address& destination, LinkConditions& link) {
    if (destination == speaker_.GetAddress()) link.loss_probability = 1;
  };
  speaker_.state.channels = {{kSquadId, /*may_speak=*/false}};
  SendUpdateToCluster(SignNextRole(speaker_.state));
  RunFor(150ms);
  TalkFor(speaker_, 500ms);
  EXPECT_THAT(listener_.sent_channel_speakers, IsEmpty());
}

class ChannelModerationTest : public SquadTest {
 protected:
  // `bystander_` shares the listener's site.
  void ExpectSilence(bool is_heard_by_bystander) {
    RunFor(300ms);
    TalkFor(speaker_, 2s);
    WaitForNotices();
    EXPECT_THAT(listener_.sent_channel_speakers, IsEmpty());
    EXPECT_THAT(listener_.channel_notices, IsEmpty());
    EXPECT_EQ(CountPlayedFrames(bystander_, speaker_), is_heard_by_bystander ? 100U : 0U);
  }

  ChannelModerationTest() { WaitUntilSettled(); }

  TestPlayer& bystander_ = AddMember(2);
};

TEST_F(ChannelModerationTest, ListenerMutes) {
  ASSERT_TRUE(listener_.GetClient().SetSpeakerVolume(speaker_.GetId(), 0));
  ExpectSilence(true);
}

TEST_F(ChannelModerationTest, ListenerBlocks) {
  ASSERT_TRUE(listener_.GetClient().BlockPlayer(speaker_.GetId()));
  ExpectSilence(true);
}

TEST_F(ChannelModerationTest, SpeakerBlocks) {
  ASSERT_TRUE(speaker_.GetClient().BlockPlayer(listener_.GetId()));
  ExpectSilence(true);
}

TEST_F(ChannelModerationTest, BackendBlocks) {
  speaker_.state.blocked = {listener_.GetId()};
  ChangeRole(speaker_);
  ExpectSilence(true);
}

TEST_F(ChannelModerationTest, BackendMutes) {
  speaker_.state.is_muted = true;
  SendUpdateToCluster(SignNextRole(speaker_.state));
  ExpectSilence(false);
}

TEST_F(ChannelModerationTest, ModeratorMutes) {
  SubmitCommand(UpdateSanction{.player_id = speaker_.GetId(), .is_muted = true});
  ExpectSilence(false);
}

TEST_F(ChannelModerationTest, ModeratorBans) {
  SubmitCommand(UpdateSanction{.player_id = speaker_.GetId(), .is_banned = true});
  ExpectSilence(false);
}

class VoiceLimitTest : public SquadTest {
 protected:
  // They start 100 ms apart.
  std::vector<TestPlayer*> StartSpeakers(int count) {
    std::vector<TestPlayer*> speakers;
    speakers.reserve(count);
    for (int index = 0; index < count; ++index) speakers.push_back(&AddMember(index % kSiteCount));
    WaitUntilSettled();
    for (TestPlayer* speaker : speakers) {
      speaker->is_talking = true;
      RunFor(100ms);
    }
    return speakers;
  }

  void StopSpeakers(const std::vector<TestPlayer*>& speakers) {
    for (TestPlayer* speaker : speakers) speaker->is_talking = false;
    WaitForNotices();
    for (const TestPlayer* speaker : speakers)
      EXPECT_EQ(CountUnreportedFrames(listener_, *speaker, ChannelNoticeReason::kChannelFull), 0U);
    EXPECT_THAT(
        listener_.channel_notices,
        testing::Each(testing::Field(&ChannelNotice::reason, ChannelNoticeReason::kChannelFull)));
  }
};

TEST_F(VoiceLimitTest, FifthVoiceIsReportedUntilAnotherEnds) {
  const std::vector<TestPlayer*> speakers = StartSpeakers(5);
  RunFor(2s);
  EXPECT_FALSE(listener_.sent_channel_speakers.contains(speakers[4]->GetId()));
  speakers[1]->is_talking = false;
  RunFor(1s);
  StopSpeakers(speakers);
  for (int index = 0; index < 4; ++index)
    EXPECT_EQ(CountAbsentFrames(listener_, *speakers[index]), 0U);
  EXPECT_GE(CountPlayedFrames(listener_, *speakers[4]), 40U);
}

TEST_F(VoiceLimitTest, StageDisplacesTheLatestVoice) {
  listener_.state.channels.push_back({kStageId, false, /*is_stage=*/true});
  ChangeRole(listener_);
  TestPlayer& performer = AddMember(1, {{kStageId, true}});
  const std::vector<TestPlayer*> speakers = StartSpeakers(4);
  TalkFor(performer, 2s);
  StopSpeakers(speakers);
  EXPECT_EQ(CountAbsentFrames(listener_, performer), 0U);
  for (int index = 0; index < 3; ++index)
    EXPECT_EQ(CountAbsentFrames(listener_, *speakers[index]), 0U);
  EXPECT_NEAR(CountAbsentFrames(listener_, *speakers[3]), 105, 5);
}

TEST_F(VoiceLimitTest, TwentySpeakersLeaveFourVoicesAndNoOtherNotice) {
  const std::vector<TestPlayer*> speakers = StartSpeakers(20);
  RunFor(2s);
  EXPECT_EQ(listener_.sent_channel_speakers.size(), 4U);
  StopSpeakers(speakers);
}

class StageTest : public ClusterTest {
 protected:
  StageTest() : ClusterTest(Policy::kCentral, 400) {
    interleaving_ = {};
    for (const auto& [id, mixer] : mixers_) StartMixer(id);
    RunFor(2s);
  }
};

TEST_F(StageTest, VoicesShareThePacketsOfALargeAudience) {
  const auto add_member = [&](int index, bool may_speak) {
    TestPlayer& player = AddPlayer({.site = 1,
                                    .position = {50.0F * static_cast<float>(index), 0, 0},
                                    .channels = {{ChannelId{1}, may_speak, true}}});
    EXPECT_TRUE(player.GetClient().SetVoiceTargets(false, std::array{ChannelId{1}}));
    return &player;
  };
  std::vector<TestPlayer*> players;
  players.reserve(330);
  for (int index = 0; index < 330; ++index) players.push_back(add_member(index, index < 4));
  RunFor(4s);
  const std::span speakers = std::span(players).first(4);
  size_t packet_count = 0;
  datagram_observer_ = [&](const Address&, const Address& destination, ByteView datagram) {
    packet_count += destination == players.back()->GetAddress() &&
                    PeekPacketType(datagram) == PacketType::kChannelFrame;
  };
  for (const bool is_talking : {true, false}) {
    for (TestPlayer* speaker : speakers) {
      speaker->is_talking = is_talking;
      RunFor(500ms);
    }
  }
  EXPECT_LT(packet_count, 3500ms / kFrameDuration + 15);
  for (const TestPlayer* speaker : speakers)
    EXPECT_EQ(players.back()->channel_frames[speaker->GetId()].size(), 100U);
}

}  // namespace
}  // namespace localemix
