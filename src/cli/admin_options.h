#pragma once

#include "cli/command.h"
#include "server/admin/admin_client.h"

namespace localemix {

// The flags that all commands of the admin API share.
struct AdminOptions {
  std::filesystem::path state_directory;
  std::vector<std::string> controllers;
  std::filesystem::path token_file;
  std::filesystem::path ca_file;
  bool is_json = false;
};

// The result lives as long as `command`'s action keeps it.
std::shared_ptr<AdminOptions> AddAdminOptions(CLI::App& command);

// Both take from the state directory what the flags leave open.
Result<std::vector<Address>> ResolveControllers(const AdminOptions& options);
Result<std::string> ResolveAdminToken(const AdminOptions& options);

Result<AdminClient> CreateAdminClient(const AdminOptions& options);

struct AdminHttpRequest {
  HttpMethod method{};
  std::string path;
  std::string body;
};

// Returns the body of a successful response.
Result<std::string> SendAdminRequest(const AdminOptions& options, const AdminHttpRequest& request);

}  // namespace localemix
