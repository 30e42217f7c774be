// Notices for speech that no watermark can list: its speaker had no mixer, or that mixer had no
// link to the listener's.

#include "tests/support/known_issue.h"
#include "tests/system/notice_fixture.h"

namespace localemix {
namespace {

using testing::IsEmpty;

class OutageNoticeTest : public NoticeTest {
 protected:
  void SpeakWithoutMixer(Duration duration) {
    CutOffPlayer(speaker_);
    speaker_.is_talking = true;
    RunFor(duration);
    speaker_.is_talking = false;
    RunFor(100ms);
  }

  void ExpectNoticesAfterRecovery() {
    link_override_ = nullptr;
    RunFor(10s);
    ASSERT_GT(listener_.CountMissedFrames(speaker_), 0U);
    EXPECT_THAT(ListUnreportedFrames(), IsEmpty());
  }

  // Separates the speaker and the first site from all other players and servers.
  void CutOffFirstSite() {
    link_override_ = [&](const Address& from, const Address& to, LinkConditions& link) {
      const auto is_inside = [&](const Address& address) {
        return address == speaker_.GetAddress() ||
               std::ranges::count(GetSiteMixers(0), address, &GetAddress) > 0;
      };
      if (is_inside(from) != is_inside(to)) link.loss_probability = 1;
    };
  }
};

TEST_F(OutageNoticeTest, ReportReachesAMixerThatTheNewHolderDoesNotKnowYet) {
  SpeakWithoutMixer(9s);
  link_override_ = [&](const Address& from, const Address& to, LinkConditions& link) {
    if (from == GetAddress(listener_.GetMixerId()) && !IsPlayerAddress(to)) link.delay += 100ms;
  };
  RunFor(6s);
  ExpectNoticesAfterRecovery();
}

TEST_F(OutageNoticeTest, CoversAnOutageOfAMinute) {
  SpeakWithoutMixer(60s);
  ExpectNoticesAfterRecovery();
}

TEST_F(OutageNoticeTest, CoversTheTimeBeforeTheSpeakersTeleport) {
  SpeakWithoutMixer(7s);
  speaker_.state.instance = InstanceId{2};
  TeleportPlayer(speaker_, {2000, 0, 0});
  ExpectNoticesAfterRecovery();
}

TEST_F(OutageNoticeTest, CoversTheTimeBeforeTheListenersTeleportAndHandover) {
  SpeakWithoutMixer(7s);
  TeleportPlayer(listener_, {2000, 0, 0});
  for (int index = 0; index < 2; ++index) {
    const NodeId holder = listener_.GetMixerId();
    GetMixer(holder).StartDrain();
    ASSERT_TRUE(network_.RunUntil([&] { return listener_.GetMixerId() != holder; }, 3s));
    RunFor(1s);
  }
  ExpectNoticesAfterRecovery();
}

TEST_F(OutageNoticeTest, CoversTheTimeBeforeTheListenersFailover) {
  SpeakWithoutMixer(7s);
  KillSite(2);
  RunFor(1s);
  TeleportPlayer(listener_, {2000, 0, 0});
  ExpectNoticesAfterRecovery();
}

TEST_F(OutageNoticeTest, CoversAPlayerWhoRunsPastDuringItsOutage) {
  TeleportPlayer(speaker_, {-150, 0, 0});
  RunFor(2s);
  CutOffPlayer(speaker_);
  speaker_.pose.velocity = {9, 0, 0};
  RunFor(13s);
  SpeakWithoutMixer(7s);
  RunFor(13s);
  ExpectNoticesAfterRecovery();
}

TEST_F(OutageNoticeTest, ReportIsRepeatedAfterTheFailureOfItsRecipient) {
  SpeakWithoutMixer(7s);
  link_override_ = nullptr;
  ASSERT_TRUE(network_.RunUntil(
      [&] { return speaker_.GetClient().GetStatus().state == ConnectionState::kConnected; }, 5s));
  const NodeId holder = speaker_.GetMixerId();
  ASSERT_NE(GetSite(holder), 2);
  KillSite(GetSite(holder));
  ExpectNoticesAfterRecovery();
}

TEST_F(OutageNoticeTest, BlockedListenerGetsNoNotice) {
  ASSERT_TRUE(speaker_.GetClient().BlockPlayer(listener_.GetId()));
  RunFor(1s);
  SpeakWithoutMixer(5s);
  link_override_ = nullptr;
  RunFor(10s);
  EXPECT_THAT(listener_.notices, IsEmpty());
}

TEST_F(OutageNoticeTest, DistantListenerGetsNoNotice) {
  TeleportPlayer(speaker_, {100, 0, 0});
  RunFor(2s);
  SpeakWithoutMixer(5s);
  link_override_ = nullptr;
  RunFor(10s);
  EXPECT_THAT(listener_.notices, IsEmpty());
}

// A listener just out of range gets the notices too, so they must not show when the player spoke.
TEST_F(OutageNoticeTest, NoticesDoNotDependOnSpeech) {
  CutOffPlayer(speaker_);
  RunFor(6s);
  const TimePoint time = listener_.GetTime() - 1s;
  link_override_ = nullptr;
  RunFor(10s);
  EXPECT_TRUE(std::ranges::any_of(listener_.notices, [&](const Notice& notice) {
    return notice.start <= time && time <= notice.end;
  }));
}

TEST_F(OutageNoticeTest, CoversALongPartition) {
  CutOffFirstSite();
  TalkFor(speaker_, 20s);
  ExpectNoticesAfterRecovery();
}

TEST_F(OutageNoticeTest, CoversAPlayerWhoArrivesBeyondAShortPartition) {
  TeleportPlayer(speaker_, {5000, 0, 0});
  RunFor(8s);
  CutOffFirstSite();
  TeleportPlayer(speaker_, {3, 0, 0});
  TalkFor(speaker_, 3s);
  ExpectNoticesAfterRecovery();
}

TEST_F(OutageNoticeTest, CoversALinkThatIsCutAsTheListenersSiteRestarts) {
  // The listener reaches only its own site, which then hears of the middle one first.
  link_override_ = [&](const Address& from, const Address& to, LinkConditions& link) {
    if (from == listener_.GetAddress() &&
        std::ranges::count(GetSiteMixers(2), to, &GetAddress) == 0)
      link.loss_probability = 1;
  };
  KillSite(2);
  RunFor(1s);
  const auto restrict_listener = link_override_;
  CutOffFirstSite();
  link_override_ = [restrict_listener, cut_off_site = link_override_](
                       const Address& from, const Address& to, LinkConditions& link) {
    restrict_listener(from, to, link);
    cut_off_site(from, to, link);
  };
  for (const NodeId mixer : GetSiteMixers(2)) StartMixer(mixer);
  TalkFor(speaker_, 8s);
  ASSERT_EQ(listener_.GetClient().GetStatus().state, ConnectionState::kConnected);
  ExpectNoticesAfterRecovery();
}

TEST_F(OutageNoticeTest, RestartOfAMixerRevokesNoTimeAfterTheFailover) {
  KillSite(0);
  RunFor(10s);
  listener_.notices.clear();
  for (const NodeId mixer : GetSiteMixers(0)) StartMixer(mixer);
  TalkFor(speaker_, 10s);
  EXPECT_THAT(listener_.notices, IsEmpty());
}

TEST_F(OutageNoticeTest, RestartedMixerRevokesNoTimeBeforeItsStart) {
  link_override_ = [&](const Address& from, const Address& to, LinkConditions& link) {
    if (from == listener_.GetAddress() &&
        std::ranges::count(GetSiteMixers(2), to, &GetAddress) == 0)
      link.loss_probability = 1;
  };
  RunFor(5s);
  listener_.notices.clear();
  const TimePoint restart_time = listener_.GetTime();
  KillSite(2);
  for (const NodeId mixer : GetSiteMixers(2)) StartMixer(mixer);
  RunFor(8s);
  ASSERT_EQ(listener_.GetClient().GetStatus().state, ConnectionState::kConnected);
  EXPECT_THAT(listener_.notices,
              testing::Each(testing::Field(&Notice::start, testing::Gt(restart_time - 2s))));
}

using OutageNoticeKnownIssueTest = OutageNoticeTest;

TEST_F(OutageNoticeKnownIssueTest, SpeakerNeverReturns) {
  SpeakWithoutMixer(8s);
  RunFor(20s);
  ASSERT_GT(listener_.CountMissedFrames(speaker_), 0U);
  ExpectKnownFailure([&] { EXPECT_THAT(ListUnreportedFrames(), IsEmpty()); });
}

TEST_F(OutageNoticeKnownIssueTest, MixerCrashesBeyondAPartition) {
  CutOffFirstSite();
  TalkFor(speaker_, 12s);
  KillSite(0);
  link_override_ = nullptr;
  RunFor(10s);
  ASSERT_EQ(speaker_.GetClient().GetStatus().state, ConnectionState::kConnected);
  ExpectKnownFailure([&] { EXPECT_THAT(ListUnreportedFrames(), IsEmpty()); });
}

// The holder cannot tell this leave from an outage.
TEST_F(OutageNoticeKnownIssueTest, LossOfAllClosingPacketsCausesANotice) {
  CutOffPlayer(speaker_);
  speaker_.GetClient().Disconnect(speaker_.GetTime());
  RunFor(6s);
  ExpectKnownFailure([&] { EXPECT_THAT(listener_.notices, IsEmpty()); });
}

}  // namespace
}  // namespace localemix
