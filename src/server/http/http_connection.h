#pragma once

// The part of HttpServer that serves one connection.

#include <list>
#include <regex>
#include <set>

#include "server/http/http_server.h"
#include "server/http/http_stream.h"

// Follows http_stream.h, which includes what Asio omits.
#include <boost/asio/thread_pool.hpp>

namespace localemix {

struct HttpRoute {
  std::string method;
  std::regex pattern;
  HttpServer::Handler handler;
  HttpAccess access;
  size_t max_body_size;
  HttpServer::UpgradeHandler upgrade_handler;  // Replaces `handler` if set.
};

// What the connections of one server share.
struct HttpServerState {
  std::array<std::string, std::size(kHttpRoleNames)> bearer_tokens;  // By HttpAccess.
  std::vector<HttpRoute> routes;
  std::optional<TlsContext> tls_context;  // Absent for plain HTTP.
  std::atomic<size_t> connection_count = 0;
  // The connections without an authenticated request in progress, oldest first.
  std::list<boost::beast::tcp_stream*> idle_streams;
  std::set<boost::beast::tcp_stream*> busy_streams;  // The others.
  boost::asio::io_context io_context{1};
  boost::asio::thread_pool handler_threads;
};

// Returns false if there is none.
bool CloseOldestIdleConnection(HttpServerState& server);

// Returns at once. The connection proceeds on the thread that runs `server.io_context`. At
// kMaxHttpConnections it replaces the oldest idle one, so idle peers cannot block a health check.
void ServeHttpConnection(HttpServerState& server, boost::asio::ip::tcp::socket socket);

}  // namespace localemix
