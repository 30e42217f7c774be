#include "server/http/http_server.h"

#include <fmt/format.h>
#include <poll.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "base/ids.h"
#include "base/text.h"
#include "base/time.h"
#include "net/socket_address.h"
#include "server/config/secrets.h"
#include "server/http/http_connection.h"

namespace localemix {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

constexpr Duration kAcceptRetryDelay = 50ms;

}  // namespace

std::string DeriveBearerToken(const std::string& admin_token, HttpAccess access) {
  if (access == HttpAccess::kAuthenticated) return admin_token;
  const std::string input = fmt::format("{} {}", kHttpRoleNames[ToInteger(access)], admin_token);
  return fmt::format("{:02x}", fmt::join(DeriveKey(Key{}, ToByteView(input)), ""));
}

bool RequiresTls(const Address& address) {
  return address.ip != MakeIpv4Address(kLoopbackIp, 0).ip;
}

std::string FormatHttpOrigin(const Address& address) {
  return (RequiresTls(address) ? "https://" : "http://") + FormatAddress(address);
}

HttpResponse MakeHttpError(int status, const std::string& message) {
  const nlohmann::json body = {{"error", message}};
  return {status, body.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace)};
}

std::string DescribeHttpError(const HttpResponse& response) {
  const nlohmann::json body = nlohmann::json::parse(response.body, nullptr, false);
  if (body.contains("error") && body["error"].is_string()) return body["error"];
  return fmt::format("status {}: {}", response.status, QuoteText(response.body));
}

class HttpServer::Impl {
 public:
  Impl(const std::string& bearer_token, size_t handler_thread_count)
      : state_{.handler_threads{handler_thread_count}} {
    for (size_t index = 0; index < state_.bearer_tokens.size(); ++index) {
      state_.bearer_tokens[index] = DeriveBearerToken(bearer_token, static_cast<HttpAccess>(index));
    }
  }
  ~Impl() { state_.io_context.stop(); }

  void SetMonitoringToken(const std::string& token) {
    state_.bearer_tokens[ToInteger(HttpAccess::kMonitoring)] = token;
  }
  void AddRoute(HttpRoute route) { state_.routes.push_back(std::move(route)); }

  Result<Address> Start(const Address& address, const std::optional<TlsFiles>& tls_files) {
    if (tls_files) {
      Result<TlsContext> context = LoadTlsContext(*tls_files);
      if (!context) return MakeError(FormatAddress(address) + " needs TLS: " + context.error());
      state_.tls_context = std::move(*context);
    }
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
    acceptor_.async_accept([this](boost::system::error_code error, tcp::socket socket) {
      if (!error) {
        ServeHttpConnection(state_, std::move(socket));
        return AcceptConnection();
      }
      // Without a free file descriptor, each attempt fails at once, even if no peer is waiting.
      pollfd listener{.fd = acceptor_.native_handle(), .events = POLLIN};
      const bool has_closed = error == asio::error::no_descriptors && poll(&listener, 1, 0) == 1 &&
                              CloseOldestIdleConnection(state_);
      retry_timer_.expires_after(has_closed ? Duration{} : kAcceptRetryDelay);
      retry_timer_.async_wait([this](boost::system::error_code /*error*/) { AcceptConnection(); });
    });
  }

  HttpServerState state_;
  tcp::acceptor acceptor_{state_.io_context};
  asio::steady_timer retry_timer_{state_.io_context};
  std::jthread io_thread_;
};

HttpServer::HttpServer(const std::string& bearer_token, size_t handler_thread_count)
    : impl_(std::make_unique<Impl>(bearer_token, handler_thread_count)) {}

HttpServer::HttpServer(const MonitoringToken& token) : HttpServer(GenerateBearerToken()) {
  impl_->SetMonitoringToken(token.text);
}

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
                                     std::function<ServerReadiness()> get_readiness,
                                     std::function<std::string()> format_metrics) {
  const auto add_check = [this](const std::string& path, std::function<ServerReadiness()> check) {
    Handler handler = [check = std::move(check)](const HttpRequest& /*request*/) {
      const ServerReadiness readiness = check();
      if (readiness == ServerReadiness::kReady) return HttpResponse{200, "ok\n", "text/plain"};
      return HttpResponse{503, fmt::format("{}\n", kReadinessNames[ToInteger(readiness)]),
                          "text/plain"};
    };
    AddRoute(HttpMethod::kGet, path, std::move(handler), HttpAccess::kPublic);
  };
  add_check("/healthz", [is_healthy = std::move(is_healthy)] {
    return is_healthy() ? ServerReadiness::kReady : ServerReadiness::kStalled;
  });
  add_check("/readyz", std::move(get_readiness));
  AddRoute(
      HttpMethod::kGet, "/metrics",
      [format_metrics = std::move(format_metrics)](const HttpRequest& /*request*/) {
        return HttpResponse{200, format_metrics(), "text/plain; version=0.0.4"};
      },
      HttpAccess::kMonitoring);
}

Result<Address> HttpServer::Start(const Address& address,
                                  const std::filesystem::path& secrets_directory) {
  if (!RequiresTls(address)) return impl_->Start(address, std::nullopt);
  return impl_->Start(address, TlsFiles{.certificate = secrets_directory / kHttpsCertificateFile,
                                        .private_key = secrets_directory / kHttpsKeyFile});
}

Result<Address> HttpServer::StartWithMutualTls(const Address& address,
                                               const std::filesystem::path& secrets_directory) {
  return impl_->Start(address,
                      TlsFiles{.certificate = secrets_directory / kEtcdMemberCertificateFile,
                               .private_key = secrets_directory / kEtcdMemberKeyFile,
                               .authority = secrets_directory / kCaCertificateFile});
}

}  // namespace localemix
