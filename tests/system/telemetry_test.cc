#include <numeric>

#include "controller/telemetry/telemetry_service.h"
#include "tests/system/cluster_fixture.h"

namespace localemix {
namespace {

class TelemetryTest : public ConversationTest {
 protected:
  CollectedHistory CollectHistory(const TestPlayer& player) {
    std::optional<CollectedHistory> history;
    GetController().GetTelemetry().CollectHistory(
        player.GetId(), [&](const CollectedHistory& result) { history = result; });
    EXPECT_TRUE(network_.RunUntil([&] { return history.has_value(); }, 1s));
    return history.value_or(CollectedHistory{});
  }
};

TEST_F(TelemetryTest, AHistoryOutlivesItsSiteAndNamesTheFailedMixer) {
  TalkFor(speaker_, 4s);
  RunFor(2 * kQualityReportInterval);
  const NodeId failed_id = listener_.GetMixerId();
  KillSite(2);
  RunFor(4s);

  const CollectedHistory history = CollectHistory(listener_);
  EXPECT_EQ(history.silent_mixers, GetSiteMixers(2));
  ASSERT_EQ(history.entries.size(), 2);
  const HistoryEntry& speech =
      *std::ranges::find(history.entries, failed_id, &HistoryEntry::mixer_id);
  EXPECT_EQ(speech.playout.frame_count, listener_.CountHeardFrames(speaker_));
  EXPECT_NEAR(speech.playout.mean_delay_ms, ToMilliseconds(listener_.GetLastDelay(speaker_)), 6);
  EXPECT_NEAR(speech.playout.round_trip_ms, 10, 2);
  const HistoryEntry& failover = history.entries.front();
  EXPECT_EQ(failover.mixer_id, listener_.GetMixerId());
  EXPECT_EQ(failover.failed_mixer_id, failed_id);
  EXPECT_GT(failover.max_failover_gap_ms, 100);

  const auto& failovers = GetController().GetTelemetry().GetQuality().GetFailovers();
  ASSERT_EQ(failovers.size(), 1);
  EXPECT_EQ(failovers[0].failed_site, SiteId{2});
  EXPECT_EQ(failovers[0].listener_count, 1);
}

TEST_F(TelemetryTest, ADelayStepInASpurtCountsAsAGlitch) {
  const auto talk_and_get_rate = [&](Duration step) {
    speaker_.is_talking = true;
    RunFor(1s);
    link_override_ = [&, step](const Address& /*source*/, const Address& destination,
                               LinkConditions& link) {
      if (destination == listener_.GetAddress()) link.delay += step;
    };
    TalkFor(speaker_, 1s);
    RunFor(2 * kQualityReportInterval);
    return GetController().GetTelemetry().GetQuality().GetSnapshot().total.GetGlitchesPerMinute();
  };
  EXPECT_EQ(talk_and_get_rate(0ms), 0);
  EXPECT_GT(talk_and_get_rate(40ms), 0);
}

TEST_F(TelemetryTest, EgressCounterEqualsTheBytesOfTheDownlinks) {
  const auto sum_counters = [&] {
    uint64_t byte_count = 0;
    for (const auto& [id, mixer] : mixers_) byte_count += mixer->GetStatus().sent_client_bytes;
    return byte_count;
  };
  uint64_t observed_count = 0;
  datagram_observer_ = [&](const Address& /*source*/, const Address& /*destination*/,
                           ByteView datagram) {
    const std::optional<PacketHeader> header = PeekPacketHeader(datagram);
    if (header && header->type == PacketType::kDownlink) observed_count += datagram.size();
  };
  const uint64_t initial_count = sum_counters();
  TalkFor(speaker_, 2s);
  datagram_observer_ = {};
  EXPECT_GT(observed_count, 0);
  EXPECT_EQ(sum_counters() - initial_count, observed_count);
}

TEST_F(TelemetryTest, AHistoryShowsTheLossOfADownlink) {
  link_override_ = [&](const Address& /*source*/, const Address& destination,
                       LinkConditions& link) {
    if (destination == listener_.GetAddress()) link.loss_probability = 0.05;
  };
  TalkFor(speaker_, 20s);
  RunFor(kQualityReportInterval + 1s);
  double played_count = 0;
  double lost_count = 0;
  for (const HistoryEntry& entry : CollectHistory(listener_).entries) {
    played_count += entry.playout.mix_count;
    lost_count += entry.playout.lost_mix_count;
  }
  EXPECT_NEAR(lost_count / (played_count + lost_count), 0.05, 0.02);
}

class RefusedPlayerTest : public ClusterTest {
 protected:
  RefusedPlayerTest() : ClusterTest(Policy::kNearest, 3) {}

  uint32_t CountRefusedPlayers() {
    const CountsBySite& counts = GetController().GetTelemetry().GetRefusedCounts();
    return std::reduce(counts.begin(), counts.end());
  }
};

TEST_F(RefusedPlayerTest, HeadroomPredictsAdmissionsAndEachRefusedPlayerCountsOnce) {
  WaitUntilSettled();
  uint32_t headroom = 0;
  for (const MixerHealth& mixer : GetController().GetStatus().mixers)
    headroom += mixer.report.free_join_count;
  ASSERT_GT(headroom, 0);
  std::vector<TestPlayer*> players;
  for (uint32_t index = 0; index < headroom + 5; ++index) {
    players.push_back(&AddPlayer({.position = {100.0F * static_cast<float>(index), 0, 0}}));
    RunFor(500ms);
  }
  RunFor(20s);
  std::erase_if(players, [](const TestPlayer* player) { return player->GetMixerId() != kNoNode; });
  EXPECT_EQ(players.size(), 5);
  EXPECT_EQ(CountRefusedPlayers(), 5);

  for (TestPlayer* player : players) player->GetClient().Disconnect(player->GetTime());
  RunFor(RefusalTable::kExpiry + 2s);
  EXPECT_EQ(CountRefusedPlayers(), 0);
}

}  // namespace
}  // namespace localemix
