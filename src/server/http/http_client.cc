#include "server/http/http_client.h"

#include <fmt/format.h>
#include <poll.h>

#include "base/ids.h"
#include "net/socket_address.h"
#include "server/config/secrets.h"
#include "server/http/http_stream.h"

namespace localemix {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using boost::beast::error_code;

// Returns nullopt for plain HTTP.
Result<std::optional<TlsContext>> LoadClientContext(const HttpCall& call) {
  const std::filesystem::path& secrets = call.secrets_directory;
  if (!secrets.empty()) {
    return LoadTlsContext({.certificate = secrets / kEtcdClientCertificateFile,
                           .private_key = secrets / kEtcdClientKeyFile,
                           .authority = secrets / kCaCertificateFile});
  }
  if (!RequiresTls(call.server)) return std::nullopt;
  Result<TlsContext> context = LoadTlsContext({.authority = call.ca_file});
  if (context && call.ca_file.empty()) context->set_default_verify_paths();
  return context;
}

http::request<http::string_body> MakeRequest(const HttpCall& call) {
  http::request<http::string_body> request;
  request.method_string(kHttpMethodNames[ToInteger(call.method)]);
  request.target(call.path);
  request.set(http::field::host, FormatAddress(call.server));
  if (!call.bearer_token.empty())
    request.set(http::field::authorization, "Bearer " + call.bearer_token);
  if (!call.idempotency_key.empty()) request.set("Idempotency-Key", call.idempotency_key);
  if (!call.body.empty()) request.set(http::field::content_type, "application/json");
  request.body() = call.body;
  request.prepare_payload();
  return request;
}

}  // namespace

class HttpClient::Connection {
 public:
  Result<> Connect(const HttpCall& call) {
    Result<std::optional<TlsContext>> context = LoadClientContext(call);
    if (!context) return MakeError(context.error());
    const std::string host = FormatHost(call.server);
    const asio::ip::tcp::endpoint endpoint(asio::ip::make_address(host), call.server.port);
    if (!RunOperation(call.connection_timeout, [&](auto& /*stream*/, auto handler) {
          stream_.tcp.async_connect(endpoint, handler);
        })) {
      return MakeError("cannot connect");
    }
    stream_.DisableNagle();
    if (!*context) return {};
    // The stream holds a reference count on the context.
    SSL* const session = stream_.tls.emplace(stream_.tcp, **context).native_handle();
    stream_.tls->set_verify_mode(call.verifies_server ? asio::ssl::verify_peer
                                                      : asio::ssl::verify_none);
    X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(session), host.c_str());
    if (RunOperation(call.connection_timeout, [&](auto& /*stream*/, auto handler) {
          stream_.tls->async_handshake(asio::ssl::stream_base::client, handler);
        })) {
      return {};
    }
    if (SSL_get_verify_result(session) == X509_V_OK)
      return MakeError("TLS handshake: " + error_.message());
    return MakeError(
        "its certificate is expired, for another IP address, or from another authority");
  }

  Result<HttpResponse> ExchangeMessages(const HttpCall& call) {
    const http::request<http::string_body> request = MakeRequest(call);
    http::request_serializer<http::string_body> serializer(request);
    http::response_parser<http::string_body> parser;
    parser.body_limit(UINT64_MAX);
    while (!parser.is_done()) {
      const auto transfer_part = [&](auto& stream, auto handler) {
        serializer.is_done() ? http::async_read_some(stream, buffer_, parser, handler)
                             : http::async_write_some(stream, serializer, handler);
      };
      if (!RunOperation(call.timeout, transfer_part)) return MakeError(error_.message());
      buffer_.reserve(buffer_.max_size());  // Beast otherwise reads 512 bytes at a time.
    }
    is_persistent_ = parser.keep_alive();
    return HttpResponse{static_cast<int>(parser.get().result_int()), std::move(parser.get().body()),
                        std::string(parser.get()[http::field::content_type])};
  }

  // Between responses, a readable socket means that the server has closed it.
  bool IsReusable() {
    pollfd descriptor{.fd = stream_.tcp.socket().native_handle(), .events = POLLIN};
    return is_persistent_ && poll(&descriptor, 1, 0) == 0;
  }

 private:
  struct CompletionHandler {
    error_code* result = nullptr;
    void operator()(error_code error, size_t /*size*/ = 0) const { *result = error; }
  };

  // Calls `start(stream, handler)` and waits for the handler. Returns false if it sets `error_`.
  template <typename Function>
  bool RunOperation(Duration timeout, const Function& start) {
    stream_.tcp.expires_after(timeout);
    stream_.VisitStream([&](auto& stream) { start(stream, CompletionHandler{&error_}); });
    io_context_.restart();
    io_context_.run();
    return !error_;
  }

  asio::io_context io_context_{1};
  HttpStream stream_{.tcp = boost::beast::tcp_stream(io_context_)};
  boost::beast::flat_buffer buffer_{8 * kMaxHttpHeaderSize};
  error_code error_;
  bool is_persistent_ = false;
};

HttpClient::HttpClient() = default;
HttpClient::~HttpClient() = default;

void HttpClient::CloseConnection() { connection_.reset(); }

HttpResult HttpClient::SendRequest(const HttpCall& call) {
  Result<> connected;
  if (!connection_ || !connection_->IsReusable()) {
    connection_ = std::make_unique<Connection>();
    connected = connection_->Connect(call);
  }
  Result<HttpResponse> response =
      connected.and_then([&] { return connection_->ExchangeMessages(call); });
  if (response) return std::move(*response);
  CloseConnection();
  return tl::make_unexpected(HttpFailure{
      .message =
          fmt::format("no response from {}: {}", FormatAddress(call.server), response.error()),
      .may_have_arrived = connected.has_value()});
}

Result<HttpResponse> SendHttpRequest(const HttpCall& call) {
  return HttpClient().SendRequest(call).map_error(
      [](const HttpFailure& failure) { return failure.message; });
}

}  // namespace localemix
