// The test tone under late packets, stalls and handovers.

#include "tests/sound/sound_fixture.h"

namespace localemix {
namespace {

enum class Direction { kUplink, kDownlink };

class AccessLinkTest : public SoundTest, public testing::WithParamInterface<Direction> {
 protected:
  // Delays each packet on the speaker's uplink or the listener's downlink by `get_delay(time)`.
  void DelayPackets(const std::function<Duration(Duration)>& get_delay) {
    link_override_ = [this, get_delay](const Address& source, const Address& destination,
                                       LinkConditions& link) {
      const bool is_affected = GetParam() == Direction::kUplink
                                   ? source == speaker_->GetAddress()
                                   : destination == listener_->GetAddress();
      if (is_affected) link.delay += get_delay(network_.GetElapsedTime());
    };
  }
};

TEST_P(AccessLinkTest, OneLatePacketEachSecondCausesNoGlitch) {
  ConnectPair();
  StartTransmitting();
  DelayPackets([](Duration time) { return time % 1s < kFrameDuration ? 5ms : 0ms; });
  EXPECT_THAT(FindGlitches(RecordListener(20s)), testing::IsEmpty());
}

TEST_P(AccessLinkTest, RecurringWifiStallsCauseLittleSilence) {
  ConnectPair();
  StartTransmitting();
  DelayPackets([](Duration time) { return std::max<Duration>(80ms - time % 487ms, 0ms); });
  EXPECT_LE(MeasureSilencePercent(RecordListener(20s)), 1);
}

TEST_P(AccessLinkTest, SpeechThatIsCutToCatchUpIsReported) {
  ConnectPair();
  StartTransmitting();
  speaker_->SetTransmitMode(LOCALEMIX_TRANSMIT_OFF);
  RunFor(10s);
  listener_->events.clear();
  listener_->TakeRecording();

  // The link holds the packets of the word's first 300 ms.
  DelayPackets([end = network_.GetElapsedTime() + 300ms](Duration time) {
    return std::max<Duration>(end - time, 0ms);
  });
  speaker_->SetTransmitMode(LOCALEMIX_TRANSMIT_ON);
  RunFor(400ms);
  speaker_->SetTransmitMode(LOCALEMIX_TRANSMIT_OFF);
  RunFor(5s);
  const std::vector<double> amplitudes =
      MeasureAmplitudes(listener_->TakeRecording(), kTestToneHertz);
  const double threshold = std::ranges::max(amplitudes) / 10;
  const double heard_ms = 2.5 * static_cast<double>(std::ranges::count_if(
                                    amplitudes, [&](double value) { return value > threshold; }));
  ASSERT_GT(heard_ms, 100);
  const auto notice_count =
      std::ranges::count(listener_->events, LOCALEMIX_EVENT_INCOMPLETE, &localemix_event::type);
  EXPECT_TRUE(heard_ms > 380 || notice_count > 0) << heard_ms;
}

using SilenceCutTest = SoundTest;

TEST_F(SilenceCutTest, BufferThatShrinksDuringSilenceCausesNoNotice) {
  ConnectPair();
  Duration uplink_delay = 60ms;
  link_override_ = [&](const Address& source, const Address&, LinkConditions& link) {
    if (source == speaker_->GetAddress()) link.delay += uplink_delay;
  };
  RunFor(5s);
  StartTransmitting();
  speaker_->signal = [](double) { return 0.0F; };
  RecordListener(6s);
  listener_->events.clear();
  // A gradual change reorders no packet, so every frame is played.
  for (; uplink_delay > 0ms; uplink_delay -= 5ms) RunFor(kFrameDuration);
  RunFor(15s);
  link_override_ = nullptr;
  EXPECT_EQ(
      std::ranges::count(listener_->events, LOCALEMIX_EVENT_INCOMPLETE, &localemix_event::type), 0);
}

INSTANTIATE_TEST_SUITE_P(Directions, AccessLinkTest,
                         testing::Values(Direction::kUplink, Direction::kDownlink));

class ContinuityTest : public SoundTest, public testing::WithParamInterface<int> {
 protected:
  ContinuityTest() {
    RunFor(DrawDuration(kFrameDuration));
    ConnectPair();
    StartTransmitting();
    RunFor(DrawDuration(1s));
    listener_->TakeRecording();
  }

  Duration DrawDuration(Duration limit) { return Duration(random_() % limit.count()); }
  static NodeId GetMixerId(VirtualGame& game) {
    return static_cast<NodeId>(game.GetStatus().mixer_id);
  }

  // Stalls one of the hosts on the voice's route for 10 ms, about twice a second.
  void RunWithStalls(Duration duration) {
    for (const Duration end = network_.GetElapsedTime() + duration;
         network_.GetElapsedTime() < end;) {
      VirtualGame& game = random_() % 2 == 0 ? *speaker_ : *listener_;
      const Address address = random_() % 2 == 0 ? game.GetAddress() : GetAddress(GetMixerId(game));
      network_.PauseNode(address);
      RunFor(10ms);
      network_.ResumeNode(address);
      RunFor(kFrameDuration + DrawDuration(1s));
    }
  }

  void ExpectCleanHandover(NodeId previous_mixer_id) {
    EXPECT_THAT(FindGlitches(listener_->TakeRecording()), testing::IsEmpty());
    EXPECT_NE(GetMixerId(*listener_), previous_mixer_id);
    EXPECT_EQ(listener_->GetStatus().failover_count, 0U);
  }

 private:
  Random random_{static_cast<uint64_t>(GetParam())};
};

using HandoverSoundTest = ContinuityTest;

TEST_P(HandoverSoundTest, MoveInsideSiteCausesNoGlitch) {
  const NodeId mixer_id = GetMixerId(*listener_);
  GetMixer(mixer_id).StartDrain();
  RunFor(4s);
  ExpectCleanHandover(mixer_id);
}

TEST_P(HandoverSoundTest, MoveDuringShortMixesCausesNoGlitch) {
  link_override_ = [this](const Address& source, const Address& destination, LinkConditions& link) {
    if (source == speaker_->GetAddress() || destination == speaker_->GetAddress())
      link.delay += 92ms + 1ms * GetParam();
  };
  RunFor(10s);
  listener_->TakeRecording();
  const NodeId mixer_id = GetMixerId(*listener_);
  GetMixer(mixer_id).StartDrain();
  RunFor(4s);
  ExpectCleanHandover(mixer_id);
}

INSTANTIATE_TEST_SUITE_P(Seeds, HandoverSoundTest, testing::Range(0, 12));

TEST_P(ContinuityTest, MinuteWithHandoverAndHostStallsHasNoGlitch) {
  RunWithStalls(30s);
  const NodeId mixer_id = GetMixerId(*listener_);
  GetMixer(mixer_id).StartDrain();
  RunWithStalls(30s);
  ExpectCleanHandover(mixer_id);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ContinuityTest, testing::Range(0, 3));

}  // namespace
}  // namespace localemix
