#pragma once

// The part of HttpServer that serves one connection.

// Boost 1.74's Asio uses std::exchange without including its header.
#include <utility>

// The remaining headers.
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/context.hpp>
#include <boost/asio/thread_pool.hpp>
#include <optional>
#include <regex>

#include "server/http/http_server.h"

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
  std::optional<boost::asio::ssl::context> tls_context;  // Absent for plain HTTP.
  std::atomic<size_t> connection_count = 0;
  boost::asio::io_context io_context{1};
  boost::asio::thread_pool handler_threads;
};

// Returns at once. The connection proceeds on the thread that runs `server.io_context`.
void ServeHttpConnection(HttpServerState& server, boost::asio::ip::tcp::socket socket);

}  // namespace localemix
