#include "sdk/network_client.h"

namespace localemix {

NetworkClient::NetworkClient(const VoiceSessionConfig& config,
                             std::unique_ptr<ClientTransport> transport,
                             HostResolver::Lookup lookup)
    : localemix_client(config, ReadClientClock, *transport),
      transport_(std::move(transport)),
      resolver_(config.client.token.bootstrap_hosts, std::move(lookup)),
      thread_([this] { RunNetworkThread(); }) {}

NetworkClient::~NetworkClient() {
  is_stopping_ = true;
  thread_.join();
  Disconnect();
}

void NetworkClient::RunNetworkThread() {
  while (!is_stopping_) {
    const TimePoint receive_time = ReadClientClock();
    transport_->ReceiveDatagrams(
        [this](const Address& source, ByteView datagram) { ReceiveDatagram(source, datagram); });
    if (const auto addresses = resolver_.Poll(receive_time, transport_->IsUnreachable()))
      SetResolvedAddresses(*addresses);
    if (transport_->GetTransport() == Transport::kTls) ShortenProbeIntervals();
    const TimePoint due_time = Poll(receive_time);
    transport_->WaitForDatagram(due_time - ReadClientClock());
  }
}

}  // namespace localemix
