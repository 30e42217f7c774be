#include "server/http_server.h"

#include <fmt/format.h>
#include <httplib.h>
#include <sodium.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <nlohmann/json.hpp>
#include <regex>
#include <thread>

#include "base/ids.h"
#include "base/time.h"
#include "net/socket_address.h"
#include "server/http_upgrade.h"

// Beast, unlike httplib's server, limits the size of headers and needs no thread for each
// connection, so a peer without the token can exhaust neither memory nor threads.

namespace localemix {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using asio::ip::tcp;

constexpr Duration kTransferTimeout = 10s;  // For each header, body and response.

struct Route {
  std::string method;
  std::regex pattern;
  HttpServer::Handler handler;
  HttpAccess access;
  size_t max_body_size;
  HttpServer::UpgradeHandler upgrade_handler;  // Replaces `handler` if set.
};

// What the connections of one server share.
struct ServerState {
  std::string authorization;
  std::vector<Route> routes;
  std::atomic<size_t> connection_count = 0;
  asio::io_context io_context{1};
  asio::thread_pool handler_threads;
};

// Serves one request. Its pending operation owns it.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(ServerState& server, tcp::socket socket)
      : server_(server), stream_(std::move(socket)) {
    ++server_.connection_count;
    parser_.header_limit(kMaxHttpHeaderSize);
    parser_.body_limit(UINT64_MAX);  // Until the route is known.
  }
  ~Connection() { --server_.connection_count; }

  void ReadHeader() {
    http::async_read_header(stream_, buffer_, parser_, StartRead(&Connection::RouteRequest));
  }

