#include "server/http/http_connection.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <sodium.h>

#include <boost/asio/post.hpp>

#include "base/ids.h"
#include "base/text.h"
#include "base/time.h"
#include "server/http/http_upgrade.h"

namespace localemix {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using asio::ip::tcp;

// For a handshake, a header, or a body of `size` bytes at 2 Mbit/s.
Duration GetTransferTimeout(size_t size) { return 10s + static_cast<int64_t>(size) * 4us; }

// Decodes percent escapes. A malformed one stays as it is.
std::string DecodeUrlComponent(std::string_view text) {
  std::string result;
  for (; !text.empty(); text.remove_prefix(1)) {
    uint8_t byte = 0;
    const bool is_escape =
        text[0] == '%' && text.size() >= 3 &&
        std::from_chars(&text[1], text.data() + 3, byte, 16).ptr == text.data() + 3;
    result += is_escape ? static_cast<char>(byte) : text[0];
    if (is_escape) text.remove_prefix(2);
  }
  return result;
}

std::multimap<std::string, std::string> ParseQuery(std::string text) {
  std::ranges::replace(text, '+', ' ');
  std::multimap<std::string, std::string> query;
  for (const auto field : absl::StrSplit(text, '&', absl::SkipEmpty())) {
    const std::pair<std::string, std::string> pair = absl::StrSplit(field, absl::MaxSplits('=', 1));
    query.emplace(DecodeUrlComponent(pair.first), DecodeUrlComponent(pair.second));
  }
  return query;
}

// Serves requests in sequence. Its pending operation owns it.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(HttpServerState& server, tcp::socket socket)
      : server_(server), stream_{.tcp = beast::tcp_stream(std::move(socket))} {
    ++server_.connection_count;
    MarkIdle();
  }
  ~Connection() {
    --server_.connection_count;
    ClearState();
  }

  void Start() {
    stream_.DisableNagle();
    if (!server_.tls_context) return ReadHeader();
    stream_.tls.emplace(stream_.tcp, *server_.tls_context);
    stream_.tls->async_handshake(asio::ssl::stream_base::server, buffer_.data(),
                                 StartTransfer(&Connection::ReadHeader));
  }

 private:
  using Step = void (Connection::*)();
  using CompletionHandler = std::function<void(beast::error_code, size_t)>;

  void ClearState() {
    server_.idle_streams.remove(&stream_.tcp);
    server_.busy_streams.erase(&stream_.tcp);
  }
  // Returns false at kMaxHttpRequests.
  bool MarkBusy() {
    ClearState();
    if (server_.busy_streams.size() < kMaxHttpRequests) {
      server_.busy_streams.insert(&stream_.tcp);
      return true;
    }
    MarkIdle();
    return false;
  }
  void MarkIdle() {
    ClearState();
    server_.idle_streams.push_back(&stream_.tcp);
  }

  // Starts the timeout of a transfer, and returns its completion handler. An error closes the
  // connection.
  CompletionHandler StartTransfer(Step next_step, size_t size = 0) {
    stream_.tcp.expires_after(GetTransferTimeout(size));
    return [self = shared_from_this(), next_step](beast::error_code error, size_t /*size*/) {
      if (!error) std::invoke(next_step, self);
    };
  }

  // Like StartTransfer, but an error within a request gets a response.
  CompletionHandler StartRead(Step next_step, size_t size = 0) {
    stream_.tcp.expires_after(GetTransferTimeout(size));
    return [self = shared_from_this(), next_step](beast::error_code error, size_t /*size*/) {
      if (error == http::error::end_of_stream) return;
      error ? self->WriteResponse(self->DescribeReadError(error)) : std::invoke(next_step, self);
    };
  }

  void ReadHeader() {
    MarkIdle();
    route_ = nullptr;
    response_ = {};
    request_ = {};
    is_persistent_ = false;
    parser_.emplace();
    header_size_ = 0;
    parser_->body_limit(UINT64_MAX);  // Until the route is known.
    stream_.tcp.expires_after(GetTransferTimeout(0));
    ParseHeader();
  }

  // Replaces http::async_read_header, whose limit does not count the fields that it has parsed.
  void ParseHeader() {
    beast::error_code error;
    const size_t size =
        parser_->put(asio::buffer(buffer_.data(), kMaxHttpHeaderSize - header_size_), error);
    buffer_.consume(size);
    header_size_ += size;
    if (!error && parser_->is_header_done()) return RouteRequest();
    if (error && error != http::error::need_more) return WriteResponse(DescribeReadError(error));
    if (header_size_ + buffer_.size() >= kMaxHttpHeaderSize) {
      return WriteResponse(DescribeReadError(http::error::header_limit));
    }
    stream_.VisitStream([&](auto& stream) {
      stream.async_read_some(buffer_.prepare(kMaxHttpHeaderSize),
                             std::bind_front(&Connection::ReceiveHeaderPart, shared_from_this()));
    });
  }

