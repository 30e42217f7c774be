#include "sdk/event_queue.h"

#include <gmock/gmock.h>

namespace localemix {
namespace {

struct ClientEventQueueTest : ::testing::Test, ClientEventQueue {
  ClientEventQueueTest()
      : ClientEventQueue(CoordinateSystem::Create({LOCALEMIX_AXES_UNREAL}).value()) {}
  void PlayMix(const ScheduledMix& /*mix*/) override {}
};

TEST_F(ClientEventQueueTest, ReportsEveryCallbackInOrderAndInGameUnits) {
  const PlayerId speaker{9};
  OnStateChange(ConnectionState::kDisconnected, DisconnectReason::kKicked);
  OnSpeakerLevel(speaker, 20, 60ms);
  OnSpeakerStopped(speaker);
  OnPositionClamped({1, 2, 3});
  OnNotice({NoticeReason::kOverBudget, {}, {}, speaker, 0, 180ms, DelayCause::kPhysics});
  OnOverBudgetCleared(speaker);
  OnNotice({NoticeReason::kRefusedForLoad, TimePoint{1s}, TimePoint{1080ms}, {}, 22});
  OnNotice({NoticeReason::kLate, {}, {}, speaker});
  OnNotice({NoticeReason::kStalePosition, {}, {}, speaker});
  OnNotice({NoticeReason::kIncomplete});
  std::vector<std::string> lines;
  while (const auto event = PopEvent()) lines.push_back(FormatEvent(*event));
  EXPECT_THAT(
      lines,
      ::testing::ElementsAre(
          "state_changed state=disconnected reason=kicked",
          "speaker_level player_id=9 level_db=-20 delay_ms=60", "speaker_stopped player_id=9",
          "position_clamped position=200,100,300",
          "over_budget player_id=9 delay_ms=180 cause=physics", "over_budget_cleared player_id=9",
          "refused_for_load distance=2200 duration_ms=100", "late player_id=9 duration_ms=20",
          "stale_position player_id=9 duration_ms=20", "incomplete duration_ms=20"));
}

TEST_F(ClientEventQueueTest, DropsAndCountsOldestEventsWhenFull) {
  for (uint64_t id = 0; id < kCapacity + 3; ++id) OnSpeakerStopped(PlayerId{id});
  EXPECT_EQ(GetDroppedCount(), 3);
  EXPECT_EQ(PopEvent().value().player_id, 3);
}

}  // namespace
}  // namespace localemix
