// Audio is authorized by the state at its capture time, however late its block is pushed.

#include "tests/sound/sound_fixture.h"

namespace localemix {
namespace {

constexpr double kPrivateHertz = 2620;

// The parameter is the microphone's block size.
class CaptureTimeTest : public SoundTest, public testing::WithParamInterface<size_t> {
 protected:
  CaptureTimeTest() {
    ConnectPair({.microphone = {.block_size = GetParam()}});
    StartTransmitting();
    threshold_ = std::ranges::max(MeasureAmplitudes(RecordListener(1s), kTestToneHertz)) / 10;
  }

  // The microphone's tone changes `delay` from now.
  void ScheduleToneChange(double first_hertz, Duration delay, double second_hertz) {
    const double change_seconds = GetElapsedSeconds() + ToSeconds(delay);
    speaker_->signal = [=](double seconds) {
      return SampleTone(seconds < change_seconds ? first_hertz : second_hertz, seconds);
    };
  }

  double MeasureToneMilliseconds(const Recording& recording, double hertz) const {
    const auto is_audible = [&](double amplitude) { return amplitude > threshold_; };
    return 2.5 * static_cast<double>(
                     std::ranges::count_if(MeasureAmplitudes(recording, hertz), is_audible));
  }

  float SumReportedMilliseconds() const {
    float reported_ms = 0;
    for (const localemix_event& event : listener_->events)
      reported_ms += event.type == LOCALEMIX_EVENT_INCOMPLETE ? event.duration_ms : 0;
    return reported_ms;
  }

  void SetModeratorMute(bool is_muted) {
    SubmitCommand(UpdateSanction{.player_id = PlayerId{kSpeakerId}, .is_muted = is_muted});
  }

  // Adds 200 ms to the speaker's round trip.
  void MuteDistantSpeaker() {
    link_override_ = [&](const Address& source, const Address& destination, LinkConditions& link) {
      if (source == speaker_->GetAddress() || destination == speaker_->GetAddress())
        link.delay += 100ms;
    };
    RunFor(6s);
    SetModeratorMute(true);
    RecordListener(4s);
    listener_->events.clear();
  }

  // `state` needs only the fields that differ from their defaults.
  void UpdateSpeaker(PlayerState state) {
    state.player_id = PlayerId{kSpeakerId};
    state.version = state.position_time = GetUnixTime();
    const std::string update = FormatSignedState(SignPlayerState(token_keys_.keys.back(), state));
    ASSERT_EQ(localemix_apply_update(speaker_->GetClient(), update.c_str()), LOCALEMIX_OK);
  }

  // The listener cannot hear the speaker until `admit_listener`, which is called late in a block.
  void ExpectOnlyLaterSpeech(const std::function<void()>& admit_listener) {
    const Duration delay =
        speaker_->microphone.GetCallTime() - network_.GetElapsedTime() + 2s - 3ms;
    ScheduleToneChange(kPrivateHertz, delay, kTestToneHertz);
    RunFor(1500ms);
    RecordListener(delay - 1500ms);
    admit_listener();
    RunFor(3s);
    const Recording heard = listener_->TakeRecording();
    EXPECT_EQ(MeasureToneMilliseconds(heard, kPrivateHertz), 0);
    EXPECT_GT(MeasureToneMilliseconds(heard, kTestToneHertz), 2000);
  }

