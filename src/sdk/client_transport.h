#pragma once

#include <functional>
#include <map>
#include <memory>

#include "client/link/transport_selector.h"
#include "sdk/platform.h"

namespace localemix {

class TlsTunnel;

// Carries a client's datagrams by UDP or, while that is blocked, through a TLS tunnel to the same
// address and port number of each mixer. Use it from one thread at a time.
class ClientTransport final : public DatagramSink {
 public:
  using Receiver = std::function<void(const Address& source, ByteView datagram)>;

  // Throws std::system_error if no UDP socket is available.
  ClientTransport();
  ~ClientTransport() override;

  void SendBefore(const Address& destination, ByteView datagram, TimePoint deadline) override;
  // Only answers show that a transport works, because a firewall may block one direction.
  void ConfirmDelivery() override { is_answer_ = true; }
  // `receive` may call the two functions above.
  void ReceiveDatagrams(const Receiver& receive);
  // May return early. `timeout` is below one second.
  void WaitForDatagram(Duration timeout) const;

  Transport GetTransport() const { return selector_.GetTransport(ReadClientClock()); }
  bool IsUnreachable() const { return selector_.IsUnreachable(ReadClientClock()); }

 private:
  // A connection that has gone silent may be dead, as after a change of the client's address, or
  // only stalled. So it stays in use until its replacement has completed the handshake.
  struct Route {
    std::unique_ptr<TlsTunnel> tunnel;
    std::unique_ptr<TlsTunnel> replacement;
  };

  void ReceiveFromTunnels(const Receiver& receive);

  ClientSocket socket_;
  TransportSelector selector_;
  bool is_answer_ = false;  // Describes the datagram that is being received.
  std::map<Address, Route> routes_;
};

}  // namespace localemix
