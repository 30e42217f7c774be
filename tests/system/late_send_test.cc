// Mixers that lack CPU time, whose packets leave long after the start of their poll.

#include "tests/system/cluster_fixture.h"

namespace localemix {
namespace {

constexpr float kHearingRange = 40;
constexpr Duration kSpeakerDelay = 250ms;
constexpr Duration kShortPoll = 17ms;
constexpr Duration kLongPoll = 60ms;

class LateSendTest : public ClusterTest {
 protected:
  // The speaker's positions are stale when they reach a mixer.
  LateSendTest() {
    link_override_ = [this](const Address& source, const Address& destination,
                            LinkConditions& link) {
      if (source == speaker_.GetAddress() || destination == speaker_.GetAddress())
        link.delay += kSpeakerDelay;
      if (IsPlayerAddress(destination)) link.delay += poll_duration_.value_or(0us);
    };
    datagram_observer_ = [this](const Address&, const Address& destination, ByteView datagram) {
      if (destination == listener_.GetAddress()) RecordMix(datagram);
    };
    WaitUntilSettled();
  }

  void SetPollDuration(Duration duration) {
    poll_duration_ = duration;
    for (const auto& [id, mixer] : mixers_) network_.SetDeadlineMargin(GetAddress(id), duration);
  }

  // Returns shortly before a mix may no longer hold the speaker.
  void RunToTheEdge() {
    speaker_.Poll(speaker_.GetTime());  // The new velocity applies from the last poll on.
    speaker_.is_talking = true;
    speaker_.pose.velocity = {speaker_.state.max_speed, 0, 0};
    const Duration duration = FromMilliseconds(1000 * (kHearingRange - speaker_.pose.position.x) /
                                               speaker_.state.max_speed);
    departure_time_ = network_.GetElapsedTime() + duration;
    RunFor(duration + kMaxPositionAge - kLongPoll);
  }

  void ExpectNoMixOutOfRange() {
    RunFor(1s);
    EXPECT_THAT((last_mix_time_ - departure_time_) / 1ms,
                testing::AllOf(testing::Gt(0), testing::Le(kMaxPositionAge / 1ms)));
  }

  const ClientConfig listener_config_ = MakeClientConfig({});
  TestPlayer& listener_ = StartPlayer(listener_config_);
  TestPlayer& speaker_ = AddPlayer({.position = {20, 0, 0}});
  Duration departure_time_{};  // When the speaker has left the range.
  Duration last_mix_time_{};   // When the listener's last mix has left its mixer.

 private:
  void RecordMix(ByteView datagram) {
    DatagramBuffer buffer;
    const std::optional<TappedPacket> packet = tap_.DecodeDatagram(datagram, buffer);
    const auto* downlink = packet ? std::get_if<Downlink>(&packet->body) : nullptr;
    if (downlink != nullptr && downlink->emission && downlink->emission->mix)
      last_mix_time_ = network_.GetElapsedTime() + poll_duration_.value_or(0us);
  }

  PacketTap tap_{*listener_config_.cipher, listener_config_.token.session_key};
};

TEST_F(LateSendTest, VoicesAreInRangeWhenTheirMixLeaves) {
  SetPollDuration(kShortPoll);
  for (int phase = 0; phase < 8; ++phase) {
    speaker_.pose.velocity = {};
    TeleportPlayer(speaker_, {20 + 0.025F * static_cast<float>(phase), 0, 0});
    RunFor(2s);
    RunToTheEdge();
    ExpectNoMixOutOfRange();
  }
}

TEST_F(LateSendTest, SuddenStallSendsNoVoiceThatHasLeftTheRange) {
  RunToTheEdge();
  SetPollDuration(kLongPoll);
  ExpectNoMixOutOfRange();
}

TEST_F(LateSendTest, ShortStallLosesNoVoiceThatIsFarFromTheEdge) {
  speaker_.is_talking = true;
  RunFor(1s);
  SetPollDuration(kShortPoll);
  TalkFor(speaker_, 1s);
  RunFor(1s);
  EXPECT_EQ(listener_.CountMissedFrames(speaker_), 0U);
}

TEST_F(LateSendTest, StaleVoiceCostsASlowMixerNoFreshVoice) {
  TestPlayer& neighbor = AddPlayer({.position = {3, 0, 0}});
  for (const Duration duration : {kShortPoll, kLongPoll}) {
    speaker_.pose.velocity = {};
    speaker_.is_talking = true;
    TeleportPlayer(speaker_, {20, 0, 0});
    SetPollDuration(duration);
    WaitUntilSettled();
    neighbor.is_talking = true;
    RunFor(1s);
    const size_t missed_count = listener_.CountMissedFrames(neighbor);  // Includes those in flight.
    RunToTheEdge();
    RunFor(1s);
    EXPECT_LE(listener_.CountMissedFrames(neighbor), missed_count + 1) << duration / 1ms;
  }
}

// Half of such a delay would become an error of the clock offset, and so of the poses' times.
TEST_F(LateSendTest, LateEmissionsDoNotCountAsTheDelayOfTheDownlink) {
  const Duration round_trip = listener_.GetClient().GetStatus().round_trip;
  SetPollDuration(kLongPoll);
  TalkFor(speaker_, 5s);
  EXPECT_LE((listener_.GetClient().GetStatus().round_trip - round_trip) / 1ms, 1);
}

TEST_F(LateSendTest, NoMixOutlastsATeleportThatArrivesDuringItsPoll) {
  speaker_.is_talking = true;
  RunFor(2s);
  TeleportPlayer(speaker_, {5000, 0, 0});
  const Duration arrival_time = network_.GetElapsedTime() + kSpeakerDelay + 6ms;
  RunFor(kSpeakerDelay - kLongPoll);
  SetPollDuration(kLongPoll);
  RunFor(1s);
  ASSERT_GT(last_mix_time_, 0us);
  EXPECT_LE((last_mix_time_ - arrival_time) / 1ms, kFrameDuration / 1ms);
}

}  // namespace
}  // namespace localemix
