#include "tests/system/cluster_fixture.h"

namespace localemix {
namespace {

// The listener's game changes 1,000 volumes and repeats 1,000 blocks in each frame.
class PreferenceFloodTest : public ConversationTest {
 protected:
  PreferenceFloodTest() {
    link_override_ = [this](const Address& source, const Address&, LinkConditions& link) {
      if (source == listener_.GetAddress()) link.delay += 100ms;
    };
    WaitUntilSettled();
    speaker_.is_talking = true;
    RunWithChanges(2s);
  }

  // Returns the number of the speaker's frames that the listener has heard meanwhile.
  size_t RunWithChanges(Duration duration, Duration interval = 50ms) {
    const size_t previous_count = listener_.CountHeardFrames(speaker_);
    for (; duration > 0ms; duration -= interval) {
      volume_ += 0.001F;
      for (uint64_t index = 0; index < 1000; ++index) {
        EXPECT_TRUE(
            listener_.GetClient().SetSpeakerVolume(PlayerId{HashInteger(1000 + index)}, volume_));
        EXPECT_TRUE(listener_.GetClient().BlockPlayer(PlayerId{HashInteger(3000 + index)}));
      }
      RunFor(interval);
    }
    return listener_.CountHeardFrames(speaker_) - previous_count;
  }

  void ExpectSilenceWithinOneSecond() {
    EXPECT_GT(RunWithChanges(1s), 0U);
    EXPECT_EQ(RunWithChanges(500ms), 0U);
  }

 private:
  float volume_ = 0;
};

TEST_F(PreferenceFloodTest, BlockIsNotDelayed) {
  ASSERT_TRUE(listener_.GetClient().BlockPlayer(speaker_.GetId()));
  ExpectSilenceWithinOneSecond();
}

TEST_F(PreferenceFloodTest, MuteIsNotDelayed) {
  ASSERT_TRUE(listener_.GetClient().SetSpeakerVolume(speaker_.GetId(), 0));
  ExpectSilenceWithinOneSecond();
}

TEST_F(PreferenceFloodTest, ChangesInEachGameFrameStayWithinThePacketLimit) {
  link_override_ = nullptr;
  RunWithChanges(10s, 16ms);
  for (const auto& [id, mixer] : mixers_) EXPECT_EQ(mixer->GetStatus().rate_limited_packets, 0U);
}

}  // namespace
}  // namespace localemix
