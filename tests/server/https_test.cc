#include <gmock/gmock.h>

#include "net/socket_address.h"
#include "server/config/secrets.h"
#include "server/http/http_client.h"
#include "tests/server/raw_connection.h"
#include "tests/support/temporary_directory.h"

namespace localemix {
namespace {

using testing::HasSubstr;

class HttpsTest : public testing::Test {
 protected:
  // Returns a call of the server, which listens on `host`.
  HttpCall StartServer(const Address& certified_address) {
    EXPECT_TRUE(IssueHttpsCertificate(directory.GetPath(), {&certified_address, 1}));
    server.AddRoute(HttpMethod::kPost, "/echo",
                    [](const HttpRequest& request) { return HttpResponse{.body = request.body}; });
    return {.server = server.Start(host, directory.GetPath()).value(),
            .method = HttpMethod::kPost,
            .path = "/echo",
            .bearer_token = "secret",
            .ca_file = directory.GetPath() / kCaCertificateFile};
  }

  const Address host = MakeIpv4Address(kLoopbackIp + 1, 0);
  const TemporaryDirectory directory;
  HttpServer server{"secret"};
};

TEST_F(HttpsTest, AppliesTheTokenAndTheBodyLimit) {
  HttpCall call = StartServer(host);
  call.body.assign(kMaxHttpBodySize, 'x');
  EXPECT_TRUE(SendHttpRequest(call).value().body == call.body);
  call.body += call.body;
  EXPECT_EQ(SendHttpRequest(call).value().status, 413);
  call.bearer_token = "wrong";
  EXPECT_EQ(SendHttpRequest(call).value().status, 401);
}

TEST_F(HttpsTest, ServerDoesNotAnswerPlainHttp) {
  EXPECT_THAT(ExchangeText(StartServer(host).server, "GET / HTTP/1.1\r\n\r\n"),
              testing::Not(HasSubstr("HTTP")));
}

TEST_F(HttpsTest, ServerDoesNotStartWithoutACertificate) {
  EXPECT_THAT(server.Start(host, directory.GetPath()).error(), HasSubstr(kHttpsCertificateFile));
}

TEST_F(HttpsTest, ClientRefusesACertificateForAnotherAddress) {
  const HttpCall call = StartServer(MakeIpv4Address(kLoopbackIp + 2, 0));
  EXPECT_THAT(SendHttpRequest(call).error(), HasSubstr("its certificate"));
}

TEST_F(HttpsTest, ClientRefusesACertificateOfAnotherAuthority) {
  HttpCall call = StartServer(host);
  call.ca_file = directory.GetPath() / "other" / kCaCertificateFile;
  EXPECT_FALSE(SendHttpRequest(call));
  ASSERT_TRUE(IssueHttpsCertificate(call.ca_file.parent_path(), {&host, 1}));
  EXPECT_THAT(SendHttpRequest(call).error(), HasSubstr("its certificate"));
}

}  // namespace
}  // namespace localemix
