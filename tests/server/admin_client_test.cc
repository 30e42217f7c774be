#include "server/admin/admin_client.h"

#include <gmock/gmock.h>

#include "net/socket_address.h"

namespace localemix {
namespace {

TEST(AdminClientTest, SendsOneIdempotencyKeyForAllAttemptsOfARequest) {
  std::map<std::string, int> attempt_counts;
  HttpServer server("secret", /*handler_thread_count=*/1);
  server.AddRoute(HttpMethod::kPut, "/ban", [&](const HttpRequest& request) {
    const int count = ++attempt_counts[request.idempotency_key];
    return count == 1 ? MakeHttpError(504, "timeout") : HttpResponse{.body = std::to_string(count)};
  });
  AdminClient client({server.Start(MakeIpv4Address(kLoopbackIp, 0)).value()}, "secret");
  EXPECT_EQ(client.SendRequest(HttpMethod::kPut, "/ban").value(), "2");
  EXPECT_EQ(client.SendRequest(HttpMethod::kPut, "/ban").value(), "2");
}

TEST(AdminClientTest, ARefusalDoesNotHideAnEarlierUnknownOutcome) {
  int attempt_count = 0;
  HttpServer server("secret", /*handler_thread_count=*/1);
  server.AddRoute(HttpMethod::kPut, "/ban", [&](const HttpRequest& /*request*/) {
    return ++attempt_count == 1 ? MakeHttpError(504, "may or may not take effect")
                                : MakeHttpError(404, "does not exist");
  });
  AdminClient client({server.Start(MakeIpv4Address(kLoopbackIp, 0)).value()}, "secret");
  const std::string error = client.SendRequest(HttpMethod::kPut, "/ban").error();
  EXPECT_THAT(error, testing::HasSubstr("does not exist"));
  EXPECT_THAT(error, testing::HasSubstr("may or may not take effect"));
}

}  // namespace
}  // namespace localemix
