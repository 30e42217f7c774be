#include "peer/peer_datagram.h"
#include "peer/peer_packet.h"
#include "tests/system/cluster_fixture.h"

namespace localemix {
namespace {

using testing::IsEmpty;

// Twelve neighbours in the first site.
class MultiCoreTest : public ClusterTest {
 protected:
  MultiCoreTest() {
    datagram_observer_ = [this](const Address& source, const Address& destination, ByteView data) {
      const std::optional<PacketHeader> header = PeekPacketHeader(data);
      if (header && header->type == PacketType::kDownlink)
        cores_[{source, destination}] = header->core_index;
    };
    for (int count = 0; count < 12; ++count) players_.push_back(&AddPlayer({}));
    WaitUntilSettled();
    for (TestPlayer* player : players_) player->notices.clear();
  }

  CoreIndex GetCore(const TestPlayer& player) const {
    return cores_.at({GetAddress(player.GetMixerId()), player.GetAddress()});
  }

  // Two players of one mixer. The first is on neither the first core nor that of the second.
  std::pair<TestPlayer&, TestPlayer&> FindPlayersOnDifferentCores() const {
    for (TestPlayer* first : players_) {
      for (TestPlayer* second : players_) {
        if (first->GetMixerId() == second->GetMixerId() && GetCore(*first) != kFirstCore &&
            GetCore(*first) != GetCore(*second))
          return {*first, *second};
      }
    }
    throw std::logic_error("no two players are on different cores of one mixer");
  }

  // Calls `function`, which may run the network, while `core` is stalled with the control locked.
  void RunWithControlLocked(NodeId mixer_id, CoreIndex core,
                            const std::function<void()>& function) {
    InterleavedMixer& mixer = GetMixer(mixer_id);
    for (size_t other = 0; other < mixer.GetCoreCount(); ++other) {
      if (other != core) mixer.StallCore(other, 2 * kSlotDuration);
    }
    bool is_finished = false;
    mixer.PostControlTask([&] {
      function();
      is_finished = true;
    });
    ASSERT_TRUE(network_.RunUntil([&] { return is_finished; }, 1s));
  }

  static void ExpectEachFrameIsHeardOrReported(TestPlayer& listener, const TestPlayer& speaker,
                                               Duration elapsed_time) {
    std::map<uint32_t, Duration> missed = speaker.capture_times;
    for (const HeardFrame& frame : listener.heard[speaker.GetId()]) missed.erase(frame.sequence);
    EXPECT_THAT(missed, testing::Not(IsEmpty()));
    for (const auto& [sequence, capture_time] : missed) {
      const TimePoint time = listener.GetTime() - elapsed_time + capture_time;
      EXPECT_TRUE(std::ranges::any_of(
          listener.notices,
          [&](const Notice& notice) { return notice.start <= time && time <= notice.end; }))
          << "frame " << sequence;
    }
  }

  std::vector<TestPlayer*> players_;

