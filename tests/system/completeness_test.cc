#include "tests/system/notice_fixture.h"

namespace localemix {
namespace {

using testing::IsEmpty;

class CompletenessTest : public NoticeTest {
 protected:
  // Speaks for 40 ms while the packets from `source` to `destination` are lost.
  void LoseSpurt(Address source, Address destination, Duration loss_duration) {
    DropPackets(source, destination);
    speaker_.is_talking = true;
    RunFor(40ms);
    speaker_.is_talking = false;
    RunFor(loss_duration - 40ms);
    link_override_ = nullptr;
    RunFor(4s);
    ASSERT_GT(listener_.CountMissedFrames(speaker_), 0U);
  }
};

TEST_F(CompletenessTest, SpeechAndSilenceCauseNoNoticeUntilTheDisconnect) {
  TalkFor(speaker_, 3s);
  RunFor(5s);
  EXPECT_THAT(listener_.notices, IsEmpty());
  listener_.GetClient().Disconnect(listener_.GetTime());
  ASSERT_EQ(listener_.notices.size(), 1U);
  EXPECT_EQ(listener_.notices[0].end, listener_.GetTime());
  EXPECT_GT(listener_.notices[0].start, listener_.GetTime() - 1500ms);
}

TEST_F(CompletenessTest, SpurtLostBetweenMixersIsReportedWithoutItsSpeaker) {
  LoseSpurt(GetAddress(speaker_.GetMixerId()), GetAddress(listener_.GetMixerId()), 70ms);
  EXPECT_EQ(listener_.CountHeardFrames(speaker_), 0U);
  EXPECT_THAT(ListUnreportedFrames(), IsEmpty());
  EXPECT_THAT(listener_.revealed_players, IsEmpty());
}

TEST_F(CompletenessTest, SpurtLostOnTheDownlinkIsReported) {
  LoseSpurt(GetAddress(listener_.GetMixerId()), listener_.GetAddress(), 100ms);
  EXPECT_THAT(ListUnreportedFrames(), IsEmpty());
}

TEST_F(CompletenessTest, SpeechDuringAnOutageOfAllUplinksIsReported) {
  for (const Duration outage : {400ms, 2000ms}) {
    link_override_ = [&](const Address& source, const Address&, LinkConditions& link) {
      if (source == speaker_.GetAddress()) link.loss_probability = 1;
    };
    speaker_.is_talking = true;
    RunFor(outage - 340ms);
    speaker_.is_talking = false;
    RunFor(340ms);
    link_override_ = nullptr;
    RunFor(8s);
    ASSERT_GT(listener_.CountMissedFrames(speaker_), 0U);
    EXPECT_THAT(ListUnreportedFrames(), IsEmpty());
  }
}

TEST_F(CompletenessTest, GapInHeardSpeechIsAlsoReportedAsLate) {
  speaker_.is_talking = true;
  RunFor(1s);
  DropPackets(GetAddress(speaker_.GetMixerId()), GetAddress(listener_.GetMixerId()));
  RunFor(40ms);
  link_override_ = nullptr;
  TalkFor(speaker_, 2s);
  ASSERT_EQ(listener_.notices.size(), 2U);
  EXPECT_EQ(listener_.notices[0].reason, NoticeReason::kLate);
  EXPECT_EQ(listener_.notices[0].speaker_id, speaker_.GetId());
  EXPECT_EQ(listener_.notices[0].end - listener_.notices[0].start,
            kFrameDuration + 2 * kNoticeTimeTolerance);
  EXPECT_LT(listener_.notices[1].end - listener_.notices[1].start, 200ms);
  EXPECT_THAT(ListUnreportedFrames(), IsEmpty());
}

TEST_F(CompletenessTest, LossThatAFailedHolderHadYetToReportIsReported) {
  const Address holder = GetAddress(listener_.GetMixerId());
  DropPackets(GetAddress(speaker_.GetMixerId()), holder);
  speaker_.is_talking = true;
  RunFor(60ms);
  speaker_.is_talking = false;
  RunFor(600ms);
  KillSite(2);
  RunFor(4s);
  ASSERT_GT(listener_.CountMissedFrames(speaker_), 0U);
  EXPECT_THAT(ListUnreportedFrames(), IsEmpty());
}

TEST_F(CompletenessTest, SpeechSentToACrashedMixerIsReportedAndNoticesEnd) {
  KillSite(0);
  TalkFor(speaker_, 60ms);
  RunFor(6s - 60ms);
  ASSERT_GT(listener_.CountMissedFrames(speaker_), 0U);
  EXPECT_THAT(ListUnreportedFrames(), IsEmpty());
  listener_.notices.clear();
  TalkFor(speaker_, 4s);
  EXPECT_THAT(listener_.notices, IsEmpty());
}

TEST_F(CompletenessTest, SpurtThatATeleportEndsDuringItsSpeakersFailoverIsReported) {
  speaker_.is_talking = true;
  RunFor(1s);
  KillSite(0);
  RunFor(60ms);
  speaker_.is_talking = false;
  TeleportPlayer(speaker_, {5000, 0, 0});
  RunFor(kEvidenceTimeout);
  ASSERT_GT(listener_.CountMissedFrames(speaker_), 0U);
  EXPECT_THAT(ListUnreportedFrames(), IsEmpty());
}

TEST_F(CompletenessTest, SpurtOfASpeakerWhoLeavesBeforeItsFailoverIsReported) {
  speaker_.is_talking = true;
  RunFor(1s);
  KillSite(0);
  RunFor(60ms);
  speaker_.is_talking = false;
  speaker_.GetClient().Disconnect(speaker_.GetTime());
  RunFor(kEvidenceTimeout);
  ASSERT_GT(listener_.CountMissedFrames(speaker_), 0U);
  EXPECT_THAT(ListUnreportedFrames(), IsEmpty());
}

TEST_F(CompletenessTest, FramesThatASecondLoginOvertakesAreReported) {
  link_override_ = [&](const Address& source, const Address&, LinkConditions& link) {
    if (source == speaker_.GetAddress()) link.delay += 80ms;
  };
  speaker_.is_talking = true;
  RunFor(8s);
  speaker_.capture_times.clear();
  RunFor(200ms);
  speaker_.is_talking = false;
  AddPlayer({.site = 0, .position = {5000, 0, 0}, .player_id = speaker_.GetId()});
  RunFor(4s);
  link_override_ = nullptr;
  ASSERT_EQ(speaker_.reason, DisconnectReason::kEvicted);
  ASSERT_LT(listener_.heard[speaker_.GetId()].back().sequence,
            speaker_.capture_times.rbegin()->first);
  EXPECT_THAT(ListUnreportedFrames(), IsEmpty());
}

TEST_F(CompletenessTest, FramesLostDirectlyBeforeALeaveAreReported) {
  speaker_.is_talking = true;
  RunFor(1s);
  CutOffPlayer(speaker_);
  RunFor(60ms);
  speaker_.is_talking = false;
  RunFor(20ms);
  link_override_ = nullptr;
  speaker_.GetClient().Disconnect(speaker_.GetTime());
  RunFor(4s);
  ASSERT_GT(listener_.CountMissedFrames(speaker_), 0U);
  EXPECT_THAT(ListUnreportedFrames(), IsEmpty());
}

TEST_F(CompletenessTest, LostClosingPacketCausesNoNotice) {
  const Address holder = GetAddress(speaker_.GetMixerId());
  bool drops_next_packet = false;
  link_override_ = [&](const Address& source, const Address& destination, LinkConditions& link) {
    if (source == speaker_.GetAddress() && destination == holder &&
        std::exchange(drops_next_packet, false))
      link.loss_probability = 1;
  };
  RunFor(5s);
  drops_next_packet = true;
  speaker_.GetClient().Disconnect(speaker_.GetTime());
  RunFor(2 * kEvidenceTimeout);
  EXPECT_FALSE(drops_next_packet);
  EXPECT_THAT(listener_.notices, IsEmpty());
  link_override_ = nullptr;
}

TEST_F(CompletenessTest, FormerHolderReportsNoUplinkGapAfterTheFailover) {
  const NodeId holder = speaker_.GetMixerId();
  DropPackets(speaker_.GetAddress(), GetAddress(holder));
  speaker_.is_talking = true;
  ASSERT_TRUE(network_.RunUntil([&] { return speaker_.GetMixerId() != holder; }, 2s));
  const TimePoint failover_time = listener_.GetTime();
  TalkFor(speaker_, 2 * kEvidenceTimeout);
  EXPECT_THAT(listener_.notices,
              testing::Each(testing::Field(&Notice::end, testing::Lt(failover_time + 500ms))));
  EXPECT_THAT(ListUnreportedFrames(), IsEmpty());
}

TEST_F(CompletenessTest, PlannedHandoverCausesNoNotice) {
  const NodeId holder = listener_.GetMixerId();
  speaker_.is_talking = true;
  RunFor(1s);
  GetMixer(holder).StartDrain();
  TalkFor(speaker_, 6s);
  EXPECT_NE(listener_.GetMixerId(), holder);
  EXPECT_THAT(listener_.notices, IsEmpty());
}

TEST_F(CompletenessTest, LossJustOutOfRangeBeforeTheSpeakersHandoverCausesNoNotice) {
  TeleportPlayer(speaker_, {43, 0, 0});
  speaker_.is_talking = true;
  RunFor(4s);
  const NodeId holder = speaker_.GetMixerId();
  GetMixer(holder).StartDrain();
  RunFor(100ms);
  DropPackets(GetAddress(holder), GetAddress(listener_.GetMixerId()));
  RunFor(40ms);
  link_override_ = nullptr;
  TalkFor(speaker_, 4s);
  EXPECT_NE(speaker_.GetMixerId(), holder);
  EXPECT_THAT(listener_.notices, IsEmpty());
}

TEST_F(CompletenessTest, MutedSpeechCausesNoNotice) {
  speaker_.is_talking = true;
  for (const bool is_muted : {true, false}) {
    SubmitCommand(UpdateSanction{.player_id = speaker_.GetId(), .is_muted = is_muted});
    RunFor(4s);
  }
  EXPECT_GT(listener_.CountMissedFrames(speaker_), 150U);
  EXPECT_GT(listener_.CountHeardFrames(speaker_), 150U);
  EXPECT_THAT(listener_.notices, IsEmpty());
}

TEST_F(CompletenessTest, LostSpeechOfAPlayerWhoBlocksTheListenerCausesNoNotice) {
  ASSERT_TRUE(speaker_.GetClient().BlockPlayer(listener_.GetId()));
  RunFor(1s);
  LoseSpurt(GetAddress(speaker_.GetMixerId()), GetAddress(listener_.GetMixerId()), 70ms);
  speaker_.is_talking = true;
  RunFor(1s);
  CutOffPlayer(speaker_);
  RunFor(800ms);
  link_override_ = nullptr;
  TalkFor(speaker_, 4s);
  EXPECT_THAT(listener_.notices, IsEmpty());
}

TEST_F(CompletenessTest, LostSpeechOfAMutedOrBlockedPlayerCausesNoNotice) {
  Client& client = listener_.GetClient();
  const auto lose_spurt = [&] {
    RunFor(1s);
    LoseSpurt(GetAddress(speaker_.GetMixerId()), GetAddress(listener_.GetMixerId()), 70ms);
  };
  ASSERT_TRUE(client.SetSpeakerVolume(speaker_.GetId(), 0));
  lose_spurt();
  ASSERT_TRUE(client.BlockPlayer(speaker_.GetId()));
  ASSERT_TRUE(client.SetSpeakerVolume(speaker_.GetId(), 1));
  lose_spurt();
  EXPECT_THAT(listener_.notices, IsEmpty());
  client.UnblockPlayer(speaker_.GetId());
  speaker_.capture_times.clear();
  lose_spurt();
  EXPECT_THAT(ListUnreportedFrames(), IsEmpty());
}

TEST_F(CompletenessTest, LossInTheCellOfABlockingSpeakerIsReportedOnlyForTheOtherSpeaker) {
  TestPlayer& blocker =
      AddPlayer({.site = 0, .position = {4, 0, 0}, .blocked = {listener_.GetId()}});
  WaitUntilSettled();
  listener_.notices.clear();
  const auto drop_voice = [&](const Address& from, const Address& to, LinkConditions& link) {
    if (!IsPlayerAddress(from) && to == GetAddress(listener_.GetMixerId()))
      link.loss_probability = 1;
  };
  blocker.is_talking = speaker_.is_talking = true;
  link_override_ = drop_voice;
  RunFor(40ms);
  speaker_.is_talking = false;
  const TimePoint end = listener_.GetTime();
  RunFor(180ms);
  link_override_ = nullptr;
  TalkFor(blocker, 4s);
  ASSERT_GT(listener_.CountMissedFrames(speaker_), 0U);
  EXPECT_THAT(ListUnreportedFrames(), IsEmpty());
  EXPECT_THAT(listener_.notices,
              testing::Each(testing::Field(&Notice::end, testing::Lt(end + 80ms))));
}

TEST_F(CompletenessTest, FramesLostDirectlyBeforeTheSpeakersTeleportAreReported) {
  speaker_.is_talking = true;
  RunFor(1s);
  link_override_ = [&](const Address& source, const Address&, LinkConditions& link) {
    if (source == speaker_.GetAddress()) link.loss_probability = 1;
  };
  const size_t frame_count = speaker_.capture_times.size() + 2;
  ASSERT_TRUE(network_.RunUntil([&] { return speaker_.capture_times.size() == frame_count; }, 1s));
  RunFor(15ms);
  TeleportPlayer(speaker_, {20, 0, 0});
  link_override_ = nullptr;
  TalkFor(speaker_, 3s);
  ASSERT_GT(listener_.CountMissedFrames(speaker_), 0U);
  EXPECT_THAT(ListUnreportedFrames(), IsEmpty());
}

TEST_F(CompletenessTest, SpeechWithoutAnyMixerIsReportedAfterTheReconnection) {
  link_override_ = [&](const Address& source, const Address&, LinkConditions& link) {
    if (source == speaker_.GetAddress()) link.loss_probability = 1;
  };
  TalkFor(speaker_, 6s);
  link_override_ = nullptr;
  RunFor(6s);
  ASSERT_GT(listener_.CountMissedFrames(speaker_), 250U);
  EXPECT_THAT(ListUnreportedFrames(), IsEmpty());
  EXPECT_THAT(listener_.revealed_players, IsEmpty());
}

TEST_F(CompletenessTest, ListenersTeleportDuringItsHandoverIsReported) {
  const NodeId holder = listener_.GetMixerId();
  speaker_.is_talking = true;
  RunFor(1s);
  GetMixer(holder).StartDrain();
  link_override_ = [&](const Address& source, const Address&, LinkConditions& link) {
    if (source == GetAddress(holder) && GetMixer(holder).GetStatus().listener_count == 0)
      link.delay += 100ms;
  };
  ASSERT_TRUE(
      network_.RunUntil([&] { return GetMixer(holder).GetStatus().listener_count == 0; }, 3s));
  RunFor(50ms);
  speaker_.is_talking = false;
  TeleportPlayer(listener_, {5000, 0, 0});
  RunFor(50ms);
  link_override_ = nullptr;
  RunFor(5s);
  ASSERT_GT(listener_.CountMissedFrames(speaker_), 0U);
  EXPECT_THAT(ListUnreportedFrames(), IsEmpty());
}

TEST_F(CompletenessTest, FramesThatATeleportOvertakesKeepTheirPoseTimes) {
  TalkFor(speaker_, 200ms);  // A mixer ignores the marker of an unknown speaker.
  listener_.heard.clear();
  Duration uplink_delay{};
  link_override_ = [&](const Address& source, const Address&, LinkConditions& link) {
    if (source == speaker_.GetAddress()) link.delay += uplink_delay;
  };
  uplink_delay = 500ms;
  RunFor(130ms);
  uplink_delay = 70ms;
  speaker_.is_talking = true;
  RunFor(60ms);
  speaker_.is_talking = false;
  uplink_delay = {};
  TeleportPlayer(speaker_, {5000, 0, 0});
  RunFor(1s);
  link_override_ = nullptr;
  // The teleport's packet may repeat the last of the three frames at the new position.
  EXPECT_GE(listener_.CountHeardFrames(speaker_), 2U);
}

TEST_F(CompletenessTest, LostEndOfASpurtIsReportedAlthoughTheNextSpurtReplacesItsRepeats) {
  speaker_.is_talking = true;
  RunFor(1s);
  link_override_ = [&](const Address& source, const Address&, LinkConditions& link) {
    if (source == speaker_.GetAddress()) link.loss_probability = 1;
  };
  RunFor(kFrameDuration);
  speaker_.is_talking = false;
  RunFor(2 * kFrameDuration);
  speaker_.is_talking = true;
  const size_t frame_count = speaker_.capture_times.size();
  ASSERT_TRUE(network_.RunUntil([&] { return speaker_.capture_times.size() > frame_count; }, 1s));
  link_override_ = nullptr;
  TalkFor(speaker_, 3s);
  ASSERT_GT(listener_.CountMissedFrames(speaker_), 0U);
  EXPECT_THAT(ListUnreportedFrames(), IsEmpty());
}

TEST_F(CompletenessTest, PauseBeforeTheSpeakersTeleportCausesNoNotice) {
  listener_.notices.clear();
  speaker_.is_talking = true;
  RunFor(1s);
  speaker_.is_talking = false;
  RunFor(300ms);
  TeleportPlayer(speaker_, {500, 0, 0});
  TalkFor(speaker_, 3s);
  EXPECT_THAT(listener_.notices, IsEmpty());
}

}  // namespace
}  // namespace localemix
