#include <fmt/format.h>
#include <gmock/gmock.h>

#include <future>
#include <latch>

#include "net/socket_address.h"
#include "server/http/http_client.h"
#include "tests/server/raw_connection.h"

namespace localemix {
namespace {

using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;

class HttpServerTest : public testing::Test {
 protected:
  void SetUp() override {
    server.AddMonitoringRoutes([] { return true; }, [] { return ServerReadiness::kDraining; },
                               [this] { return format_metrics(); });
    server.AddRoute(HttpMethod::kPost, "/echo/(.*)", [](const HttpRequest& request) {
      std::string values;
      for (const auto& [name, value] : request.query) values += name == "key" ? value : "";
      return HttpResponse{.body = fmt::format("{}|{}|{}", request.path_parameters.at(0), values,
                                              request.body.size())};
    });
    address = server.Start(MakeIpv4Address(kLoopbackIp, 0)).value();
  }

  int GetStatus(const std::string& path, const std::string& token) const {
    return SendHttpRequest({.server = address, .path = path, .bearer_token = token}).value().status;
  }

  // `remainder` follows the request line and the Authorization header. Returns the raw response.
  std::string PostText(const std::string& target, const std::string& remainder) const {
    return ExchangeText(
        address,
        fmt::format("POST {} HTTP/1.1\r\nAuthorization: Bearer secret\r\n{}", target, remainder));
  }