  void ReceiveHeaderPart(beast::error_code error, size_t size) {
    buffer_.commit(size);
    if (!error) return ParseHeader();
    if (parser_->got_some()) WriteResponse(DescribeReadError(error));
  }

  HttpResponse DescribeReadError(beast::error_code error) const {
    if (error == http::error::header_limit) {
      return MakeHttpError(431, fmt::format("header exceeds {} bytes", kMaxHttpHeaderSize));
    }
    if (error == http::error::body_limit) {
      return MakeHttpError(413, fmt::format("body exceeds {} bytes", route_->max_body_size));
    }
    return MakeHttpError(400, "invalid request: " + error.message());
  }

  bool IsHeadRequest() const { return parser_->get().method() == http::verb::head; }

  std::string ReadBearerToken() const {
    const auto token = request_.query.find("access_token");
    if (route_ != nullptr && route_->upgrade_handler && token != request_.query.end()) {
      return token->second;
    }
    const beast::string_view scheme = "Bearer ";
    const beast::string_view header = parser_->get()[http::field::authorization];
    if (!beast::iequals(header.substr(0, scheme.size()), scheme)) return {};
    return std::string(TrimText(std::string(header.substr(scheme.size()))));
  }

  // Returns the access that the request's token grants.
  HttpAccess AuthenticateRequest() const {
    const std::string actual = ReadBearerToken();
    const auto matches = [this](const std::string& token, HttpAccess access) {
      const std::string& expected = server_.bearer_tokens[ToInteger(access)];
      return token.size() == expected.size() &&
             sodium_memcmp(token.data(), expected.data(), token.size()) == 0;
    };
    // A mixer knows only the monitoring token, and recognizes the admin token as its source.
    if (matches(DeriveBearerToken(actual, HttpAccess::kMonitoring), HttpAccess::kMonitoring))
      return HttpAccess::kAuthenticated;
    for (const HttpAccess access :
         {HttpAccess::kModeration, HttpAccess::kMonitoring, HttpAccess::kSupport}) {
      if (matches(actual, access)) return access;
    }
    return HttpAccess::kPublic;
  }

  // Sets `route_`, and the parameters of `request_`.
  void ParseTarget(const std::string& target) {
    const size_t query_index = target.find('?');
    if (query_index != std::string::npos) {
      request_.query = ParseQuery(target.substr(query_index + 1));
    }
    // Decoding comes last, because an escaped slash separates nothing.
    const std::string path = target.substr(0, query_index);
    const beast::string_view method = IsHeadRequest() ? "GET" : parser_->get().method_string();
    for (const HttpRoute& route : server_.routes) {
      std::smatch match;
      if (method == route.method && std::regex_match(path, match, route.pattern)) {
        route_ = &route;
        for (size_t index = 1; index < match.size(); ++index) {
          request_.path_parameters.push_back(DecodeUrlComponent(match.str(index)));
        }
        return;
      }
    }
  }

  void RouteRequest() {
    const std::string target(parser_->get().target());
    // std::regex recurses for each character.
    if (target.size() > kMaxHttpTargetSize) {
      return WriteResponse(
          MakeHttpError(414, fmt::format("URL exceeds {} bytes", kMaxHttpTargetSize)));
    }
    ParseTarget(target);
    const HttpAccess access = request_.role = AuthenticateRequest();
    const bool is_public = route_ != nullptr && route_->access == HttpAccess::kPublic;
    if (!is_public && access == HttpAccess::kPublic) {
      return WriteResponse(MakeHttpError(401,
                                         "expected header 'Authorization: Bearer <token>' "
                                         "with one of the cluster's tokens"));
    }
    if (route_ == nullptr) {
      const std::string method(parser_->get().method_string());
      return WriteResponse(MakeHttpError(404, fmt::format("no route for {} {}", method, target)));
    }
    if (!is_public && access != HttpAccess::kAuthenticated && access != route_->access) {
      return WriteResponse(MakeHttpError(
          403, fmt::format("the {} token does not permit {} {}", kHttpRoleNames[ToInteger(access)],
                           route_->method, target)));
    }
    // The holder of a lesser token cannot occupy the server by withholding a body.
    if (access == HttpAccess::kAuthenticated && !is_public && !MarkBusy()) return RefuseRequest();
    if (route_->upgrade_handler) return UpgradeConnection();
    // The parser's own limit applies only to a chunked body by now.
    parser_->body_limit(route_->max_body_size);
    if (parser_->content_length().value_or(0) > route_->max_body_size) {
      return WriteResponse(DescribeReadError(http::error::body_limit));
    }
    if (!beast::iequals(parser_->get()[http::field::expect], "100-continue")) return ReadBody();
    response_ = {};
    response_.result(http::status::continue_);
    SendMessage(&Connection::ReadBody);
  }

