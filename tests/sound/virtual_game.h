#pragma once

#include "sdk/client_handle.h"
#include "tests/sound/recording.h"
#include "tests/sound/virtual_device.h"
#include "tests/support/virtual_network.h"

namespace localemix {

struct GameDevices {
  DeviceFormat microphone;
  DeviceFormat output;
};

// A game that uses the C API in virtual time. It starts with LOCALEMIX_TRANSMIT_OFF. Times are the
// network's elapsed time.
class VirtualGame : public Node {
 public:
  VirtualGame(VirtualNetwork& network, const Address& address, const ClientConfig& config,
              const GameDevices& devices);

  void ReceiveDatagram(TimePoint arrival, const Address& source, ByteView datagram) override;
  TimePoint Poll(TimePoint now) override;

  localemix_client* GetClient() { return &client_; }
  localemix_status GetStatus() { return client_.GetStatus(); }
  const Address& GetAddress() const { return address_; }
  void SetTransmitMode(localemix_transmit_mode mode);
  // Returns the left channel of what localemix_pull_mix has written since the last call.
  Recording TakeRecording();
  // The same for localemix_pull_channel, which the game calls from the first call of this on.
  Recording TakeChannelRecording(uint64_t channel_id);

  VirtualDevice microphone;
  VirtualDevice output;
  // The microphone's signal, as a function of the seconds on its own clock.
  std::function<float(double seconds)> signal = [](double) { return 0.0F; };
  // Gets each pulled block, with the index of its first stereo frame.
  std::function<void(size_t first_index, std::span<float> samples)> play_output;
  std::vector<localemix_event> events;
  std::vector<localemix_channel_event> channel_events;

 private:
  void PushBlock();
  void PullBlock();

  VirtualNetwork& network_;
  Address address_;
  localemix_client client_;
  TimePoint poll_time_ = kDistantPast;
  std::vector<float> block_;
  std::vector<float> recorded_samples_;
  std::map<uint64_t, std::vector<float>> channel_samples_;
};

}  // namespace localemix
