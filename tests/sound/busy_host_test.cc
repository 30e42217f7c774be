// Hosts that give a client or the mixers CPU time only at intervals.

#include "tests/sound/sound_fixture.h"
#include "tests/support/known_issue.h"

namespace localemix {
namespace {

class BusyHostTest : public SoundTest {
 protected:
  BusyHostTest() {
    ConnectPair();
    StartTransmitting();
  }

  // Runs the hosts of `addresses` for `run_time` after each `stall_time`, for 10 s and then
  // continuously. Returns the longest time in which the listener's output is silent.
  Duration MeasureLongestGap(const std::vector<Address>& addresses, Duration stall_time,
                             Duration run_time) {
    const Duration end = network_.GetElapsedTime() + 10s;
    Duration sound_time = network_.GetElapsedTime();
    Duration longest_gap{};
    const auto record_output = [&](Duration duration) {
      const Recording recording = RecordListener(duration);
      longest_gap = std::max(longest_gap, network_.GetElapsedTime() - sound_time);
      if (MeasureRms(recording.samples) > 0.003) sound_time = network_.GetElapsedTime();
    };
    while (network_.GetElapsedTime() < end) {
      for (const Address& address : addresses) network_.PauseNode(address);
      record_output(stall_time);
      for (const Address& address : addresses) network_.ResumeNode(address);
      record_output(run_time);
    }
    for (int count = 0; count < 20; ++count) record_output(100ms);
    EXPECT_EQ(sound_time, network_.GetElapsedTime());
    return longest_gap;
  }
};

// The parameter is the duration of each stall.
class BusyListenerTest : public BusyHostTest, public testing::WithParamInterface<Duration> {};
INSTANTIATE_TEST_SUITE_P(Stalls, BusyListenerTest, testing::Values(350ms, 500ms, 800ms));

TEST_P(BusyListenerTest, RepeatedStallsCauseNoLongGapOrFailover) {
  EXPECT_LE(MeasureLongestGap({listener_->GetAddress()}, GetParam(), 10ms), 2s);
  EXPECT_EQ(listener_->GetStatus().failover_count, 0U);
}

TEST_F(BusyHostTest, ListenerPlaysNoMixThatHasWaitedTooLong) {
  for (int count = 0; count < 5; ++count) {
    listener_->output.Stop();
    network_.PauseNode(listener_->GetAddress());
    speaker_->SetTransmitMode(LOCALEMIX_TRANSMIT_ON);
    RunFor(200ms);
    speaker_->SetTransmitMode(LOCALEMIX_TRANSMIT_OFF);
    RunFor(600ms);
    network_.ResumeNode(listener_->GetAddress());
    listener_->output.Start(network_.GetElapsedTime());
    EXPECT_EQ(MeasureRms(RecordListener(100ms).samples), 0);
  }
}

using BusyHostKnownIssueTest = BusyHostTest;

TEST_F(BusyHostKnownIssueTest, RepeatedStallsOfAllMixersCauseNoLongGap) {
  std::vector<Address> addresses;
  for (const auto& [id, mixer] : mixers_) addresses.push_back(GetAddress(id));
  const Duration gap = MeasureLongestGap(addresses, 350ms, 10ms);
  ExpectKnownFailure([&] { EXPECT_LE(gap, 2s); });
}

}  // namespace
}  // namespace localemix
