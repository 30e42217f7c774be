#pragma once

#include <string>
#include <vector>

#include "base/text.h"
#include "net/clock.h"
#include "net/udp_sink.h"

namespace localemix {

inline UdpSocket BindLoopback() { return UdpSocket::Bind(MakeIpv4Address(kLoopbackIp, 0)).value(); }

inline void SendText(const UdpSocket& sender, const Address& destination, std::string_view text) {
  UdpSink sink(sender);
  sink.Send(destination, ToByteView(text));
  sink.Flush();
}

// Returns the datagrams received so far, once there are `count` or after a timeout.
inline std::vector<std::string> ReceiveTexts(UdpSocket& socket, size_t count) {
  std::vector<std::string> texts;
  ReceiveBuffer buffer;
  const auto receive_batch = [&] {
    for (const ReceivedDatagram& datagram : socket.ReceiveBatch(buffer)) {
      texts.emplace_back(datagram.data.begin(), datagram.data.end());
    }
    return texts.size() >= count;
  };
  WaitUntil(receive_batch, 10s);
  return texts;
}

}  // namespace localemix
