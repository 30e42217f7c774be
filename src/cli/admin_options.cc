#include "cli/admin_options.h"

#include "net/socket_address.h"
#include "server/cluster/cluster_layout.h"
#include "server/config/secrets.h"

namespace localemix {
namespace {

// Returns `file` unless it is empty, and otherwise the state directory's secret `name`.
Result<std::filesystem::path> ResolveSecretFile(const AdminOptions& options,
                                                const std::filesystem::path& file,
                                                const char* name) {
  if (!file.empty()) return file;
  return LoadCluster(options.state_directory).map([&](const ClusterLayout& layout) {
    return layout.GetSecretsDirectory() / name;
  });
}

}  // namespace

std::shared_ptr<AdminOptions> AddAdminOptions(CLI::App& command) {
  auto options = std::make_shared<AdminOptions>();
  AddJsonFlag(command, options->is_json);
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
  command
      .add_option("--ca-file", options->ca_file,
                  "Issuer of the controllers' certificate; the state directory's by default")
      ->envname("LOCALEMIX_CA_FILE")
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
  return ResolveSecretFile(options, options.token_file, kAdminTokenFile)
      .and_then(LoadAdminToken)
      .map_error([](const std::string& error) { return "--admin-token-file: " + error; });
}

Result<AdminClient> CreateAdminClient(const AdminOptions& options) {
  const Result<std::vector<Address>> controllers = ResolveControllers(options);
  if (!controllers) return MakeError(controllers.error());
  const Result<std::string> token = ResolveAdminToken(options);
  if (!token) return MakeError(token.error());
  const Result<std::filesystem::path> ca_file =
      std::any_of(controllers->begin(), controllers->end(), RequiresTls)
          ? ResolveSecretFile(options, options.ca_file, kCaCertificateFile)
          : std::filesystem::path();
  if (!ca_file) return MakeError("--ca-file: " + ca_file.error());
  return AdminClient(*controllers, *token, *ca_file);
}

Result<std::string> SendAdminRequest(const AdminOptions& options, const AdminHttpRequest& request) {
  return CreateAdminClient(options).and_then([&](AdminClient client) {
    return client.SendRequest(request.method, request.path, request.body);
  });
}

}  // namespace localemix
