#include "loadtest/delayed_connection.h"

#include <boost/asio/write.hpp>

namespace localemix {
namespace {

using boost::system::error_code;

constexpr Duration kRetransmissionTimeout = 200ms;

}  // namespace

DelayedConnection::DelayedConnection(Tcp::socket client, Tcp::endpoint server_address,
                                     DelayFunction draw_delay)
    : client_(std::move(client)),
      server_(client_.get_executor()),
      server_address_(std::move(server_address)),
      draw_delay_(std::move(draw_delay)) {}

void DelayedConnection::ConnectToServer(int remaining_attempts) {
  const std::optional<Duration> delay = draw_delay_();
  if (!delay) {
    requests_.timer.expires_after(kRetransmissionTimeout);
    requests_.timer.async_wait([self = shared_from_this(), remaining_attempts](error_code) {
      if (remaining_attempts > 0) self->ConnectToServer(remaining_attempts - 1);
    });
    return;
  }
  handshake_end_ = Clock::now() + 2 * *delay;
  server_.async_connect(server_address_, [this, self = shared_from_this()](error_code error) {
    if (error) return;
    for (Stream* stream : {&requests_, &responses_}) {
      stream->source.set_option(Tcp::no_delay(true), error);
      ReadSegment(*stream);
    }
  });
}

void DelayedConnection::ReadSegment(Stream& stream) {
  stream.source.async_read_some(
      boost::asio::buffer(stream.buffer),
      [this, self = shared_from_this(), &stream](error_code error, size_t size) {
        stream.segments.push_back({std::max(Clock::now(), handshake_end_),
                                   Bytes(stream.buffer.begin(), stream.buffer.begin() + size)});
        if (stream.segments.size() == 1) DelaySegment(stream);
        if (!error) ReadSegment(stream);
      });
}

void DelayedConnection::DelaySegment(Stream& stream) {
  if (!stream.destination.is_open()) return;
  Segment& segment = stream.segments.front();
  const std::optional<Duration> delay = draw_delay_();
  if (!delay) segment.send_time = Clock::now() + kRetransmissionTimeout;
  stream.timer.expires_at(segment.send_time + delay.value_or(0s));
  stream.timer.async_wait([this, self = shared_from_this(), &stream, delay](error_code) {
    delay ? WriteSegment(stream) : DelaySegment(stream);
  });
}

void DelayedConnection::WriteSegment(Stream& stream) {
  if (stream.segments.front().data.empty()) return CloseSockets();
  boost::asio::async_write(stream.destination, boost::asio::buffer(stream.segments.front().data),
                           [this, self = shared_from_this(), &stream](error_code error, size_t) {
                             // After an error, the opposite stream reads the end and closes.
                             if (error) return;
                             stream.segments.pop_front();
                             if (!stream.segments.empty()) DelaySegment(stream);
                           });
}

void DelayedConnection::CloseSockets() {
  error_code ignored;
  client_.close(ignored);
  server_.close(ignored);
}

}  // namespace localemix
