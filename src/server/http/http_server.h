#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/address.h"
#include "server/process/readiness.h"

namespace localemix {

inline constexpr size_t kMaxHttpBodySize = 16 << 10;  // Larger requests get status 413.
inline constexpr size_t kMaxHttpHeaderSize = 8192;    // Larger requests get status 431.
inline constexpr size_t kMaxHttpTargetSize = 1024;    // Longer URLs get status 414.
inline constexpr size_t kMaxHttpRequests = 240;       // With a token. Further ones get status 503.
// A further one replaces an idle one. Below the default limit of 1,024 file descriptors.
inline constexpr size_t kMaxHttpConnections = kMaxHttpRequests + 512;

enum class HttpMethod { kGet, kPost, kPut, kDelete };
inline constexpr const char* kHttpMethodNames[] = {"GET", "POST", "PUT", "DELETE"};

// Which bearer tokens a route accepts. The server's own token is accepted everywhere.
enum class HttpAccess { kAuthenticated, kModeration, kMonitoring, kSupport, kPublic };
// Of the kinds of access that need a token. Indexed by the enumerator's value.
inline constexpr std::string_view kHttpRoleNames[] = {"admin", "moderation", "monitoring",
                                                      "support"};

// Returns the token that grants only `access`. It does not reveal `admin_token`.
std::string DeriveBearerToken(const std::string& admin_token, HttpAccess access);

// A result of DeriveBearerToken for HttpAccess::kMonitoring.
struct MonitoringToken {
  std::string text;
};

struct HttpRequest {
  std::vector<std::string> path_parameters;  // The capture groups of the route's pattern.
  std::multimap<std::string, std::string> query;
  std::string body;
  std::string idempotency_key;            // The header Idempotency-Key, or empty.
  HttpAccess role = HttpAccess::kPublic;  // Of its bearer token.
};

struct HttpResponse {
  int status = 200;
  std::string body;
  std::string content_type = "application/json";
};

struct HttpUpgrade;  // See http_upgrade.h.

// True unless the IP address is 127.0.0.1. Servers and clients both apply this rule, so a bearer
// token never crosses a network unencrypted.
bool RequiresTls(const Address& address);
// Such as "https://192.0.2.1:7403".
std::string FormatHttpOrigin(const Address& address);

// The body is {"error": message}.
HttpResponse MakeHttpError(int status, const std::string& message);
// Returns that message, which etcd's errors have too, or else the quoted body.
std::string DescribeHttpError(const HttpResponse& response);

// An HTTP server on its own threads. A request without "Authorization: Bearer <token>" gets status
// 401, before its body is read, unless its route is public. The token of another role gets 403.
class HttpServer {
 public:
  // Called concurrently, on the server's threads. Only that of an authenticated route may block.
  using Handler = std::function<HttpResponse(const HttpRequest&)>;
  // Takes over a connection. Called on the server's I/O thread, so it must not block.
  using UpgradeHandler = std::function<void(const HttpRequest&, HttpUpgrade&)>;

  // At most `handler_thread_count` authenticated requests are handled at once.
  explicit HttpServer(const std::string& bearer_token, size_t handler_thread_count = 2);
  // Accepts `token`, and the token that it was derived from, which it does not know.
  explicit HttpServer(const MonitoringToken& token);
  // Waits for the running handlers.
  ~HttpServer();

  // Call before Start. `pattern` is a regular expression for the whole path.
  void AddRoute(HttpMethod method, const std::string& pattern, Handler handler,
                HttpAccess access = HttpAccess::kAuthenticated,
                size_t max_body_size = kMaxHttpBodySize);
  // Adds a WebSocket route, to a server without TLS. A browser cannot set its headers, so the token
  // is the query parameter `access_token`. A request whose Origin is not this server gets status
  // 403.
  void AddUpgradeRoute(const std::string& pattern, UpgradeHandler handler);
  // Adds the public /healthz and /readyz, which answer 200 or 503, and the authenticated /metrics.
  void AddMonitoringRoutes(std::function<bool()> is_healthy,
                           std::function<ServerReadiness()> get_readiness,
                           std::function<std::string()> format_metrics);

  // Returns the bound address. Port 0 picks a free port. If RequiresTls(address), the certificate
  // and its key are read from `secrets_directory`.
  Result<Address> Start(const Address& address,
                        const std::filesystem::path& secrets_directory = {});
  // Starts with an etcd member's certificate, and accepts only clients with one of the same issuer.
  Result<Address> StartWithMutualTls(const Address& address,
                                     const std::filesystem::path& secrets_directory);

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace localemix
