#include "server/admin/admin_client.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include "controller/request_forwarder.h"
#include "net/clock.h"
#include "server/config/secrets.h"
#include "server/process/concurrent_tasks.h"

namespace localemix {
namespace {

constexpr Duration kResponseAllowance = 1s;  // Beyond the timeout of a controller itself.
constexpr Duration kRetryInterval = 200ms;

}  // namespace

Result<std::string> AdminClient::SendRequest(HttpMethod method, const std::string& path,
                                             const std::string& body, Duration retry_time) {
  HttpCall call{.method = method,
                .path = path,
                .body = body,
                .bearer_token = bearer_token_,
                .idempotency_key = GenerateBearerToken(),
                .timeout = RequestForwarder::GetTimeout(body.size()) + kResponseAllowance,
                .ca_file = ca_file_};
  // A large body extends the retries by the additional time of two attempts.
  const TimePoint deadline =
      ReadClock() + retry_time + 2 * (GetCommandTimeout(body.size()) - GetCommandTimeout(0));
  // Status 504, an unknown outcome, takes precedence over a later refusal.
  std::optional<HttpResponse> failure;
  for (size_t attempt_count = 1;; ++attempt_count) {
    call.server = controllers_[controller_index_];
    HttpResult response = HttpClient().SendRequest(call);
    if (!response && response.error().may_have_arrived && method != HttpMethod::kGet) {
      response =
          MakeHttpError(504, response.error().message + ": the change may or may not take effect");
    }
    if (response && response->status == 200) return std::move(response->body);
    if (response && response->status < 500) {
      std::string error = DescribeHttpError(*response);
      if (failure && failure->status == 504) {
        error += "; an earlier attempt is unresolved: " + DescribeHttpError(*failure);
      }
      return MakeError(error);
    }
    if (response && (!failure || response->status >= failure->status)) failure = *response;

    controller_index_ = (controller_index_ + 1) % controllers_.size();
    const bool has_tried_all = attempt_count % controllers_.size() == 0;
    if (ReadClock() >= deadline || (has_tried_all && !failure)) {
      return MakeError(failure ? DescribeHttpError(*failure)
                               : "no controller answered: " + response.error().message);
    }
    if (has_tried_all) SleepUntil(ReadClock() + kRetryInterval);
  }
}

std::vector<Result<std::string>> AdminClient::QueryEachController(const std::string& path) const {
  std::vector<Result<std::string>> results(controllers_.size());
  RunConcurrentTasks(results.size(), results.size(), [&](size_t index, size_t /*thread*/) {
    results[index] = AdminClient({controllers_[index]}, bearer_token_, ca_file_)
                         .SendRequest(HttpMethod::kGet, path, {}, /*retry_time=*/0s);
  });
  return results;
}

std::string EncodeUrlComponent(std::string_view text) {
  std::string result;
  for (const char character : text) {
    if (absl::ascii_isalnum(character) || character == '-' || character == '_') {
      result += character;
    } else {
      result += fmt::format("%{:02X}", static_cast<uint8_t>(character));
    }
  }
  return result;
}

}  // namespace localemix
