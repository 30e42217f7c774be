#include "tests/system/cluster_fixture.h"

namespace localemix {
namespace {

constexpr size_t kMaxLostFrames = 600ms / kFrameDuration;

class FailoverTest : public ConversationTest {
 protected:
  FailoverTest() {
    speaker_.is_talking = true;
    RunFor(1s);
  }

  size_t CountLostFrames() {
    TalkFor(speaker_, 4s);
    return listener_.CountMissedFrames(speaker_);
  }

  void DropDatagrams(const Address& from, const Address& to) {
    link_override_ = [=](const Address& source, const Address& destination, LinkConditions& link) {
      if (source == from && destination == to) link.loss_probability = 1;
    };
  }

  const NodeId holder_ = listener_.GetMixerId();
};

TEST_F(FailoverTest, ListenerLosesItsSite) {
  KillSite(2);
  EXPECT_LE(CountLostFrames(), kMaxLostFrames);
  EXPECT_EQ(GetSite(listener_.GetMixerId()), 1);
}

TEST_F(FailoverTest, SpeakerLosesItsSite) {
  KillSite(0);
  EXPECT_LE(CountLostFrames(), kMaxLostFrames);
}

TEST_F(FailoverTest, PartitionIsReportedForAsLongAsItLasts) {
  // Each player reaches only its own site. They could otherwise meet on one mixer.
  link_override_ = [&](const Address& source, const Address& destination, LinkConditions& link) {
    if ((!IsPlayerAddress(source) && !IsPlayerAddress(destination)) || link.delay > 5ms)
      link.loss_probability = 1;
  };
  RunFor(4s);
  listener_.notices.clear();
  listener_.heard.clear();
  RunFor(500ms);
  ASSERT_EQ(listener_.CountHeardFrames(speaker_), 0U);
  EXPECT_THAT(listener_.notices,
              testing::Contains(testing::Field(&Notice::reason, NoticeReason::kIncomplete)));
}

TEST_F(FailoverTest, ClientsOfEqualPartitionsMoveToTheSameOne) {
  link_override_ = [&](const Address& source, const Address& destination, LinkConditions& link) {
    if (!IsPlayerAddress(source) && !IsPlayerAddress(destination) && link.delay > 1ms)
      link.loss_probability = 1;
  };
  EXPECT_LE(CountLostFrames(), 1s / kFrameDuration);
  EXPECT_EQ(GetSite(listener_.GetMixerId()), GetSite(speaker_.GetMixerId()));
}

TEST_F(FailoverTest, LastRunningSiteStopsReportingTheOthers) {
  KillSite(0);
  KillSite(1);
  RunFor(6s);  // Their sessions expire.
  listener_.notices.clear();
  RunFor(2s);
  EXPECT_THAT(listener_.notices, testing::IsEmpty());
}

TEST_F(FailoverTest, ListenersStayWhenTheLossOfTheirStandbyIsolatesTheirHolder) {
  // Each exchanges packets with its standby in another phase.
  std::vector<TestPlayer*> players;
  for (; players.size() < 12; RunFor(23ms)) players.push_back(&AddPlayer({.site = 2}));
  WaitUntilSettled();
  database_.has_quorum = false;
  KillSite(0);
  WaitUntilSettled();
  KillSite(1);
  TalkFor(listener_, 4s);
  for (TestPlayer* player : players) {
    EXPECT_EQ(player->GetClient().GetStatus().failovers, 0U);
    EXPECT_EQ(player->CountMissedFrames(listener_), 0U);
  }
}

TEST_F(FailoverTest, StandbyFailsRightAfterTheHolder) {
  KillSite(2);
  RunFor(150ms);
  KillSite(1);
  EXPECT_LE(CountLostFrames(), 1s / kFrameDuration);
  EXPECT_EQ(GetSite(listener_.GetMixerId()), 0);
}

TEST_F(FailoverTest, DrainingStandbyIsReplacedByItsNeighbor) {
  const std::vector<NodeId> ids = GetSiteMixers(1);
  const bool is_first_standby = GetMixer(ids[0]).GetStatus().standby_count > 0;
  GetMixer(ids[is_first_standby ? 0 : 1]).StartDrain();
  RunFor(1s);
  EXPECT_EQ(GetMixer(ids[is_first_standby ? 1 : 0]).GetStatus().standby_count, 2U);
  KillSite(2);
  EXPECT_LE(CountLostFrames(), kMaxLostFrames);
}

TEST_F(FailoverTest, OnlyTheDownlinkDies) {
  DropDatagrams(GetAddress(holder_), listener_.GetAddress());
  EXPECT_LE(CountLostFrames(), kMaxLostFrames);
  EXPECT_NE(listener_.GetMixerId(), holder_);
}

TEST_F(FailoverTest, OnlyTheUplinkDies) {
  DropDatagrams(listener_.GetAddress(), GetAddress(holder_));
  EXPECT_LE(CountLostFrames(), kMaxLostFrames);
  EXPECT_NE(listener_.GetMixerId(), holder_);
}

TEST_F(FailoverTest, StalledWorkersCauseAFailoverAndEmitNothingWhenTheyResume) {
  network_.PauseNode(GetAddress(holder_));
  RunFor(1s);
  EXPECT_NE(listener_.GetMixerId(), holder_);
  network_.ResumeNode(GetAddress(holder_));
  EXPECT_LE(CountLostFrames(), kMaxLostFrames);
}

TEST_F(FailoverTest, ListenerLeavesAHolderThatRunsJustOftenEnoughToKeepItsLease) {
  for (int count = 0; count < 10; ++count) {
    network_.PauseNode(GetAddress(holder_));
    RunFor(90ms);
    network_.ResumeNode(GetAddress(holder_));
    RunFor(1ms);
  }
  EXPECT_EQ(listener_.GetClient().GetStatus().failovers, 1U);
}

TEST_F(FailoverTest, PauseShorterThanALeaseCausesNoFailover) {
  network_.PauseNode(GetAddress(holder_));
  RunFor(100ms);
  network_.ResumeNode(GetAddress(holder_));
  EXPECT_EQ(CountLostFrames(), 0U);
  EXPECT_EQ(listener_.GetClient().GetStatus().failovers, 0U);
}

TEST_F(FailoverTest, MixWithheldAtTheEndOfItsLeaseIsReported) {
  listener_.notices.clear();
  network_.SetDeadlineMargin(GetAddress(holder_), 2ms);
  RunFor(300ms);
  EXPECT_TRUE(listener_.notices.empty());
  network_.SetDeadlineMargin(GetAddress(holder_), 1s);
  RunFor(kFrameDuration);
  network_.SetDeadlineMargin(GetAddress(holder_), 2ms);
  RunFor(300ms);
  ASSERT_EQ(listener_.notices.size(), 1U);
  EXPECT_EQ(listener_.notices[0].reason, NoticeReason::kIncomplete);
}

TEST_F(FailoverTest, MixerRestartsFasterThanDetection) {
  StartMixer(holder_);
  EXPECT_LE(CountLostFrames(), kMaxLostFrames);
}

TEST_F(FailoverTest, ReturningSiteCausesNoSecondGap) {
  KillSite(2);
  const size_t lost_count = CountLostFrames();
  speaker_.is_talking = true;
  for (const NodeId id : GetSiteMixers(2)) StartMixer(id);
  ASSERT_TRUE(network_.RunUntil([&] { return GetSite(listener_.GetMixerId()) == 2; }, 60s));
  EXPECT_EQ(CountLostFrames(), lost_count);
}

TEST_F(FailoverTest, IsolatedSiteSendsItsListenersToTheirStandbys) {
  std::set<Address> isolated;
  for (const NodeId id : GetSiteMixers(2)) isolated.insert(GetAddress(id));
  link_override_ = [&](const Address& source, const Address& destination, LinkConditions& link) {
    if (IsPlayerAddress(source) || IsPlayerAddress(destination)) return;
    if (isolated.contains(source) != isolated.contains(destination)) link.loss_probability = 1;
  };
  EXPECT_LE(CountLostFrames(), 1s / kFrameDuration);
  EXPECT_EQ(GetSite(listener_.GetMixerId()), 1);
}

TEST_F(FailoverTest, ListenerLeavesAHolderWhoseRouteMakesItsPoseStale) {
  Duration extra_delay{};
  link_override_ = [&](const Address& source, const Address& destination, LinkConditions& link) {
    if (source == GetAddress(holder_) || destination == GetAddress(holder_))
      link.delay += extra_delay;
  };
  // Small steps, so that the lease never lapses.
  for (; extra_delay < 220ms; extra_delay += 20ms) RunFor(60ms);
  RunFor(1s);
  EXPECT_EQ(listener_.GetClient().GetStatus().failovers, 1U);
}

TEST_F(FailoverTest, EveryClientFindsTheLastRunningMixer) {
  std::vector<TestPlayer*> players;
  while (players.size() < 16) players.push_back(&AddPlayer({.site = 2}));
  WaitUntilSettled();
  KillSite(1);
  KillSite(2);
  network_.RemoveNode(GetAddress(GetSiteMixers(0)[0]));
  RunFor(2s);
  for (const TestPlayer* player : players) EXPECT_EQ(player->GetMixerId(), GetSiteMixers(0)[1]);
}

TEST_F(FailoverTest, VoiceJoinsAndFailoverNeedNoQuorum) {
  database_.has_quorum = false;
  RunFor(3s);
  TestPlayer& newcomer = AddPlayer({.site = 2});
  KillSite(2);
  EXPECT_LE(CountLostFrames(), kMaxLostFrames);
  EXPECT_GT(newcomer.CountHeardFrames(speaker_), 125U);
}

// A client knows few mixers of each site, so those must serve.
TEST_F(FailoverTest, MixerThatWaitsForAQuorumDoesNotHideItsSite) {
  std::vector<TestPlayer*> players;
  while (players.size() < 32) players.push_back(&AddPlayer({.site = 2}));
  WaitUntilSettled();
  database_.has_quorum = false;
  for (const int site : {0, 1}) StartMixer(GetSiteMixers(site).back());
  RunFor(12s);  // Until the standbys have been chosen again.
  KillSite(2);
  RunFor(1s);
  for (const TestPlayer* player : players) EXPECT_NE(GetSite(player->GetMixerId()), 2);
}

TEST_F(FailoverTest, AddressChangeInMidSpeechNeedsNoFailover) {
  speaker_.ChangeAddress(AllocateAddress(speaker_));
  listener_.ChangeAddress(AllocateAddress(listener_));
  EXPECT_LE(CountLostFrames(), 4U);
  EXPECT_EQ(listener_.GetClient().GetStatus().failovers, 0U);
  EXPECT_EQ(speaker_.GetClient().GetStatus().failovers, 0U);
}

TEST_F(FailoverTest, ClientReconnectsAfterAnOutageLongerThanItsFirstToken) {
  TestPlayer& player = AddPlayer({.token_lifetime = 10s});
  WaitUntilSettled();
  link_override_ = [&](const Address& source, const Address& destination, LinkConditions& link) {
    if (source == player.GetAddress() || destination == player.GetAddress())
      link.loss_probability = 1;
  };
  RunFor(20s);
  EXPECT_EQ(player.GetClient().GetStatus().state, ConnectionState::kReconnecting);
  EXPECT_EQ(player.reason, DisconnectReason::kUnreachable);
  player.heard.clear();
  link_override_ = nullptr;
  RunFor(1s);
  EXPECT_GT(player.CountHeardFrames(speaker_), 0U);
}

}  // namespace
}  // namespace localemix
