#pragma once

// Boost 1.74 needs <utility> first.
#include <utility>
// clang-format off
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
// clang-format on
#include <deque>
#include <functional>
#include <memory>
#include <optional>

#include "base/bytes.h"
#include "base/time.h"

namespace localemix {

// Copies between an accepted TCP connection and a new one to a server, with the delay of an
// emulated link. It keeps itself alive until either side closes.
class DelayedConnection : public std::enable_shared_from_this<DelayedConnection> {
 public:
  using Tcp = boost::asio::ip::tcp;
  // Returns the one-way delay of a segment, or nullopt if the link loses it.
  using DelayFunction = std::function<std::optional<Duration>()>;

  DelayedConnection(Tcp::socket client, Tcp::endpoint server_address, DelayFunction draw_delay);

  void ConnectToServer(int remaining_attempts = 50);

 private:
  using Clock = boost::asio::steady_timer::clock_type;

  struct Segment {
    Clock::time_point send_time;
    Bytes data;  // Empty for the end of the stream.
  };
  struct Stream {
    Tcp::socket& source;
    Tcp::socket& destination;
    boost::asio::steady_timer timer{source.get_executor()};
    std::deque<Segment> segments{};
    std::array<uint8_t, 65536> buffer{};
  };

  void ReadSegment(Stream& stream);
  void DelaySegment(Stream& stream);
  void WriteSegment(Stream& stream);
  void CloseSockets();

  Tcp::socket client_;
  Tcp::socket server_;
  Tcp::endpoint server_address_;
  DelayFunction draw_delay_;
  Clock::time_point handshake_end_;
  Stream requests_{client_, server_};
  Stream responses_{server_, client_};
};

}  // namespace localemix
