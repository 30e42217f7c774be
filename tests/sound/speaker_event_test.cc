#include "tests/sound/sound_fixture.h"

namespace localemix {
namespace {

TEST_F(SoundTest, FinalDisconnectEndsSpeakerEvents) {
  ConnectPair({.microphone = {.block_size = 9600}});  // The pair is over budget.
  StartTransmitting();
  const auto count_events = [&](localemix_event_type type) {
    return std::ranges::count(listener_->events, type, &localemix_event::type);
  };
  ASSERT_GT(count_events(LOCALEMIX_EVENT_OVER_BUDGET), 0);
  listener_->events.clear();
  AddPlayer({.player_id = PlayerId{kSpeakerId + 1}});
  RunFor(2s);
  EXPECT_EQ(count_events(LOCALEMIX_EVENT_SPEAKER_STOPPED), 1);
  EXPECT_EQ(count_events(LOCALEMIX_EVENT_OVER_BUDGET_CLEARED), 1);
  EXPECT_EQ(listener_->events.back().state, LOCALEMIX_STATE_DISCONNECTED);
}

}  // namespace
}  // namespace localemix
