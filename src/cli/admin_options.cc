#include "cli/admin_options.h"

#include "net/socket_address.h"
#include "server/cluster_layout.h"
#include "server/secrets.h"

namespace localemix {

std::shared_ptr<AdminOptions> AddAdminOptions(CLI::App& command) {
  auto options = std::make_shared<AdminOptions>();
  command.add_flag("--json", options->is_json, "Print JSON instead of text");
  AddStateDirectoryOption(command, options->state_directory);
  command
      .add_option("--controllers", options->controllers,
                  "HTTP addresses of controllers; the state directory's by default")
      ->envname("LOCALEMIX_CONTROLLERS")
      ->type_name("HOST:PORT,")
      ->delimiter(',')
      ->allow_extra_args(false);
  command
      .add_option("--admin-token-file", options->token_file,
                  "Bearer token; the state directory's by default")
      ->envname("LOCALEMIX_ADMIN_TOKEN_FILE")
      ->type_name("FILE");
  return options;
}

Result<std::vector<Address>> ResolveControllers(const AdminOptions& options) {
  std::vector<Address> addresses;
  for (const std::string& text : options.controllers) {
    const Result<Address> address = ResolveAddress(text);
    if (!address) return MakeError("--controllers: " + address.error());
    addresses.push_back(*address);
  }
  if (!addresses.empty()) return addresses;

  const Result<ClusterLayout> layout = LoadCluster(options.state_directory);
  if (!layout) return MakeError(layout.error());
  for (const ProcessLayout& controller : layout->GetProcesses(ProcessRole::kController)) {
    addresses.push_back(controller.http_listen);
  }
  return addresses;
}

Result<std::string> ResolveAdminToken(const AdminOptions& options) {
  if (!options.token_file.empty()) return LoadAdminToken(options.token_file);
  return LoadCluster(options.state_directory).and_then([](const ClusterLayout& layout) {
    return LoadAdminToken(layout.GetSecretsDirectory() / kAdminTokenFile);
  });
}

Result<std::string> SendAdminRequest(const AdminOptions& options, const AdminHttpRequest& request) {
  const Result<std::vector<Address>> controllers = ResolveControllers(options);
  if (!controllers) return MakeError(controllers.error());
  return ResolveAdminToken(options).and_then([&](const std::string& token) {
    return AdminClient(*controllers, token).SendRequest(request.method, request.path, request.body);
  });
}

}  // namespace localemix
