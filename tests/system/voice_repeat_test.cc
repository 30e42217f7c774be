#include "tests/system/cluster_fixture.h"

namespace localemix {
namespace {

class VoiceRepeatTest : public ConversationTest {
 protected:
  void SetSpeakerLoss(double uplink_probability, double downlink_probability) {
    link_override_ = [=, this](const Address& source, const Address& destination,
                               LinkConditions& link) {
      if (source == speaker_.GetAddress()) link.loss_probability = uplink_probability;
      if (destination == speaker_.GetAddress()) link.loss_probability = downlink_probability;
    };
  }

  // Without repeats, an uplink loss of 6% costs 12 of the 200 frames on average.
  void ExpectRepeatedFrames() {
    TalkFor(speaker_, 200 * kFrameDuration);
    EXPECT_LE(listener_.CountMissedFrames(speaker_), 3);
  }
};

TEST_F(VoiceRepeatTest, LossOnTheUplinkAloneStartsRepeats) {
  SetSpeakerLoss(0.06, 0);
  RunFor(5s);
  ExpectRepeatedFrames();
}

TEST_F(VoiceRepeatTest, RepeatsResumeAsSoonAsABacklogEnds) {
  SetSpeakerLoss(0.06, 0.06);
  RunFor(3s);
  const auto set_read_delay = [&](Duration delay) {
    for (const auto& [id, mixer] : mixers_) network_.SetReadDelay(GetAddress(id), delay);
  };
  for (Duration delay = 0ms; delay <= 80ms; delay += 2ms) {
    set_read_delay(delay);
    RunFor(25ms);
  }
  set_read_delay(0ms);
  RunFor(500ms);
  ExpectRepeatedFrames();
}

TEST_F(VoiceRepeatTest, ReorderingOnTheUplinkStartsNoRepeats) {
  link_override_ = [&](const Address& source, const Address&, LinkConditions& link) {
    if (source == speaker_.GetAddress()) link.jitter = 60ms;
  };
  speaker_.is_talking = true;
  RunFor(5s);
  int packet_count = 0;
  datagram_observer_ = [&](const Address& source, const Address& destination, ByteView) {
    if (source == speaker_.GetAddress() && destination == GetAddress(speaker_.GetMixerId()))
      ++packet_count;
  };
  RunFor(100 * kFrameDuration);
  EXPECT_LT(packet_count, 150);
}

}  // namespace
}  // namespace localemix
