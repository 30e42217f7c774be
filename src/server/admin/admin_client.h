#pragma once

#include <vector>

#include "server/http/http_client.h"

namespace localemix {

// A blocking client of the admin API, which docs/http-api.md describes. Not thread-safe.
class AdminClient {
 public:
  // `controllers` holds at least one HTTP address. `ca_file` is that of HttpCall.
  AdminClient(std::vector<Address> controllers, std::string bearer_token,
              std::filesystem::path ca_file = {})
      : controllers_(std::move(controllers)),
        bearer_token_(std::move(bearer_token)),
        ca_file_(std::move(ca_file)) {}

  // Returns the body of a response with status 200. Tries the controllers in turn while they fail
  // to answer or are unavailable, and starts no attempt after `retry_time`. All attempts carry one
  // idempotency key, so a change is committed at most once.
  Result<std::string> SendRequest(HttpMethod method, const std::string& path,
                                  const std::string& body = {}, Duration retry_time = 8s);
  // Sends one GET request to each controller, without retries.
  std::vector<Result<std::string>> QueryEachController(const std::string& path) const;

 private:
  std::vector<Address> controllers_;
  std::string bearer_token_;
  std::filesystem::path ca_file_;
  size_t controller_index_ = 0;
};

// Percent-encodes `text` for a path segment or a query value.
std::string EncodeUrlComponent(std::string_view text);

}  // namespace localemix
