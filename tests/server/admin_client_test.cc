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

}  // namespace
}  // namespace localemix
