#pragma once

// The transport that the HTTP server and client share.

// Boost 1.74's Asio uses std::exchange without including its header.
#include <utility>

// The remaining headers.
#include <boost/asio/ssl.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <filesystem>
#include <optional>

#include "base/result.h"

namespace localemix {

using TlsContext = boost::asio::ssl::context;

// PEM files. Each may be empty.
struct TlsFiles {
  std::filesystem::path certificate;
  std::filesystem::path private_key;
  std::filesystem::path authority;  // The peer must present a certificate that this issued.
};

Result<TlsContext> LoadTlsContext(const TlsFiles& files);

struct HttpStream {
  boost::beast::tcp_stream tcp;
  std::optional<boost::asio::ssl::stream<boost::beast::tcp_stream&>> tls;

  // Calls `function` with the stream that carries HTTP.
  template <typename Function>
  void VisitStream(const Function& function) {
    tls ? function(*tls) : function(tcp);
  }

  void DisableNagle() {
    boost::beast::error_code ignored_error;
    tcp.socket().set_option(boost::asio::ip::tcp::no_delay(true), ignored_error);
  }
};

}  // namespace localemix
