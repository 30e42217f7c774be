// Notices for speech that no watermark can list: its speaker had no mixer, or that mixer had no
// link to the listener's.

#include "client/outages/outage_store.h"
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

  void SpeakAfterUnmuteInOutage() {
    SubmitCommand(UpdateSanction{.player_id = speaker_.GetId(), .is_muted = true});
    RunFor(2s);
    CutOffPlayer(speaker_);
    RunFor(4s);
    SubmitCommand(UpdateSanction{.player_id = speaker_.GetId(), .is_muted = false});
    RunFor(1s);
    SpeakWithoutMixer(15s);
  }

  void ExpectNoticesAfterRecovery() {
    link_override_ = nullptr;
    RunFor(10s);
    ASSERT_GT(listener_.CountMissedFrames(speaker_), 0U);
    EXPECT_THAT(ListUnreportedFrames(), IsEmpty());
  }

  // The time since `start` that the notices of `player` cover.
  static Duration SumNoticeTime(const TestPlayer& player, TimePoint start = kDistantPast) {
    Duration sum{};
    for (const Notice& notice : player.notices)
      sum += std::max(notice.end - std::max(notice.start, start), 0us);
    return sum;
  }

  // None of them may hear the speaker.
  std::vector<TestPlayer*> AddExcludedListeners() {
    std::vector<TestPlayer*> players{&AddPlayer({.site = 2}), &AddPlayer({.site = 2}),
                                     &AddPlayer({.site = 2, .blocked = {speaker_.GetId()}}),
                                     &AddPlayer({.site = 2, .position = {0, 0, 500}}),
                                     &AddPlayer({.site = 2, .position = {49, 0, 0}})};
    EXPECT_TRUE(players[0]->GetClient().SetSpeakerVolume(speaker_.GetId(), 0));
    EXPECT_TRUE(speaker_.GetClient().BlockPlayer(players[1]->GetId()));
    WaitUntilSettled();
    return players;
  }

  void ExpectNoNoticesAtRecovery(const std::vector<TestPlayer*>& players) {
    for (TestPlayer* player : players) player->notices.clear();
    ExpectNoticesAfterRecovery();
    for (size_t index = 0; index < players.size(); ++index)
      EXPECT_EQ(SumNoticeTime(*players[index]) / 1ms, 0) << "index " << index;
  }

  void RestartSites(std::initializer_list<int> sites) {
    for (const int site : sites) {
      KillSite(site);
      for (const NodeId mixer : GetSiteMixers(site)) StartMixer(mixer);
    }
  }

  void CutOffFirstSite() { CutOffSite(0, speaker_); }

  // Separates `site` and `player` from all other players and servers.
  void CutOffSite(int site, const TestPlayer& player) {
    link_override_ = [&, site](const Address& from, const Address& to, LinkConditions& link) {
      const auto is_inside = [&](const Address& address) {
        return address == player.GetAddress() ||
               std::ranges::count(GetSiteMixers(site), address, &GetAddress) > 0;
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

TEST_F(OutageNoticeTest, OutageReachesOnlyThoseWhoMayHearThePlayer) {
  const std::vector<TestPlayer*> players = AddExcludedListeners();
  SpeakWithoutMixer(8s);
  ExpectNoNoticesAtRecovery(players);
}

TEST_F(OutageNoticeTest, PartitionReachesOnlyThoseWhoMayHearThePlayer) {
  const std::vector<TestPlayer*> players = AddExcludedListeners();
  CutOffFirstSite();
  TalkFor(speaker_, 12s);
  ExpectNoNoticesAtRecovery(players);
}

TEST_F(OutageNoticeTest, CoversTheTimeBeforeTheListenersMute) {
  SpeakWithoutMixer(8s);
  RunFor(500ms);
  ASSERT_TRUE(listener_.GetClient().SetSpeakerVolume(speaker_.GetId(), 0));
  ExpectNoticesAfterRecovery();
}

TEST_F(OutageNoticeTest, PlayerWhomAModeratorHasMutedCausesNoNotice) {
  SubmitCommand(UpdateSanction{.player_id = speaker_.GetId(), .is_muted = true});
  RunFor(2s);
  for (const bool is_partition : {false, true}) {
    is_partition ? CutOffFirstSite() : CutOffPlayer(speaker_);
    TalkFor(speaker_, 12s);
    listener_.notices.clear();
    link_override_ = nullptr;
    RunFor(15s);
    EXPECT_THAT(listener_.notices, IsEmpty()) << is_partition;
  }
}

TEST_F(OutageNoticeTest, CoversTheTimeAfterAModeratorsUnmute) {
  SpeakAfterUnmuteInOutage();
  ExpectNoticesAfterRecovery();
}

TEST_F(OutageNoticeTest, CoversTheTimeBetweenTwoMutesOfAModerator) {
  SpeakAfterUnmuteInOutage();
  SubmitCommand(UpdateSanction{.player_id = speaker_.GetId(), .is_muted = true});
  RunFor(2s);
  ExpectNoticesAfterRecovery();
}

TEST_F(OutageNoticeTest, ListenerWhoHasLeftAnIsolatedMixerGetsNoNoticeForTheLaterTime) {
  TestPlayer& neighbor = AddPlayer({.site = 0});
  WaitUntilSettled();
  link_override_ = [&](const Address& from, const Address& to, LinkConditions& link) {
    const auto is_inside = [&](const Address& address) {
      return std::ranges::count(GetSiteMixers(0), address, &GetAddress) > 0;
    };
    if (is_inside(from) != is_inside(to) && !IsPlayerAddress(from) && !IsPlayerAddress(to))
      link.loss_probability = 1;
  };
  RunFor(6s);
  ASSERT_NE(GetSite(neighbor.GetMixerId()), 0);
  const TimePoint start = neighbor.GetTime();
  RunFor(10s);
  // The neighbor returns before the listener's mixer answers.
  link_override_ = [&](const Address& from, const Address& to, LinkConditions& link) {
    if (from == GetAddress(listener_.GetMixerId()) && !IsPlayerAddress(to)) link.delay += 100ms;
  };
  RunFor(15s);
  ASSERT_EQ(GetSite(neighbor.GetMixerId()), 0);
  EXPECT_LT(SumNoticeTime(neighbor, start) / 1ms, 1000);
}

TEST_F(OutageNoticeTest, CoversAFastSpeakerWhoLeavesDirectlyAfterItsReturn) {
  for (TestPlayer* player : {&speaker_, &listener_}) {
    player->state.max_speed = 40;
    TeleportPlayer(*player, player->pose.position);
    player->pose.velocity = {30, 0, 0};
  }
  RunFor(3s);
  SpeakWithoutMixer(30s);
  link_override_ = nullptr;
  ASSERT_TRUE(network_.RunUntil(
      [&] { return speaker_.GetClient().GetStatus().state == ConnectionState::kConnected; }, 5s));
  RunFor(20ms);
  speaker_.GetClient().Disconnect(speaker_.GetTime());
  ExpectNoticesAfterRecovery();
}

TEST_F(OutageNoticeTest, NextClientOfAPlayerReportsTheOutageOfItsPredecessor) {
  OutageStore store;
  const auto start_player = [&]() -> TestPlayer& {
    ClientConfig config = MakeClientConfig({.player_id = PlayerId{9}});
    config.outage_store = &store;
    return StartPlayer(config);
  };
  TestPlayer& player = start_player();
  WaitUntilSettled();
  CutOffPlayer(player);
  TalkFor(player, 15s);
  player.GetClient().Disconnect(player.GetTime());
  link_override_ = nullptr;
  start_player();
  RunFor(5s);
  ASSERT_GT(listener_.CountMissedFrames(player), 0U);
  EXPECT_THAT(ListUnreportedFrames(player), IsEmpty());
}

TEST_F(OutageNoticeTest, CoversTheStartOfASpeakersDownlinkOutageAtOnce) {
  link_override_ = [&](const Address&, const Address& to, LinkConditions& link) {
    if (to == speaker_.GetAddress()) link.loss_probability = 1;
  };
  TalkFor(speaker_, 3s);
  RunFor(3s);
  ASSERT_GT(listener_.CountMissedFrames(speaker_), 0U);
  EXPECT_THAT(ListUnreportedFrames(), IsEmpty());
}

TEST_F(OutageNoticeTest, ReconnectDuringAnOutageCausesNoNoticeInTheTokensOldInstance) {
  OutageStore store;
  ClientConfig config = MakeClientConfig({});
  config.outage_store = &store;
  TestPlayer& player = StartPlayer(config);
  WaitUntilSettled();
  player.state.instance = InstanceId{2};
  TeleportPlayer(player, {});
  RunFor(8s);
  listener_.notices.clear();
  CutOffPlayer(player);
  RunFor(2s);
  player.GetClient().Disconnect(player.GetTime());
  config.started_at = GetUnixTime();
  ++config.seed;
  TestPlayer& next = StartPlayer(config);
  CutOffPlayer(next);
  RunFor(6s);
  link_override_ = nullptr;
  RunFor(8s);
  ASSERT_NE(next.GetMixerId(), kNoNode);
  EXPECT_EQ(SumNoticeTime(listener_) / 1ms, 0);
}

TEST_F(OutageNoticeTest, JoinDuringAnOutageCausesNoNoticeForABlockedListener) {
  TestPlayer& player = AddPlayer({});
  CutOffPlayer(player);
  RunFor(20ms);  // The first poll precedes the game's calls.
  ASSERT_TRUE(player.GetClient().BlockPlayer(listener_.GetId()));
  RunFor(4s);
  link_override_ = nullptr;
  RunFor(8s);
  ASSERT_NE(player.GetMixerId(), kNoNode);
  EXPECT_EQ(SumNoticeTime(listener_) / 1ms, 0);
}

TEST_F(OutageNoticeTest, SlowJoinCausesNoNotice) {
  TestPlayer& player = AddPlayer({});
  CutOffPlayer(player);
  RunFor(1500ms);
  link_override_ = nullptr;
  RunFor(8s);
  EXPECT_THAT(listener_.notices, IsEmpty());
}

TEST_F(OutageNoticeTest, SpeechThatAnUpdateDiscardsIsReportedOnlyToItsAudience) {
  std::vector<TestPlayer*> players = AddExcludedListeners();
  players.insert(players.end(), {&speaker_, &listener_});
  for (TestPlayer* player : players)
    TeleportPlayer(*player, player->pose.position + Vector3{3000, 0, 0});
  RunFor(20s);
  for (TestPlayer* player : players) player->notices.clear();
  const TimePoint time = listener_.GetTime();
  speaker_.state.instance = InstanceId{2};
  speaker_.state.version = speaker_.state.position_time = GetUnixTime();
  ASSERT_TRUE(speaker_.GetClient().ApplySignedState(
      speaker_.GetTime(), SignPlayerState(token_keys_.keys[0], speaker_.state),
      speaker_.GetTime() - 200ms));
  RunFor(5s);
  ASSERT_EQ(listener_.notices.size(), 1U);
  EXPECT_LE(listener_.notices[0].start, time - 200ms);
  EXPECT_GE(listener_.notices[0].end, time);
  for (size_t index = 0; index + 2 < players.size(); ++index)
    EXPECT_THAT(players[index]->notices, IsEmpty()) << "index " << index;
}

TEST_F(OutageNoticeTest, MixerCrashesBeyondAPartition) {
  CutOffFirstSite();
  TalkFor(speaker_, 12s);
  KillSite(0);
  ExpectNoticesAfterRecovery();
}

TEST_F(OutageNoticeTest, SpeakersMixerCrashesWhileTheListenersIsIsolated) {
  CutOffSite(2, listener_);
  TalkFor(speaker_, 12s);
  network_.RemoveNode(GetAddress(speaker_.GetMixerId()));
  RunFor(3s);
  ExpectNoticesAfterRecovery();
}

TEST_F(OutageNoticeTest, ListenersIsolatedMixerCrashes) {
  CutOffSite(2, listener_);
  TalkFor(speaker_, 12s);
  KillSite(2);
  ExpectNoticesAfterRecovery();
}

TEST_F(OutageNoticeTest, ListenersMixerCrashesWhileTheSpeakersIsIsolated) {
  CutOffFirstSite();
  TalkFor(speaker_, 12s);
  network_.RemoveNode(GetAddress(listener_.GetMixerId()));
  RunFor(3s);
  ExpectNoticesAfterRecovery();
}

TEST_F(OutageNoticeTest, RevocationIsRepeatedAfterTheLossOfTheListenersLink) {
  SpeakWithoutMixer(10s);
  CutOffPlayer(listener_);
  ASSERT_TRUE(network_.RunUntil(
      [&] { return speaker_.GetClient().GetStatus().state == ConnectionState::kConnected; }, 3s));
  RunFor(1500ms);
  ExpectNoticesAfterRecovery();
}

TEST_F(OutageNoticeTest, ListenersHolderCrashesAsTheSpeakerReturns) {
  SpeakWithoutMixer(20s);
  link_override_ = nullptr;
  ASSERT_TRUE(network_.RunUntil(
      [&] { return speaker_.GetClient().GetStatus().state == ConnectionState::kConnected; }, 5s));
  ASSERT_NE(speaker_.GetMixerId(), listener_.GetMixerId());
  network_.RemoveNode(GetAddress(listener_.GetMixerId()));
  ExpectNoticesAfterRecovery();
}

TEST_F(OutageNoticeTest, ListenersHolderRestartsAsTheSpeakerReturns) {
  SpeakWithoutMixer(20s);
  link_override_ = nullptr;
  ASSERT_TRUE(network_.RunUntil(
      [&] { return speaker_.GetClient().GetStatus().state == ConnectionState::kConnected; }, 5s));
  const NodeId holder = listener_.GetMixerId();
  ASSERT_NE(speaker_.GetMixerId(), holder);
  network_.RemoveNode(GetAddress(holder));
  RunFor(500ms);
  StartMixer(holder);
  ExpectNoticesAfterRecovery();
}

TEST_F(OutageNoticeTest, ReachesAListenerAfterItsOwnLongOutage) {
  SpeakWithoutMixer(8s);
  RunFor(3s);
  CutOffPlayer(listener_);
  RunFor(90s);
  ExpectNoticesAfterRecovery();
}

TEST_F(OutageNoticeTest, CoversTheTimeBeforeTheListenersTeleportAndItsHoldersExit) {
  SpeakWithoutMixer(10s);
  TeleportPlayer(listener_, {2000, 0, 0});
  RunFor(2s);
  const NodeId holder = listener_.GetMixerId();
  GetMixer(holder).StartDrain();
  ASSERT_TRUE(network_.RunUntil([&] { return listener_.GetMixerId() != holder; }, 3s));
  RunFor(1s);
  ASSERT_EQ(GetSite(listener_.GetMixerId()), 2);
  network_.RemoveNode(GetAddress(holder));
  RunFor(5s);
  ExpectNoticesAfterRecovery();
}

TEST_F(OutageNoticeTest, CoversSpeechAfterATeleportInAShortOutage) {
  TeleportPlayer(speaker_, {300, 0, 0});
  RunFor(4s);
  CutOffPlayer(speaker_);
  RunFor(30ms);
  TeleportPlayer(speaker_, {3, 0, 0});
  SpeakWithoutMixer(100ms);
  SpeakWithoutMixer(300ms);
  RunFor(100ms);
  ExpectNoticesAfterRecovery();
}

TEST_F(OutageNoticeTest, CoversSpeechBeforeATeleportInAShortOutage) {
  SpeakWithoutMixer(100ms);
  TeleportPlayer(speaker_, {300, 0, 0});
  ExpectNoticesAfterRecovery();
}

TEST_F(OutageNoticeTest, CoversTwoSpurtsInAShortOutage) {
  SpeakWithoutMixer(60ms);
  SpeakWithoutMixer(60ms);
  ExpectNoticesAfterRecovery();
}

TEST_F(OutageNoticeTest, CoversAShortOutageThatEndsWhileTheHolderIsPaused) {
  const Address holder = GetAddress(speaker_.GetMixerId());
  CutOffPlayer(speaker_);
  speaker_.is_talking = true;
  RunFor(400ms);
  network_.PauseNode(holder);
  RunFor(250ms);
  speaker_.is_talking = false;
  link_override_ = nullptr;
  RunFor(100ms);
  network_.ResumeNode(holder);
  ExpectNoticesAfterRecovery();
}

TEST_F(OutageNoticeTest, LossHighAboveAndBelowAListenerCausesNoNotice) {
  TestPlayer& other = AddPlayer({.site = 0, .position = {3, 0, -500}});
  TeleportPlayer(speaker_, {3, 0, 500});
  WaitUntilSettled();
  speaker_.is_talking = other.is_talking = true;
  RunFor(3s);
  listener_.notices.clear();
  link_override_ = [&](const Address& from, const Address& to, LinkConditions& link) {
    if (!IsPlayerAddress(from) && to == GetAddress(listener_.GetMixerId()))
      link.loss_probability = 1;
  };
  RunFor(60ms);
  link_override_ = nullptr;
  RunFor(4s);
  EXPECT_THAT(listener_.notices, IsEmpty());
}

TEST_F(OutageNoticeTest, BlocksAtTheTimeOfTheSpeechDecideTheAudience) {
  TestPlayer& unblocked = AddPlayer({.site = 2});
  ASSERT_TRUE(speaker_.GetClient().BlockPlayer(unblocked.GetId()));
  WaitUntilSettled();
  const TimePoint start = unblocked.GetTime();
  SpeakWithoutMixer(13s);
  ASSERT_TRUE(speaker_.GetClient().BlockPlayer(listener_.GetId()));
  speaker_.GetClient().UnblockPlayer(unblocked.GetId());
  RunFor(1s);
  ExpectNoticesAfterRecovery();
  EXPECT_THAT(SumNoticeTime(unblocked, start) / 1ms,
              testing::AllOf(testing::Ge(1000), testing::Lt(3000)));
}

TEST_F(OutageNoticeTest, CoversTheTimeBeforeMoreBlocksThanAReportHolds) {
  SpeakWithoutMixer(8s);
  for (uint64_t id = 2; id < 100; ++id) ASSERT_TRUE(speaker_.GetClient().BlockPlayer(PlayerId{id}));
  ExpectNoticesAfterRecovery();
}

TEST_F(OutageNoticeTest, BlockedListenerGetsNoNoticeAfterMoreBlocksThanAReportHolds) {
  ASSERT_TRUE(speaker_.GetClient().BlockPlayer(listener_.GetId()));
  RunFor(1s);
  SpeakWithoutMixer(8s);
  for (uint64_t id = 100; id < 109; ++id)
    ASSERT_TRUE(speaker_.GetClient().BlockPlayer(PlayerId{id}));
  link_override_ = nullptr;
  RunFor(10s);
  EXPECT_THAT(listener_.notices, IsEmpty());
}

TEST_F(OutageNoticeTest, BlocksOfTheSpeechOutlastTheReplacementOfAFullList) {
  TestPlayer& blocked = AddPlayer({.site = 2});
  Client& client = speaker_.GetClient();
  ASSERT_TRUE(client.BlockPlayer(blocked.GetId()));
  for (uint64_t index = 2; index < kMaxClientBlocks; ++index)
    ASSERT_TRUE(client.BlockPlayer(PlayerId{~index}));
  WaitUntilSettled();
  blocked.notices.clear();
  SpeakWithoutMixer(8s);
  for (uint64_t index = 2; index < kMaxClientBlocks; ++index) {
    client.UnblockPlayer(PlayerId{~index});
    ASSERT_TRUE(client.BlockPlayer(PlayerId{~(kMaxClientBlocks + index)}));
  }
  ASSERT_TRUE(client.BlockPlayer(listener_.GetId()));
  ExpectNoticesAfterRecovery();
  EXPECT_THAT(blocked.notices, IsEmpty());
}

TEST_F(OutageNoticeTest, ModeratorsMuteInAnOutageExemptsTheLaterTime) {
  SpeakWithoutMixer(6s);
  SubmitCommand(UpdateSanction{.player_id = speaker_.GetId(), .is_muted = true});
  const TimePoint mute_time = listener_.GetTime();
  RunFor(10s);
  ExpectNoticesAfterRecovery();
  EXPECT_LT(SumNoticeTime(listener_, mute_time) / 1ms, 1000);
}

TEST_F(OutageNoticeTest, CoversAnUnmuteThatTheHolderLearnsOfLate) {
  SubmitCommand(UpdateSanction{.player_id = speaker_.GetId(), .is_muted = true});
  RunFor(2s);
  CutOffSite(0, AddPlayer({.position = {5000, 0, 0}}));
  const auto cut_off_site = link_override_;
  link_override_ = [&](const Address& from, const Address& to, LinkConditions& link) {
    cut_off_site(from, to, link);
    if (from == speaker_.GetAddress()) link.loss_probability = 1;
  };
  SubmitCommand(UpdateSanction{.player_id = speaker_.GetId(), .is_muted = false});
  TalkFor(speaker_, 12s);
  // The speaker returns to a holder that takes it for muted, and discards its further frames.
  CutOffFirstSite();
  TalkFor(speaker_, 8s);
  ASSERT_EQ(GetSite(speaker_.GetMixerId()), 0);
  ExpectNoticesAfterRecovery();
}

TEST_F(OutageNoticeTest, UnmuteAfterAnOutageCausesNoNotice) {
  SubmitCommand(UpdateSanction{.player_id = speaker_.GetId(), .is_muted = true});
  RunFor(2s);
  SpeakWithoutMixer(8s);
  link_override_ = nullptr;
  RunFor(6s);
  SubmitCommand(UpdateSanction{.player_id = speaker_.GetId(), .is_muted = false});
  RunFor(5s);
  EXPECT_THAT(listener_.notices, IsEmpty());
}

TEST_F(OutageNoticeTest, CoversAPartitionInWhichTheListenersSideRestarts) {
  CutOffFirstSite();
  speaker_.is_talking = true;
  RunFor(15s);
  for (const int site : {1, 2}) {
    RestartSites({site});
    RunFor(5s);
  }
  speaker_.is_talking = false;
  ExpectNoticesAfterRecovery();
}

TEST_F(OutageNoticeTest, CoversAPartitionInWhichTheListenersSideCrashes) {
  CutOffFirstSite();
  TalkFor(speaker_, 15s);
  RestartSites({1, 2});
  TalkFor(speaker_, 7s);
  ExpectNoticesAfterRecovery();
}

TEST_F(OutageNoticeTest, CoversAPartitionInWhichTheSpeakersSideCrashes) {
  CutOffSite(2, listener_);
  TalkFor(speaker_, 15s);
  RestartSites({0, 1});
  TalkFor(speaker_, 7s);
  ExpectNoticesAfterRecovery();
}

TEST_F(OutageNoticeTest, SpeakersSideCrashesAsThePartitionEnds) {
  CutOffSite(2, listener_);
  TalkFor(speaker_, 15s);
  RestartSites({0, 1});
  ExpectNoticesAfterRecovery();
}

TEST_F(OutageNoticeTest, SpeakersSideStaysDownAfterThePartition) {
  // Only this player returns, to the other mixer of the listener's site.
  ClientConfig config = MakeClientConfig({});
  for (const NodeId id : GetSiteMixers(2))
    config.token.bootstrap_addresses.push_back(GetAddress(id));
  TestPlayer& witness = StartPlayer(config);
  WaitUntilSettled();
  CutOffSite(2, listener_);
  TalkFor(speaker_, 15s);
  speaker_.GetClient().Disconnect(speaker_.GetTime());
  KillSite(0);
  KillSite(1);
  DropPackets(witness.GetAddress(), GetAddress(listener_.GetMixerId()));
  RunFor(10s);
  ASSERT_EQ(witness.GetClient().GetStatus().state, ConnectionState::kConnected);
  ASSERT_GT(listener_.CountMissedFrames(speaker_), 0U);
  EXPECT_THAT(ListUnreportedFrames(), IsEmpty());
}

TEST_F(OutageNoticeTest, ReturnOfAllOtherSitesRevokesNoTimeOfTheLastOne) {
  KillSite(0);
  KillSite(1);
  RunFor(15s);
  speaker_.notices.clear();
  listener_.notices.clear();
  RestartSites({0, 1});
  RunFor(15s);
  EXPECT_EQ(SumNoticeTime(listener_) / 1ms, 0);
  EXPECT_EQ(SumNoticeTime(speaker_) / 1ms, 0);
}

TEST_F(OutageNoticeTest, PartitionRevokesNoEarlierTime) {
  const TimePoint start = listener_.GetTime();
  CutOffFirstSite();
  TalkFor(speaker_, 8s);
  ExpectNoticesAfterRecovery();
  EXPECT_THAT(listener_.notices,
              testing::Each(testing::Field(&Notice::start, testing::Gt(start - 1500ms))));
}

TEST_F(OutageNoticeTest, RestartOfItsMixersGivesADistantListenerNoOutageNotice) {
  TeleportPlayer(listener_, {2000, 0, 0});
  RunFor(2s);
  SpeakWithoutMixer(10s);
  const TimePoint time = listener_.GetTime() - 5s;
  RunFor(2s);
  RestartSites({1, 2});
  RunFor(5s);
  link_override_ = nullptr;
  RunFor(10s);
  for (const Notice& notice : listener_.notices)
    EXPECT_FALSE(notice.start <= time && time <= notice.end) << (notice.end - notice.start) / 1ms;
}

using OutageNoticeKnownIssueTest = OutageNoticeTest;

// No running mixer knows where the listener was.
TEST_F(OutageNoticeKnownIssueTest, ListenerMovesAwayAndItsHolderAndStandbyStop) {
  SpeakWithoutMixer(10s);
  TeleportPlayer(listener_, {2000, 0, 0});
  RunFor(2s);
  RestartSites({1, 2});
  RunFor(5s);
  ExpectKnownFailure([&] { ExpectNoticesAfterRecovery(); });
}

// The running processes see the same as in ReturnOfAllOtherSitesRevokesNoTimeOfTheLastOne.
TEST_F(OutageNoticeKnownIssueTest, SpeakersSideCrashesAfterAllOfItsPlayersHaveLeft) {
  CutOffSite(2, listener_);
  TalkFor(speaker_, 15s);
  speaker_.GetClient().Disconnect(speaker_.GetTime());
  RestartSites({0, 1});
  ExpectKnownFailure([&] { ExpectNoticesAfterRecovery(); });
}

// Notices must not depend on speech, so every join would have to cause one.
TEST_F(OutageNoticeKnownIssueTest, CoversSpeechDuringAnOrdinaryJoin) {
  TestPlayer& player = AddPlayer({});
  link_override_ = [&](const Address& from, const Address& to, LinkConditions& link) {
    if (from == player.GetAddress() || to == player.GetAddress()) link.delay += 50ms;
  };
  TalkFor(player, 2s);
  RunFor(5s);
  ASSERT_GT(listener_.CountHeardFrames(player), 0U);
  ExpectKnownFailure([&] { EXPECT_THAT(ListUnreportedFrames(player), IsEmpty()); });
}

TEST_F(OutageNoticeKnownIssueTest, CoversTheClientsThatAGameStartsDuringAnOutage) {
  OutageStore store;
  std::vector<TestPlayer*> players;
  const auto start_client = [&] {
    if (!players.empty()) players.back()->GetClient().Disconnect(players.back()->GetTime());
    ClientConfig config = MakeClientConfig({.player_id = PlayerId{9}});
    config.outage_store = &store;
    players.push_back(&StartPlayer(config));
  };
  start_client();
  WaitUntilSettled();
  for (const Duration duration : {2s, 6s, 1s, 1s}) {
    if (link_override_) start_client();
    CutOffPlayer(*players.back());
    TalkFor(*players.back(), duration);
  }
  link_override_ = nullptr;
  RunFor(8s);
  EXPECT_THAT(ListUnreportedFrames(*players.front()), IsEmpty());
  ExpectKnownFailure([&] {
    for (const TestPlayer* player : players) EXPECT_THAT(ListUnreportedFrames(*player), IsEmpty());
  });
}

TEST_F(OutageNoticeKnownIssueTest, CoversAJoinThatReachesNoMixer) {
  TestPlayer& player = AddPlayer({});
  CutOffPlayer(player);
  TalkFor(player, 6s);
  link_override_ = nullptr;
  RunFor(8s);
  ASSERT_NE(player.GetMixerId(), kNoNode);
  ExpectKnownFailure([&] { EXPECT_THAT(ListUnreportedFrames(player), IsEmpty()); });
}

TEST_F(OutageNoticeKnownIssueTest, CoversAnOutageThatStartsDuringAJoin) {
  TestPlayer& player = AddPlayer({});
  RunFor(25ms);
  CutOffPlayer(player);
  TalkFor(player, 8s);
  link_override_ = nullptr;
  RunFor(8s);
  ASSERT_NE(player.GetMixerId(), kNoNode);
  ExpectKnownFailure([&] { EXPECT_THAT(ListUnreportedFrames(player), IsEmpty()); });
}

TEST_F(OutageNoticeKnownIssueTest, SpeakerNeverReturns) {
  SpeakWithoutMixer(8s);
  RunFor(20s);
  ASSERT_GT(listener_.CountMissedFrames(speaker_), 0U);
  ExpectKnownFailure([&] { EXPECT_THAT(ListUnreportedFrames(), IsEmpty()); });
}

// The listener's mixer knows only the cells in which the failed one had players.
TEST_F(OutageNoticeKnownIssueTest, CrashOfABlockingPlayersMixerCausesNoNotice) {
  ASSERT_TRUE(speaker_.GetClient().BlockPlayer(listener_.GetId()));
  RunFor(2s);
  KillSite(0);
  RunFor(10s);
  ExpectKnownFailure([&] { EXPECT_THAT(listener_.notices, IsEmpty()); });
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
