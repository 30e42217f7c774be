// Teleports, blocks and a moderator's mute through the C API.

#include "tests/sdk/api_matchers.h"
#include "tests/sound/sound_fixture.h"

namespace localemix {
namespace {

TEST_F(SoundTest, VoiceIsHeardOnArrivalAfterLoadingScreen) {
  ConnectPair();
  listener_ = &AddGame({5000, 0, 0});
  StartTransmitting();
  const auto report_position = [&](float x, Duration duration) {
    for (const localemix_pose pose{.position = {x, 0, 0}}; duration > 0us; duration -= 50ms) {
      ASSERT_EQ(localemix_set_pose(listener_->GetClient(), &pose), LOCALEMIX_OK);
      RunFor(50ms);
    }
  };
  report_position(5000, 1s);
  const PlayerState state{.player_id = PlayerId{kSpeakerId + 2},
                          .version = GetUnixTime(),
                          .position_time = GetUnixTime()};
  const std::string update = FormatSignedState(SignPlayerState(token_keys_.keys.back(), state));
  ASSERT_EQ(localemix_apply_update(listener_->GetClient(), update.c_str()), LOCALEMIX_OK);
  report_position(5000, 8s);
  listener_->TakeRecording();
  report_position(0, 1s);
  EXPECT_EQ(MeasureSilencePercent(listener_->TakeRecording()), 0);
}

TEST_F(SoundTest, PlayerLearnsOfModeratorsMute) {
  ConnectPair();
  StartTransmitting();
  for (const bool is_muted : {true, false}) {
    speaker_->events.clear();
    SubmitCommand(UpdateSanction{.player_id = PlayerId{kSpeakerId}, .is_muted = is_muted});
    RunFor(1s);
    // A new lease holder repeats no event.
    GetMixer(static_cast<NodeId>(speaker_->GetStatus().mixer_id)).StartDrain();
    RunFor(3s);
    const auto count_events = [&](localemix_event_type type) {
      return std::ranges::count(speaker_->events, type, &localemix_event::type);
    };
    EXPECT_EQ(count_events(LOCALEMIX_EVENT_MUTED), is_muted ? 1 : 0);
    EXPECT_EQ(count_events(LOCALEMIX_EVENT_UNMUTED), is_muted ? 0 : 1);
    EXPECT_EQ(speaker_->GetStatus().is_transmitting, !is_muted);
    EXPECT_EQ(MeasureSilencePercent(RecordListener(1s)), is_muted ? 100 : 0);
  }
}

TEST_F(SoundTest, BlocksUpToTheLimit) {
  ConnectPair();
  StartTransmitting();
  localemix_client* client = speaker_->GetClient();
  for (uint64_t index = 1; index < 2000; ++index)
    ASSERT_EQ(localemix_set_player_blocked(client, HashInteger(index), true), LOCALEMIX_OK);
  for (const bool is_blocked : {true, false, true}) {
    ASSERT_EQ(localemix_set_player_blocked(client, kSpeakerId + 1, is_blocked), LOCALEMIX_OK);
    RunFor(500ms);
    EXPECT_EQ(MeasureSilencePercent(RecordListener(1s)), is_blocked ? 100 : 0);
  }
  EXPECT_EQ(localemix_set_player_blocked(client, kSpeakerId + 1, true), LOCALEMIX_OK);
  EXPECT_THAT(localemix_set_player_blocked(client, 5, true),
              FailsWith("player_id 5 exceeds the limit of 2000 blocks"));
}

}  // namespace
}  // namespace localemix