  std::function<std::string()> format_metrics = [] { return ""; };
  HttpServer server{"secret", /*handler_thread_count=*/1};
  Address address;
};

TEST_F(HttpServerTest, OnlyHealthChecksNeedNoToken) {
  EXPECT_EQ(GetStatus("/healthz", ""), 200);
  EXPECT_EQ(GetStatus("/readyz", ""), 503);
  for (const char* token : {"", "secre", "secreT", "secret2"}) {
    EXPECT_EQ(GetStatus("/metrics", token), 401) << token;
    EXPECT_EQ(GetStatus("/unknown", token), 401) << token;
  }
  EXPECT_EQ(GetStatus("/metrics", "secret"), 200);
  EXPECT_EQ(GetStatus("/unknown", "secret"), 404);
}

TEST_F(HttpServerTest, DecodesParameters) {
  EXPECT_THAT(PostText("/echo/S%C3%A3o%20Paulo?key=a%26b", "Content-Length: 2\r\n\r\n{}"),
              EndsWith("São Paulo|a&b|2"));
  EXPECT_THAT(PostText("/echo/repeated?key=a&key=b", "\r\n"), EndsWith("repeated|ab|0"));
}

TEST_F(HttpServerTest, LimitsTheBodyWithEitherFraming) {
  for (const size_t size : {kMaxHttpBodySize, kMaxHttpBodySize + 1}) {
    const auto expected = StartsWith(size > kMaxHttpBodySize ? "HTTP/1.1 413" : "HTTP/1.1 200");
    const std::string body(size, 'x');
    EXPECT_THAT(PostText("/echo/", fmt::format("Content-Length: {}\r\n\r\n{}", size, body)),
                expected);
    const std::string chunks = fmt::format("{:x}\r\n{}\r\n0\r\n\r\n", size, body);
    EXPECT_THAT(PostText("/echo/", "Transfer-Encoding: chunked\r\n\r\n" + chunks), expected);
  }
}

TEST_F(HttpServerTest, KeepsTheConnectionOnlyWhileItsRequestsAreAuthenticated) {
  const std::string request = "POST /echo/next HTTP/1.1\r\nAuthorization: Bearer secret\r\n\r\n";
  EXPECT_THAT(PostText("/echo/first?key=a", "\r\n" + request),
              testing::AllOf(HasSubstr("first|a|0"), EndsWith("next||0")));
  for (const std::string line : {"POST /echo/next", "GET /healthz"}) {
    EXPECT_THAT(PostText("/echo/", fmt::format("\r\n{} HTTP/1.1\r\n\r\n{}", line, request)),
                testing::AllOf(HasSubstr("Connection: close"), testing::Not(HasSubstr("next|"))));
  }
}

// Otherwise curl waits for 1 s before it sends a large body.
TEST_F(HttpServerTest, AnswersAnExpectHeaderBeforeTheBody) {
  EXPECT_THAT(
      PostText("/echo/", "Expect: 100-continue\r\nContent-Length: 2\r\n\r\n{}"),
      testing::AllOf(StartsWith("HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 200"), EndsWith("||2")));
}

TEST_F(HttpServerTest, RefusesOversizedAndMalformedHeaders) {
  EXPECT_THAT(PostText("/echo/", "Name: " + std::string(kMaxHttpHeaderSize * 2, 'x') + "\r\n\r\n"),
              StartsWith("HTTP/1.1 431"));
  EXPECT_THAT(PostText("/echo/" + std::string(kMaxHttpTargetSize, 'x'), "\r\n"),
              StartsWith("HTTP/1.1 414"));
  EXPECT_THAT(PostText("/echo/", "no colon\r\n\r\n"), StartsWith("HTTP/1.1 400"));
}

TEST_F(HttpServerTest, LimitsTheSumOfTheHeaderFields) {
  for (const size_t size : {kMaxHttpHeaderSize, kMaxHttpHeaderSize + 1, size_t{100'000}}) {
    // The padding decides where in a field each of the server's reads ends.
    for (size_t padding_size = 0; padding_size < 4; ++padding_size) {
      std::string header = "GET /healthz HTTP/1.1\r\nb:" + std::string(padding_size, 'b') + "\r\n";
      while (header.size() + 12 < size) header += "a:\r\n";
      header += "c:" + std::string(size - header.size() - 6, 'c') + "\r\n\r\n";
      EXPECT_THAT(ExchangeText(address, header),
                  StartsWith(size > kMaxHttpHeaderSize ? "HTTP/1.1 431" : "HTTP/1.1 200"))
          << size;
    }
  }
}

TEST_F(HttpServerTest, EscapedSlashDoesNotSeparateSegments) {
  EXPECT_THAT(PostText("/echo%2Fa", "\r\n"), StartsWith("HTTP/1.1 404"));
  EXPECT_THAT(PostText("/echo/a%2Fb", "\r\n"), EndsWith("a/b||0"));
}

TEST_F(HttpServerTest, RequestsWithoutTheirBodyDoNotBlockHealthChecks) {
  for (const HttpAccess access : {HttpAccess::kMonitoring, HttpAccess::kAuthenticated}) {
    const std::string header = fmt::format(
        "GET /metrics HTTP/1.1\r\nAuthorization: Bearer {}\r\n"
        "Expect: 100-continue\r\nContent-Length: 1\r\n\r\n",
        DeriveBearerToken("secret", access));
    std::vector<FileDescriptor> connections;
    while (connections.size() < kMaxHttpConnections) {
      const int connection = connections.emplace_back(OpenConnection(address)).GetValue();
      send(connection, header.data(), header.size(), MSG_NOSIGNAL);
      char byte = 0;
      ASSERT_EQ(recv(connection, &byte, 1, 0), 1);
    }
    EXPECT_EQ(GetStatus("/healthz", ""), 200);
    EXPECT_EQ(GetStatus("/metrics", "secret"), access == HttpAccess::kMonitoring ? 200 : 503);
  }
}

TEST_F(HttpServerTest, RequestsInProgressDoNotDisplaceABurstOfNewConnections) {
  const auto exchange_header = [](const FileDescriptor& connection) {
    const std::string header =
        "GET /metrics HTTP/1.1\r\nAuthorization: Bearer secret\r\n"
        "Expect: 100-continue\r\nContent-Length: 1\r\n\r\n";
    send(connection.GetValue(), header.data(), header.size(), MSG_NOSIGNAL);
    std::string status_line(12, ' ');
    recv(connection.GetValue(), status_line.data(), status_line.size(), MSG_WAITALL);
    return status_line;
  };
  std::vector<FileDescriptor> requests;
  while (requests.size() < kMaxHttpRequests) {
    ASSERT_EQ(exchange_header(requests.emplace_back(OpenConnection(address))), "HTTP/1.1 100");
  }
  std::vector<FileDescriptor> burst;
  while (burst.size() < 200) burst.push_back(OpenConnection(address));
  EXPECT_EQ(GetStatus("/healthz", ""), 200);  // The server has accepted the whole burst.
  for (const FileDescriptor& connection : burst) {
    ASSERT_EQ(exchange_header(connection), "HTTP/1.1 503");
  }
}

TEST_F(HttpServerTest, ReplacesTheOldestIdleConnectionAtTheLimit) {
  std::vector<FileDescriptor> connections;
  while (connections.size() < kMaxHttpConnections) connections.push_back(OpenConnection(address));
  EXPECT_EQ(GetStatus("/healthz", ""), 200);
  char byte = 0;
  EXPECT_EQ(recv(connections.front().GetValue(), &byte, 1, MSG_DONTWAIT), 0);
  EXPECT_EQ(recv(connections.back().GetValue(), &byte, 1, MSG_DONTWAIT), -1);
}

TEST_F(HttpServerTest, AnswersHeadWithoutABody) {
  EXPECT_THAT(ExchangeText(address, "HEAD /healthz HTTP/1.1\r\n\r\n"),
              testing::AllOf(StartsWith("HTTP/1.1 200"), EndsWith("Content-Length: 3\r\n\r\n")));
}

TEST_F(HttpServerTest, IgnoresTheLetterCaseOfTheAuthorizationScheme) {
  EXPECT_THAT(
      ExchangeText(address, "GET /metrics HTTP/1.1\r\nauthorization: bearer  secret\r\n\r\n"),
      StartsWith("HTTP/1.1 200"));
}

TEST_F(HttpServerTest, ClientReconnectsAfterTheServerCloses) {
  HttpClient client;
  for (const char* path : {"/metrics", "/metrics", "/healthz", "/metrics"}) {
    EXPECT_EQ(client.SendRequest({.server = address, .path = path, .bearer_token = "secret"})
                  .value()
                  .status,
              200);
  }
}

TEST_F(HttpServerTest, AnswersHealthChecksWhileEveryHandlerBlocks) {
  std::latch handler_started(1);
  std::latch health_checked(1);
  format_metrics = [&] {
    handler_started.count_down();
    health_checked.wait();
    return "";
  };
  auto blocked_request =
      std::async(std::launch::async, [&] { return GetStatus("/metrics", "secret"); });
  handler_started.wait();
  EXPECT_EQ(GetStatus("/healthz", ""), 200);
  health_checked.count_down();
  EXPECT_EQ(blocked_request.get(), 200);
}

}  // namespace
}  // namespace localemix
