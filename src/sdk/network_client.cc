#include "sdk/network_client.h"

namespace localemix {
namespace {

// Keeps timers running under a flood. It exceeds what a socket buffer holds by default, so that no
// datagram from before a stall is left for the next poll.
constexpr int kMaxDatagramsPerPoll = 4096;

}  // namespace

NetworkClient::NetworkClient(const VoiceSessionConfig& config, std::unique_ptr<ClientSocket> socket)
    : localemix_client(config, ReadClientClock, *socket),
      socket_(std::move(socket)),
      thread_([this] { RunNetworkThread(); }) {}

NetworkClient::~NetworkClient() {
  is_stopping_ = true;
  thread_.join();
  Disconnect();
}

void NetworkClient::RunNetworkThread() {
  while (!is_stopping_) {
    const TimePoint receive_time = ReadClientClock();
    ReceiveDatagrams();
    const TimePoint due_time = Poll(receive_time);
    socket_->WaitForDatagram(due_time - ReadClientClock());
  }
}

void NetworkClient::ReceiveDatagrams() {
  for (int count = 0; count < kMaxDatagramsPerPoll; ++count) {
    const std::optional<ClientSocket::Datagram> datagram = socket_->ReceiveDatagram();
    if (!datagram) return;
    ReceiveDatagram(datagram->source, datagram->data);
  }
}

}  // namespace localemix