 private:
  // Starts the timeout of a read, and returns its completion handler.
  std::function<void(beast::error_code, size_t)> StartRead(void (Connection::*next_step)()) {
    stream_.expires_after(kTransferTimeout);
    return [self = shared_from_this(), next_step](beast::error_code error, size_t /*size*/) {
      error ? self->WriteResponse(self->DescribeReadError(error)) : std::invoke(next_step, self);
    };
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

  bool IsAuthenticated() const {
    const auto token = request_.query.find("access_token");
    const std::string actual =
        route_ != nullptr && route_->upgrade_handler && token != request_.query.end()
            ? "Bearer " + token->second
            : std::string(parser_.get()[http::field::authorization]);
    return actual.size() == server_.authorization.size() &&
           sodium_memcmp(actual.data(), server_.authorization.data(), actual.size()) == 0;
  }

  // Sets `route_`, and the parameters of `request_`.
  void ParseTarget(const std::string& target) {
    const size_t query_index = target.find('?');
    if (query_index != std::string::npos) {
      httplib::Params query;
      httplib::detail::parse_query_text(target.substr(query_index + 1), query);
      request_.query = {query.begin(), query.end()};
    }
    const std::string path = httplib::detail::decode_url(target.substr(0, query_index), false);
    for (const Route& route : server_.routes) {
      std::smatch match;
      if (parser_.get().method_string() == route.method &&
          std::regex_match(path, match, route.pattern)) {
        route_ = &route;
        request_.path_parameters.assign(match.begin() + 1, match.end());
        return;
      }
    }
  }

  void RouteRequest() {
    const std::string target(parser_.get().target());
    // std::regex recurses for each character.
    if (target.size() > kMaxHttpTargetSize) {
      return WriteResponse(
          MakeHttpError(414, fmt::format("URL exceeds {} bytes", kMaxHttpTargetSize)));
    }
    ParseTarget(target);
    if ((route_ == nullptr || route_->access != HttpAccess::kPublic) && !IsAuthenticated()) {
      return WriteResponse(MakeHttpError(401,
                                         "expected header 'Authorization: Bearer <token>' "
                                         "with the cluster's admin token"));
    }
    if (route_ == nullptr) {
      const std::string method(parser_.get().method_string());
      return WriteResponse(MakeHttpError(404, fmt::format("no route for {} {}", method, target)));
    }
    if (route_->upgrade_handler) return UpgradeConnection();
    // The parser's own limit applies only to a chunked body by now.
    parser_.body_limit(route_->max_body_size);
    if (parser_.content_length().value_or(0) > route_->max_body_size) {
      return WriteResponse(DescribeReadError(http::error::body_limit));
    }
    http::async_read(stream_, buffer_, parser_, StartRead(&Connection::CallHandler));
  }

  void UpgradeConnection() {
    const std::string origin = "http://" + std::string(parser_.get()[http::field::host]);
    if (parser_.get()[http::field::origin] != origin) {
      return WriteResponse(MakeHttpError(403, "expected header 'Origin: " + origin + "'"));
    }
    HttpUpgrade upgrade{stream_.release_socket(), parser_.release()};
    route_->upgrade_handler(request_, upgrade);
  }

  void CallHandler() {
    request_.body = std::move(parser_.get().body());
    // Health checks do not queue behind handlers that block.
    if (route_->access == HttpAccess::kPublic) return WriteResponse(ComputeResponse());
    asio::post(server_.handler_threads, [self = shared_from_this()] {
      asio::post(self->server_.io_context, [self, response = self->ComputeResponse()]() mutable {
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
    response_.result(response.status);
    response_.set(http::field::content_type, response.content_type);
    response_.set(http::field::cache_control, "no-store");
    response_.set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'");
    response_.set("X-Content-Type-Options", "nosniff");
    if (response.status == 401) response_.set(http::field::www_authenticate, "Bearer");
    response_.keep_alive(false);
    response_.body() = std::move(response.body);
    response_.content_length(response_.body().size());
    stream_.expires_after(kTransferTimeout);
    http::async_write(stream_, response_,
                      [self = shared_from_this()](beast::error_code error, size_t /*size*/) {
                        self->stream_.socket().shutdown(tcp::socket::shutdown_send, error);
                        self->DiscardInput();
                      });
  }

  // Closing with unread input would reset the connection, and the peer could lose the response.
  void DiscardInput() {
    buffer_.clear();
    stream_.async_read_some(buffer_.prepare(kMaxHttpHeaderSize),
                            [self = shared_from_this()](beast::error_code error, size_t /*size*/) {
                              if (!error) self->DiscardInput();
                            });
  }

  ServerState& server_;
  beast::tcp_stream stream_;
  beast::flat_buffer buffer_{2 * kMaxHttpHeaderSize};
  http::request_parser<http::string_body> parser_;
  const Route* route_ = nullptr;
  HttpRequest request_;
  http::response<http::string_body> response_;
};

}  // namespace

HttpResponse MakeHttpError(int status, const std::string& message) {
  const nlohmann::json body = {{"error", message}};
  return {status, body.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace)};
}

class HttpServer::Impl {
 public:
  Impl(const std::string& bearer_token, size_t handler_thread_count)
      : state_{.authorization = "Bearer " + bearer_token, .handler_threads{handler_thread_count}} {}
  ~Impl() { state_.io_context.stop(); }

  void AddRoute(Route route) { state_.routes.push_back(std::move(route)); }

  Result<Address> Start(const Address& address) {
    try {
      const tcp::endpoint endpoint(asio::ip::make_address(FormatHost(address)), address.port);
      acceptor_ = tcp::acceptor(state_.io_context, endpoint);
    } catch (const boost::system::system_error& error) {
      return MakeError(fmt::format("cannot bind TCP address {}: {}", FormatAddress(address),
                                   error.code().message()));
    }
    const Address bound_address{address.ip, acceptor_.local_endpoint().port()};
    AcceptConnection();
    io_thread_ = std::jthread([this] { state_.io_context.run(); });
    return bound_address;
  }

 private:
  void AcceptConnection() {
    acceptor_.async_accept([this](beast::error_code error, tcp::socket socket) {
      if (!error && state_.connection_count < kMaxHttpConnections) {
        std::make_shared<Connection>(state_, std::move(socket))->ReadHeader();
      }
      AcceptConnection();
    });
  }

  ServerState state_;
  tcp::acceptor acceptor_{state_.io_context};
  std::jthread io_thread_;
};

HttpServer::HttpServer(const std::string& bearer_token, size_t handler_thread_count)
    : impl_(std::make_unique<Impl>(bearer_token, handler_thread_count)) {}

HttpServer::~HttpServer() = default;

void HttpServer::AddRoute(HttpMethod method, const std::string& pattern, Handler handler,
                          HttpAccess access, size_t max_body_size) {
  impl_->AddRoute({kHttpMethodNames[ToInteger(method)], std::regex(pattern), std::move(handler),
                   access, max_body_size});
}

void HttpServer::AddUpgradeRoute(const std::string& pattern, UpgradeHandler handler) {
  impl_->AddRoute({.method = "GET",
                   .pattern = std::regex(pattern),
                   .access = HttpAccess::kAuthenticated,
                   .upgrade_handler = std::move(handler)});
}

void HttpServer::AddMonitoringRoutes(std::function<bool()> is_healthy,
                                     std::function<bool()> is_ready,
                                     std::function<std::string()> format_metrics) {
  const auto add_check = [this](const std::string& path, std::function<bool()> check) {
    Handler handler = [check = std::move(check)](const HttpRequest& /*request*/) {
      return check() ? HttpResponse{200, "ok\n", "text/plain"}
                     : HttpResponse{503, "unavailable\n", "text/plain"};
    };
    AddRoute(HttpMethod::kGet, path, std::move(handler), HttpAccess::kPublic);
  };
  add_check("/healthz", std::move(is_healthy));
  add_check("/readyz", std::move(is_ready));
  AddRoute(HttpMethod::kGet, "/metrics",
           [format_metrics = std::move(format_metrics)](const HttpRequest& /*request*/) {
             return HttpResponse{200, format_metrics(), "text/plain; version=0.0.4"};
           });
}

Result<Address> HttpServer::Start(const Address& address) { return impl_->Start(address); }

}  // namespace localemix
