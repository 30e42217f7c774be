#include "playground/web_socket.h"

#include <fmt/core.h>

#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/websocket.hpp>

#include "base/rate_limiter.h"
#include "net/clock.h"
#include "server/http/http_upgrade.h"

namespace localemix {
namespace {

namespace beast = boost::beast;
namespace websocket = beast::websocket;
using boost::asio::ip::tcp;

// Its pending operation owns it.
class WebSocket : public std::enable_shared_from_this<WebSocket> {
 public:
  WebSocket(tcp::socket socket, Result<WebSocketHandler> handler)
      : stream_(std::move(socket)), handler_(std::move(handler)) {
    beast::error_code ignored;  // The handshake detects a broken socket.
    stream_.next_layer().set_option(tcp::no_delay(true), ignored);
    stream_.set_option(websocket::stream_base::timeout{
        .handshake_timeout = 10s, .idle_timeout = 30s, .keep_alive_pings = true});
    // At its own limit Beast closes without a reason, so ReadMessagePart has the only one.
    stream_.read_message_max(0);
    stream_.auto_fragment(false);
  }

  void AcceptHandshake(const HttpUpgrade& upgrade) {
    stream_.async_accept(upgrade.request, [self = shared_from_this()](beast::error_code error) {
      if (!error) self->ReadMessage();
    });
  }

 private:
  auto MakeContinuation(void (WebSocket::*next_step)()) {
    return [self = shared_from_this(), next_step](beast::error_code error, size_t /*size*/) {
      if (!error) std::invoke(next_step, self);
    };
  }

  void ReadMessage() {
    if (!handler_) return CloseSocket(handler_.error());
    message_.clear();
    ReadMessagePart();
  }

  void ReadMessagePart() {
    stream_.async_read_some(message_, kMaxWebSocketMessageSize + 1 - message_.size(),
                            MakeContinuation(&WebSocket::WriteReply));
  }

  void WriteReply() {
    if (message_.size() > kMaxWebSocketMessageSize) {
      return CloseSocket(fmt::format("message exceeds {} bytes", kMaxWebSocketMessageSize));
    }
    if (!stream_.is_message_done()) return ReadMessagePart();
    if (!limiter_.AdmitEvent(ReadClock())) {
      return CloseSocket(
          fmt::format("over {} messages per second", kMaxWebSocketMessagesPerSecond));
    }
    reply_ = (*handler_)(
        stream_.got_text() ? WebSocketMessageType::kText : WebSocketMessageType::kBinary,
        {static_cast<const char*>(message_.data().data()), message_.size()});
    if (!reply_) return CloseSocket(reply_.error());
    stream_.text(stream_.got_text());
    stream_.async_write(boost::asio::buffer(*reply_), MakeContinuation(&WebSocket::ReadMessage));
  }

  void CloseSocket(const std::string& reason) {
    stream_.async_close({websocket::close_code::policy_error,
                         reason.substr(0, websocket::reason_string().max_size())},
                        [self = shared_from_this()](beast::error_code /*error*/) {});
  }

  websocket::stream<tcp::socket, /*deflateSupported=*/false> stream_;
  Result<WebSocketHandler> handler_;
  RateLimiter limiter_{Duration(1s) / kMaxWebSocketMessagesPerSecond, kMaxWebSocketBurstCount};
  beast::flat_buffer message_;
  Result<std::string> reply_;
};

}  // namespace

void ServeWebSocket(HttpUpgrade& upgrade, Result<WebSocketHandler> handler) {
  std::make_shared<WebSocket>(std::move(upgrade.socket), std::move(handler))
      ->AcceptHandshake(upgrade);
}

}  // namespace localemix
