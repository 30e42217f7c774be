#include "tests/support/known_issue.h"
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

using BlockListKnownIssueTest = ConversationTest;

// Each candidate link gets the whole list at once, and carries no voice before its end.
TEST_F(BlockListKnownIssueTest, JoinWithAFullListOnASlowUplinkTakesAtMostTwoSeconds) {
  constexpr size_t kBitsPerSecond = 128'000;
  constexpr size_t kHeaderSize = 28;
  const auto measure_join = [&](size_t block_count) {
    TestPlayer& player = AddPlayer({});
    for (uint64_t index = 0; index < block_count; ++index)
      EXPECT_TRUE(player.GetClient().BlockPlayer(PlayerId{~index}));
    const Duration start = network_.GetElapsedTime();
    Duration queue_end{};
    const auto get_queue_delay = [&] {
      return std::max(queue_end - network_.GetElapsedTime(), 0us);
    };
    datagram_observer_ = [&](const Address& source, const Address&, ByteView datagram) {
      if (source != player.GetAddress()) return;
      queue_end = network_.GetElapsedTime() + get_queue_delay() +
                  Duration{(datagram.size() + kHeaderSize) * 8'000'000 / kBitsPerSecond};
    };
    link_override_ = [&](const Address& source, const Address&, LinkConditions& link) {
      if (source == player.GetAddress()) link.delay += get_queue_delay();
    };
    network_.RunUntil([&] { return player.GetLastEmissionTime() > start; }, 5s);
    datagram_observer_ = nullptr;
    link_override_ = nullptr;
    return network_.GetElapsedTime() - start;
  };
  ASSERT_LE(measure_join(0), 2s);
  const Duration duration = measure_join(kMaxClientBlocks);
  ExpectKnownFailure([&] { EXPECT_LE(duration, 2s); });
}

}  // namespace
}  // namespace localemix
