#pragma once

#include "tests/sdk/test_signals.h"
#include "tests/sound/virtual_game.h"
#include "tests/system/cluster_fixture.h"

namespace localemix {

// A speaker and a listener who use the C API, and a cluster that mixes with Opus, in virtual time.
// Both are at one site, so the pair has about 100 ms to spare.
class SoundTest : public ClusterTest {
 protected:
  static constexpr uint64_t kSpeakerId = 101;

  SoundTest() : ClusterTest(Policy::kNearest, 100, Codec::kOpus) {}

  // Leaves the speaker's microphone with the test tone, and not transmitting.
  void ConnectPair(const GameDevices& devices = {}) {
    speaker_ = &AddGame({0, 2, 0}, devices);
    speaker_->signal = [](double seconds) { return SampleTone(kTestToneHertz, seconds); };
    speaker_->output.Stop();
    listener_ = &AddGame({}, devices);
    listener_->microphone.Stop();
    WaitUntilSettled();
  }

  VirtualGame& AddGame(Vector3 position, const GameDevices& devices = {}) {
    const ClientConfig config = MakeClientConfig({.position = position,
                                                  .player_id = PlayerId{kSpeakerId + games_.size()},
                                                  .channels = memberships_});
    return games_.emplace_back(network_, AddAddress(0), config, devices);
  }

  // Also gives the jitter buffers time to adapt.
  void StartTransmitting() {
    speaker_->SetTransmitMode(LOCALEMIX_TRANSMIT_ON);
    RunFor(4s);
  }

  Recording RecordListener(Duration duration) {
    listener_->TakeRecording();
    RunFor(duration);
    return listener_->TakeRecording();
  }

  double GetElapsedSeconds() const { return ToMilliseconds(network_.GetElapsedTime()) / 1000; }

  VirtualGame* speaker_ = nullptr;
  VirtualGame* listener_ = nullptr;
  ChannelMemberships memberships_;  // For the next AddGame.

 private:
  std::deque<VirtualGame> games_;
};

}  // namespace localemix