  void RefuseRequest() {
    WriteResponse(MakeHttpError(503, fmt::format("{} requests are in progress", kMaxHttpRequests)));
  }

  void ReadBody() {
    buffer_.reserve(buffer_.max_size());  // Beast otherwise reads 512 bytes at a time.
    stream_.VisitStream([&](auto& stream) {
      http::async_read(stream, buffer_, *parser_,
                       StartRead(&Connection::CallHandler, route_->max_body_size));
    });
  }

  void UpgradeConnection() {
    LOCALEMIX_CHECK(!stream_.tls);
    const std::string origin = "http://" + std::string(parser_->get()[http::field::host]);
    if (parser_->get()[http::field::origin] != origin) {
      return WriteResponse(MakeHttpError(403, "expected header 'Origin: " + origin + "'"));
    }
    HttpUpgrade upgrade{stream_.tcp.release_socket(), parser_->release()};
    route_->upgrade_handler(request_, upgrade);
  }

  void CallHandler() {
    request_.body = std::move(parser_->get().body());
    request_.idempotency_key = std::string(parser_->get()["Idempotency-Key"]);
    // Health checks do not queue behind handlers that block.
    if (route_->access == HttpAccess::kPublic) return WriteResponse(ComputeResponse());
    if (!MarkBusy()) return RefuseRequest();
    // Only an authenticated peer may keep its connection.
    is_persistent_ = parser_->get().keep_alive();
    asio::post(server_.handler_threads, [self = shared_from_this()]() mutable {
      HttpResponse response = self->ComputeResponse();
      // Moving `self` keeps the destructor on the I/O thread.
      asio::io_context& io_context = self->server_.io_context;
      asio::post(io_context, [self = std::move(self), response = std::move(response)]() mutable {
        self->WriteResponse(std::move(response));
      });
    });
  }

  HttpResponse ComputeResponse() const {
    try {
      return route_->handler(request_);
    } catch (const std::exception& error) {
      return MakeHttpError(500, error.what());
    }
  }

  void WriteResponse(HttpResponse response) {
    response_ = {};
    response_.result(response.status);
    response_.set(http::field::content_type, response.content_type);
    response_.set(http::field::cache_control, "no-store");
    response_.set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'");
    response_.set("X-Content-Type-Options", "nosniff");
    if (response.status == 401) response_.set(http::field::www_authenticate, "Bearer");
    response_.keep_alive(is_persistent_);
    response_.body() = std::move(response.body);
    response_.content_length(response_.body().size());
    if (IsHeadRequest()) response_.body().clear();
    SendMessage(is_persistent_ ? &Connection::ReadHeader : &Connection::CloseOutput);
  }

  void SendMessage(Step next_step) {
    stream_.VisitStream([&](auto& stream) {
      http::async_write(stream, response_, StartTransfer(next_step, response_.body().size()));
    });
  }

  void CloseOutput() {
    MarkIdle();
    const auto close_socket = [self = shared_from_this()](beast::error_code error) {
      self->stream_.tcp.socket().shutdown(tcp::socket::shutdown_send, error);
      self->DiscardInput();
    };
    stream_.tls ? stream_.tls->async_shutdown(close_socket) : close_socket({});
  }

  // Closing with unread input would reset the connection, and the peer could lose the response.
  void DiscardInput() {
    buffer_.clear();
    stream_.tcp.async_read_some(
        buffer_.prepare(kMaxHttpHeaderSize),
        [self = shared_from_this()](beast::error_code error, size_t /*size*/) {
          if (!error) self->DiscardInput();
        });
  }

  HttpServerState& server_;
  HttpStream stream_;
  beast::flat_buffer buffer_{2 * kMaxHttpHeaderSize};
  // The remaining members describe the current request.
  std::optional<http::request_parser<http::string_body>> parser_;
  size_t header_size_ = 0;  // The bytes that `parser_` has consumed.
  const HttpRoute* route_ = nullptr;
  HttpRequest request_;
  bool is_persistent_ = false;
  http::response<http::string_body> response_;
};

}  // namespace

bool CloseOldestIdleConnection(HttpServerState& server) {
  if (server.idle_streams.empty()) return false;
  server.idle_streams.front()->close();
  server.idle_streams.pop_front();
  return true;
}

void ServeHttpConnection(HttpServerState& server, tcp::socket socket) {
  if (server.connection_count >= kMaxHttpConnections && !CloseOldestIdleConnection(server)) return;
  std::make_shared<Connection>(server, std::move(socket))->Start();
}

}  // namespace localemix