 private:
  std::map<std::pair<Address, Address>, CoreIndex> cores_;  // By mixer and player.
};

TEST_F(MultiCoreTest, MigrationsDuringSpeechLoseNoFrameAndCauseNoNotice) {
  const auto count_events = [&] {
    std::pair<uint64_t, uint64_t> counts;
    for (const NodeId id : GetSiteMixers(0)) {
      const MixerStatus status = GetMixer(id).GetStatus();
      counts.first += status.migrations;
      counts.second += status.handovers + status.failovers + status.dropped_client_packets.forged;
    }
    return counts;
  };
  const auto [migration_count, other_count] = count_events();
  players_[0]->is_talking = true;
  RunFor(7ms);
  TalkFor(*players_[1], 15s);
  TalkFor(*players_[0], 1s);
  RunFor(4s);
  EXPECT_GT(count_events().first, migration_count + 2 * players_.size());
  EXPECT_EQ(count_events().second, other_count);
  for (TestPlayer* listener : std::span(players_).subspan(2)) {
    EXPECT_EQ(listener->CountMissedFrames(*players_[0]) + listener->CountMissedFrames(*players_[1]),
              0U);
    EXPECT_THAT(listener->notices, IsEmpty());
  }
}

TEST_F(MultiCoreTest, NoListenerMigratesToACoreThatIsFallingBehind) {
  constexpr CoreIndex kSlowCore = 1;
  const auto count_arrivals = [&](Duration poll_duration, Duration run_duration) {
    for (const NodeId id : GetSiteMixers(0)) GetMixer(id).SetPollDuration(kSlowCore, poll_duration);
    std::vector<TestPlayer*> others = players_;
    const auto is_on_slow_core = [&](TestPlayer* player) { return GetCore(*player) == kSlowCore; };
    std::erase_if(others, is_on_slow_core);
    RunFor(run_duration);
    return std::ranges::count_if(others, is_on_slow_core);
  };
  for (TestPlayer* speaker : std::span(players_).first(4)) {
    speaker->is_talking = true;
    RunFor(kFrameDuration / 4);
  }
  ptrdiff_t normal_arrival_count = 0;
  for (int trial = 0; trial < 40; ++trial) {
    for (const NodeId id : GetSiteMixers(0)) GetMixer(id).StallCore(kSlowCore, 60ms);
    // These polls are too long to catch up, and too short to count as stalls.
    count_arrivals(18ms, 120ms);
    EXPECT_EQ(count_arrivals(18ms, 160ms), 0) << "trial " << trial;
    normal_arrival_count += count_arrivals(0ms, 500ms);
  }
  EXPECT_GT(normal_arrival_count, 10);
}

TEST_F(MultiCoreTest, OnlyTheListenersOfAStalledCoreFailOver) {
  auto [stalled, other] = FindPlayersOnDifferentCores();
  const NodeId mixer_id = stalled.GetMixerId();
  GetMixer(mixer_id).StallCore(GetCore(stalled), 2s);
  RunFor(700ms);
  EXPECT_EQ(stalled.GetClient().GetStatus().failovers, 1U);
  EXPECT_GT(stalled.GetLastEmissionTime(), network_.GetElapsedTime() - 100ms);
  RunFor(4s);
  EXPECT_EQ(other.GetClient().GetStatus().failovers, 0U);
}

TEST_F(MultiCoreTest, SpeechThatAStalledCoreHasNotReadIsNotCertified) {
  auto [speaker, listener] = FindPlayersOnDifferentCores();
  GetMixer(speaker.GetMixerId()).StallCore(GetCore(speaker), 6s);
  speaker.is_talking = true;
  RunFor(60ms);
  network_.RemoveNode(speaker.GetAddress());
  RunFor(5s);
  ExpectEachFrameIsHeardOrReported(listener, speaker, network_.GetElapsedTime());
}

TEST_F(MultiCoreTest, MixerCertifiesAgainAfterALongStallOfACore) {
  TestPlayer& stalled = FindPlayersOnDifferentCores().first;
  GetMixer(stalled.GetMixerId()).StallCore(GetCore(stalled), 20s);
  RunFor(45s);
  for (TestPlayer* player : players_) player->notices.clear();
  TalkFor(*players_[0], 3s);
  RunFor(4s);
  for (TestPlayer* listener : std::span(players_).subspan(1)) {
    EXPECT_EQ(listener->CountMissedFrames(*players_[0]), 0U);
    EXPECT_THAT(listener->notices, IsEmpty());
  }
}

// The listener's core catches up by stale poses, while a teleport may wait in the speaker's socket.
TEST_F(MultiCoreTest, StalePoseIsNotUsedWhileTheSpeakersCoreIsBehind) {
  link_override_ = [&](const Address& source, const Address& destination, LinkConditions& link) {
    if (IsPlayerAddress(source) || IsPlayerAddress(destination)) link.delay += 120ms;
  };
  RunFor(15s);
  for (const bool stalls_speaker : {false, true}) {
    for (TestPlayer* player : players_) player->is_talking = true;
    RunFor(2s);
    auto [speaker, listener] = FindPlayersOnDifferentCores();
    const size_t missed_count = listener.CountMissedFrames(speaker);
    InterleavedMixer& mixer = GetMixer(speaker.GetMixerId());
    mixer.StallCore(GetCore(listener), 105ms);
    RunFor(20ms);
    if (stalls_speaker) mixer.StallCore(GetCore(speaker), 105ms);
    RunFor(3s);
    EXPECT_EQ(listener.CountMissedFrames(speaker) > missed_count + 1, stalls_speaker);
  }
}

// TestPlayer fails the test if two mixers emit at once.
TEST_F(MultiCoreTest, StallOfTheFirstCoreMovesEveryListenerToAnotherMixer) {
  const NodeId mixer_id = FindPlayersOnDifferentCores().first.GetMixerId();
  GetMixer(mixer_id).StallCore(kFirstCore, 5s);
  EXPECT_TRUE(network_.RunUntil(
      [&] { return std::ranges::count(players_, mixer_id, &TestPlayer::GetMixerId) == 0; }, 1s));
  RunFor(6s);
}

TEST_F(MultiCoreTest, CoreThatResumesDoesNotEmitToAnEvictedLogin) {
  TestPlayer& first = FindPlayersOnDifferentCores().first;
  GetMixer(first.GetMixerId()).StallCore(GetCore(first), 70ms);
  const Duration stall_time = network_.GetElapsedTime();
  AddPlayer({.player_id = first.GetId()});
  RunFor(1s);
  EXPECT_EQ(first.reason, DisconnectReason::kEvicted);
  EXPECT_LE(first.GetLastEmissionTime(), stall_time);
}

TEST_F(MultiCoreTest, OtherCoresMixWhileTheControlIsBrieflyLocked) {
  for (TestPlayer* player : players_) player->is_talking = true;
  RunFor(1s);
  auto [stalled, listener] = FindPlayersOnDifferentCores();
  RunWithControlLocked(
      stalled.GetMixerId(), GetCore(stalled), [&, &listener = listener, &stalled = stalled] {
        RunFor(80ms);
        EXPECT_GT(listener.GetLastEmissionTime(), stalled.GetLastEmissionTime() + 40ms);
      });
  RunFor(3s);
  for (TestPlayer* player : players_) EXPECT_EQ(player->GetClient().GetStatus().failovers, 0U);
}

TEST_F(MultiCoreTest, StallWithTheControlLockedMakesEveryListenerFailOver) {
  TestPlayer& speaker = AddPlayer({.site = 1});
  WaitUntilSettled();
  auto [stalled, listener] = FindPlayersOnDifferentCores();
  const NodeId mixer_id = stalled.GetMixerId();
  speaker.is_talking = true;
  RunFor(100ms);
  RunWithControlLocked(mixer_id, GetCore(stalled), [&] {
    RunFor(1s);
    for (TestPlayer* player : players_) EXPECT_NE(player->GetMixerId(), mixer_id);
    RunFor(4s);
  });
  TalkFor(speaker, 1s);
  RunFor(4s);
  ExpectEachFrameIsHeardOrReported(listener, speaker, network_.GetElapsedTime());

  const size_t missed_count = listener.CountMissedFrames(speaker);
  TalkFor(speaker, 10s);
  EXPECT_EQ(listener.CountMissedFrames(speaker), missed_count);
}

TEST_F(MultiCoreTest, TwoLoginsDoNotOverlapWhileTheControlIsLocked) {
  auto [stalled, first] = FindPlayersOnDifferentCores();
  // No standby can tell the first login of its eviction.
  link_override_ = [player = first.GetAddress(), holder = GetAddress(first.GetMixerId())](
                       const Address& source, const Address& destination, LinkConditions& link) {
    if (destination == player && source != holder) link.loss_probability = 1;
  };
  RunWithControlLocked(stalled.GetMixerId(), GetCore(stalled), [&, &first = first] {
    TestPlayer& second = AddPlayer({.site = 1, .player_id = first.GetId()});
    ASSERT_TRUE(network_.RunUntil([&] { return second.GetLastEmissionTime() > 0s; }, 5s));
    const Duration join_time = second.GetLastEmissionTime();
    RunFor(2s);
    EXPECT_LT(first.GetLastEmissionTime(), join_time);
  });
  RunFor(2s);
  EXPECT_EQ(first.reason, DisconnectReason::kEvicted);
}

// The stalled core may yet send a plan that it has derived from the older map.
TEST_F(MultiCoreTest, NewEpochIsNotCitedWhileAnotherCoreIsStillSending) {
  TestPlayer& player = FindPlayersOnDifferentCores().first;
  const NodeId mixer_id = player.GetMixerId();
  const Epoch old_epoch = GetMixer(mixer_id).GetMap().GetEpoch();
  Epoch cited_epoch = old_epoch;
  bool has_stalled = false;
  datagram_observer_ = [&](const Address& source, const Address& destination, ByteView data) {
    if (source != GetAddress(mixer_id)) return;
    if (!IsPlayerAddress(destination)) {
      for (const ByteView packet : SplitPeerDatagram(data)) {
        const std::optional<PeerHeader> header = PeekPeerHeader(packet);
        if (header && header->sender == mixer_id)
          cited_epoch = std::max(cited_epoch, header->epoch);
      }
    } else if (destination == player.GetAddress() && !std::exchange(has_stalled, true)) {
      SubmitCommand(UpdateSanction{.player_id = player.GetId(), .is_muted = true});
      RunFor(100ms);
      EXPECT_GT(GetMixer(mixer_id).GetMap().GetEpoch(), old_epoch);
      EXPECT_EQ(cited_epoch, old_epoch);
    }
  };
  RunFor(1s);
  EXPECT_GT(cited_epoch, old_epoch);
}

}  // namespace
}  // namespace localemix