 private:
  double threshold_ = 0;
};

TEST_P(CaptureTimeTest, BacklogFromBeforeKeyPressIsNotSent) {
  speaker_->SetTransmitMode(LOCALEMIX_TRANSMIT_OFF);
  RunFor(2s);
  ScheduleToneChange(kPrivateHertz, 1500ms, kTestToneHertz);
  RecordListener(500ms);
  speaker_->microphone.StallUntil(network_.GetElapsedTime() + 1500ms);
  RunFor(1s);
  speaker_->SetTransmitMode(LOCALEMIX_TRANSMIT_ON);
  RunFor(4s);
  const Recording heard = listener_->TakeRecording();
  EXPECT_EQ(MeasureToneMilliseconds(heard, kPrivateHertz), 0);
  EXPECT_GT(MeasureToneMilliseconds(heard, kTestToneHertz), 2000);
}

TEST_P(CaptureTimeTest, AudioFromAfterKeyReleaseIsNotSentAfterOverrun) {
  const Duration block_duration = FromSamples(static_cast<double>(GetParam()));
  speaker_->microphone.Start(
      FromSamples(static_cast<double>(speaker_->microphone.GetFirstIndex())) + 100ms);
  ScheduleToneChange(kTestToneHertz, 300ms + block_duration, kPrivateHertz);
  RunFor(300ms + block_duration);
  speaker_->SetTransmitMode(LOCALEMIX_TRANSMIT_OFF);
  EXPECT_EQ(MeasureToneMilliseconds(RecordListener(3s), kPrivateHertz), 0);
}

TEST_P(CaptureTimeTest, BacklogIsNotPlayedAsCurrentSpeech) {
  speaker_->microphone.StallUntil(network_.GetElapsedTime() + 2s);
  ScheduleToneChange(kPrivateHertz, 500ms, kTestToneHertz);
  RunFor(1900ms);
  EXPECT_EQ(MeasureToneMilliseconds(RecordListener(3s), kPrivateHertz), 0);
}

TEST_P(CaptureTimeTest, SpeechDoesNotCrossInstances) {
  UpdateSpeaker({.instance = InstanceId{1}, .position = {0, 2, 0}});
  ExpectOnlyLaterSpeech([&] { UpdateSpeaker({.position = {0, 2, 0}}); });
}

TEST_P(CaptureTimeTest, SpeechDoesNotFollowTeleport) {
  UpdateSpeaker({.position = {5000, 0, 0}});
  ExpectOnlyLaterSpeech([&] { UpdateSpeaker({.position = {0, 2, 0}}); });
}

TEST_P(CaptureTimeTest, SpeechDoesNotFollowTeleportThatGameReportsFirst) {
  UpdateSpeaker({.position = {5000, 0, 0}});
  const auto set_pose = [&](localemix_vector position) {
    const localemix_pose pose{.position = position};
    localemix_set_pose(speaker_->GetClient(), &pose);
  };
  set_pose({5000, 0, 0});
  ExpectOnlyLaterSpeech([&] {
    set_pose({0, 2, 0});
    RunFor(1ms);
    UpdateSpeaker({.position = {0, 2, 0}});
  });
}

TEST_P(CaptureTimeTest, SpeechDoesNotFollowANumberedTeleportWhicheverCallComesFirst) {
  PlayerState state = ReadPlayerState(tokens_.front().signed_state).value();
  const auto teleport = [&](Vector3 position, bool is_pose_first) {
    const std::string update = FormatSignedState(SignNextTeleport(state, position));
    const localemix_pose pose{.position = {position.x, position.y, position.z}};
    if (is_pose_first) localemix_set_tagged_pose(speaker_->GetClient(), &pose, state.teleport->id);
    RunFor(1ms);
    ASSERT_EQ(localemix_apply_update(speaker_->GetClient(), update.c_str()), LOCALEMIX_OK);
  };
  for (const bool is_pose_first : {false, true}) {
    teleport({5000, 0, 0}, is_pose_first);
    ExpectOnlyLaterSpeech([&] { teleport({0, 2, 0}, is_pose_first); });
  }
}

TEST_P(CaptureTimeTest, ChangesOfTheSpeedLimitDoNotCutTheVoice) {
  PlayerState state{.player_id = PlayerId{kSpeakerId}, .position = {0, 2, 0}};
  RecordListener(1s);
  listener_->TakeRecording();
  for (int count = 0; count < 20; ++count) {
    state.max_speed = count % 4 < 2 ? 30 : 5;
    if (count % 2 == 0) {
      UpdateSpeaker(state);
    } else {
      const std::string update = FormatSignedState(SignNextRole(state));
      ASSERT_EQ(localemix_apply_update(speaker_->GetClient(), update.c_str()), LOCALEMIX_OK);
    }
    RunFor(307ms);
  }
  const Recording heard = listener_->TakeRecording();
  const auto amplitudes = MeasureAmplitudes(heard, kTestToneHertz);
  EXPECT_GT(std::ranges::min(amplitudes), 0.8 * std::ranges::max(amplitudes));
}

TEST_P(CaptureTimeTest, SpeechDoesNotOutlastBackendsMute) {
  UpdateSpeaker({.position = {0, 2, 0}, .is_muted = true});
  ExpectOnlyLaterSpeech([&] { UpdateSpeaker({.position = {0, 2, 0}}); });
}

TEST_P(CaptureTimeTest, SpeechDoesNotOutlastModeratorsMute) {
  SetModeratorMute(true);
  ExpectOnlyLaterSpeech([&] { SetModeratorMute(false); });
}

TEST_P(CaptureTimeTest, SpeechAfterModeratorsUnmuteIsHeardOrReported) {
  MuteDistantSpeaker();
  SetModeratorMute(false);
  ScheduleToneChange(kTestToneHertz, 2s, kPrivateHertz);
  const double lost_ms = 2000 - MeasureToneMilliseconds(RecordListener(5s), kTestToneHertz);
  EXPECT_GE(SumReportedMilliseconds(), lost_ms - 20);
  EXPECT_LE(SumReportedMilliseconds(), lost_ms + 100 + static_cast<double>(GetParam()) / 48);
}

// No talk spurt follows, because with long blocks its start can cause a notice of its own.
TEST_P(CaptureTimeTest, NoticeAfterModeratorsUnmuteCoversOnlyTheLostSpeech) {
  MuteDistantSpeaker();
  SetModeratorMute(false);
  RunFor(80ms);
  speaker_->SetTransmitMode(LOCALEMIX_TRANSMIT_OFF);
  RunFor(4s);
  EXPECT_GE(SumReportedMilliseconds(), 80);
  // The holder knows the client's clock only to within the one-way delay, and frames are whole.
  EXPECT_LE(SumReportedMilliseconds(), 80 + 100 + ToMilliseconds(2 * kFrameDuration));
}

TEST_P(CaptureTimeTest, SpeechBeforeModeratorsUnmuteIsNotReported) {
  MuteDistantSpeaker();
  speaker_->SetTransmitMode(LOCALEMIX_TRANSMIT_OFF);
  RunFor(300ms);
  SetModeratorMute(false);
  RunFor(4s);
  EXPECT_EQ(SumReportedMilliseconds(), 0);
}

TEST_P(CaptureTimeTest, MutesAndUpdatesCauseNoClick) {
  // A cut without a fade is a step of up to 12 times the tone's own.
  const auto find_largest_step = [](const Recording& recording) {
    float step = 0;
    for (size_t index = 1; index < recording.samples.size(); ++index)
      step = std::max(step, std::abs(recording.samples[index] - recording.samples[index - 1]));
    return step;
  };
  const float tone_step = find_largest_step(RecordListener(1s));
  for (int count = 0; count < 4; ++count) {
    for (const bool is_muted : {true, false}) {
      SetModeratorMute(is_muted);
      RunFor(is_muted ? 307ms : 2003ms);
    }
    for (const bool is_muted : {true, false}) {
      UpdateSpeaker({.position = {0, 2, 0}, .is_muted = is_muted});
      RunFor(is_muted ? 307ms : 2003ms);
    }
    UpdateSpeaker({.position = {0, 2, 0}, .blocked = {PlayerId{1}}});
    RunFor(2003ms);
  }
  EXPECT_LT(find_largest_step(listener_->TakeRecording()), 1.5 * tone_step);
}

TEST_P(CaptureTimeTest, SpeechDoesNotOutlastBlock) {
  const auto set_blocked = [&](bool is_blocked) {
    localemix_set_player_blocked(speaker_->GetClient(), kSpeakerId + 1, is_blocked);
  };
  set_blocked(true);
  ExpectOnlyLaterSpeech([&] { set_blocked(false); });
}

TEST_P(CaptureTimeTest, SpeechDoesNotOutlastListenersBlock) {
  const auto set_blocked = [&](bool is_blocked) {
    localemix_set_player_blocked(listener_->GetClient(), kSpeakerId, is_blocked);
  };
  set_blocked(true);
  ExpectOnlyLaterSpeech([&] { set_blocked(false); });
}

TEST_P(CaptureTimeTest, UnblockTakesEffectWhileMicrophoneIsStopped) {
  std::swap(speaker_, listener_);
  speaker_->signal = [](double seconds) { return SampleTone(kTestToneHertz, seconds); };
  speaker_->microphone.Start(network_.GetElapsedTime());
  listener_->output.Start(network_.GetElapsedTime());
  localemix_set_player_blocked(listener_->GetClient(), kSpeakerId + 1, true);
  StartTransmitting();
  listener_->microphone.Stop();
  localemix_set_player_blocked(listener_->GetClient(), kSpeakerId + 1, false);
  RunFor(1s);
  EXPECT_EQ(MeasureSilencePercent(RecordListener(1s)), 0);
}

TEST_P(CaptureTimeTest, FormerListenerIsToldOfDiscardedSpeech) {
  RunFor(speaker_->microphone.GetCallTime() - network_.GetElapsedTime() - 3ms);
  listener_->events.clear();
  UpdateSpeaker({.instance = InstanceId{1}});
  RunFor(4s);
  EXPECT_GE(SumReportedMilliseconds(), static_cast<float>(GetParam()) / 48 - 3);
}

TEST_P(CaptureTimeTest, SpeechThatAReplacedBlockDiscardsIsReported) {
  constexpr uint64_t kFirstId = 1000;
  const auto set_blocked = [&](uint64_t index, bool is_blocked) {
    ASSERT_EQ(localemix_set_player_blocked(speaker_->GetClient(), kFirstId + index, is_blocked),
              LOCALEMIX_OK);
  };
  for (uint64_t index = 0; index < kMaxClientBlocks; ++index) set_blocked(index, true);
  RunFor(2s);
  RunFor(speaker_->microphone.GetCallTime() - network_.GetElapsedTime() - 3ms);
  listener_->events.clear();
  set_blocked(0, false);
  set_blocked(kMaxClientBlocks, true);
  RunFor(4s);
  EXPECT_GE(SumReportedMilliseconds(), static_cast<float>(GetParam()) / 48 - 3);
}

TEST_P(CaptureTimeTest, UpdateForSameAudienceDiscardsNoSpeech) {
  RecordListener(1s);
  UpdateSpeaker({.position = {0, 2, 0}, .max_speed = 20});
  RunFor(1s);
  EXPECT_LT(MeasureSilencePercent(listener_->TakeRecording()), 1);
}

INSTANTIATE_TEST_SUITE_P(BlockSizes, CaptureTimeTest, testing::Values(480, 4800, 24000));

}  // namespace
}  // namespace localemix
