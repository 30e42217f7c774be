#pragma once

// Boost 1.74's Asio uses std::exchange without including its header.
#include <utility>

// Separate from http_server.h, so that only WebSocket code compiles these headers.
#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/http/message.hpp>
#include <boost/beast/http/string_body.hpp>

namespace localemix {

// An authenticated connection whose request has not been answered yet.
struct HttpUpgrade {
  boost::asio::ip::tcp::socket socket;
  boost::beast::http::request<boost::beast::http::string_body> request;
};

}  // namespace localemix
