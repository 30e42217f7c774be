#include "tests/sound/virtual_game.h"

#include <gtest/gtest.h>

namespace localemix {
namespace {

// Returns the node's clock.
std::function<TimePoint()> AddHost(VirtualNetwork& network, const Address& address, Node& node) {
  network.AddNode(address, node, {.offset = 7s, .drift = 1e-4});
  return [&network, address] { return network.GetLocalTime(address); };
}

}  // namespace

VirtualGame::VirtualGame(VirtualNetwork& network, const Address& address,
                         const ClientConfig& config, const GameDevices& devices)
    : microphone(devices.microphone, config.seed),
      output(devices.output, config.seed + 1),
      network_(network),
      address_(address),
      client_({.client = config,
               .coordinates = CoordinateSystem::Create({}).value(),
               .microphone_sample_rate = devices.microphone.sample_rate,
               .output_sample_rate = devices.output.sample_rate,
               .transmit_mode = TransmitMode::kOff},
              AddHost(network, address, *this), network.GetSink(address)) {
  microphone.Start(network.GetElapsedTime());
  output.Start(network.GetElapsedTime());
}

void VirtualGame::ReceiveDatagram(TimePoint /*arrival*/, const Address& source, ByteView datagram) {
  client_.ReceiveDatagram(source, datagram);
  poll_time_ = kDistantPast;
}

TimePoint VirtualGame::Poll(TimePoint now) {
  const Duration elapsed = network_.GetElapsedTime();
  while (microphone.GetCallTime() <= elapsed) PushBlock();
  while (output.GetCallTime() <= elapsed) PullBlock();
  // As with NetworkClient, an audio callback does not wake the network thread.
  if (now >= poll_time_) poll_time_ = client_.Poll(now);
  for (localemix_event event; localemix_poll_event(&client_, &event);) events.push_back(event);
  for (localemix_channel_event event{sizeof(event)};
       localemix_poll_channel_event(&client_, &event);)
    channel_events.push_back(event);
  return std::min(poll_time_,
                  now + std::min(microphone.GetCallTime(), output.GetCallTime()) - elapsed);
}

void VirtualGame::SetTransmitMode(localemix_transmit_mode mode) {
  EXPECT_EQ(localemix_set_transmit_mode(&client_, mode), LOCALEMIX_OK);
}

Recording VirtualGame::TakeRecording() {
  return {std::exchange(recorded_samples_, {}), output.GetSampleRate()};
}

Recording VirtualGame::TakeChannelRecording(uint64_t channel_id) {
  return {std::exchange(channel_samples_[channel_id], {}), output.GetSampleRate()};
}

void VirtualGame::PushBlock() {
  block_.resize(microphone.GetBlockSize());
  auto index = static_cast<double>(microphone.GetFirstIndex());
  for (float& sample : block_) sample = signal(index++ / microphone.GetSampleRate());
  EXPECT_EQ(localemix_push_microphone(&client_, block_.data(), block_.size()), LOCALEMIX_OK);
  microphone.AdvanceBlock();
}

void VirtualGame::PullBlock() {
  block_.resize(kOutputChannels * output.GetBlockSize());
  EXPECT_EQ(localemix_pull_mix(&client_, block_.data(), output.GetBlockSize()), LOCALEMIX_OK);
  for (size_t index = 0; index < block_.size(); index += kOutputChannels)
    recorded_samples_.push_back(block_[index]);
  for (auto& [channel_id, samples] : channel_samples_) {
    const size_t count = output.GetBlockSize();
    samples.resize(samples.size() + count);
    EXPECT_EQ(
        localemix_pull_channel(&client_, channel_id, std::span(samples).last(count).data(), count),
        LOCALEMIX_OK);
  }
  if (play_output) play_output(output.GetFirstIndex(), block_);
  output.AdvanceBlock();
}

}  // namespace localemix
