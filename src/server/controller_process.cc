#include "server/controller_process.h"

#include "server/controller_server.h"
#include "server/process/log.h"
#include "server/process/signals.h"
#include "server/process/socket_log.h"
#include "server/process/version_log.h"

namespace localemix {
namespace {

constexpr Duration kStatusInterval = 200ms;

void LogStatusChanges(const ControllerStatus& previous, const ControllerStatus& status) {
  if (status.leader != previous.leader) {
    LogInfo("leader_changed",
            {{"leader", ToInteger(status.leader)}, {"epoch", ToInteger(status.version.epoch)}});
  }
  if (status.store_error.empty()) {
    if (!previous.store_error.empty()) LogInfo("map_store_available");
  } else if (status.store_error != previous.store_error) {
    LogWarning("map_store_unavailable", {{"error", status.store_error}});
  }
}

void ReloadKeys(const std::filesystem::path& directory, ControllerServer& server) {
  const Result<Secrets> secrets = ReloadSecrets(directory);
  if (!secrets) return LogError("key_reload_failed", {{"error", secrets.error()}});
  server.SetKeys(*secrets);
  LogInfo("keys_reloaded");
}

}  // namespace

Result<> RunController(const ControllerSettings& settings) {
  BlockControlSignals();
  const Result<Secrets> secrets = LoadSecrets(settings.server.secrets_directory);
  if (!secrets) return MakeError("secrets_directory: " + secrets.error());
  if (secrets->admin_token.empty()) {
    return MakeError("secrets_directory: a controller needs " +
                     (settings.server.secrets_directory / kAdminTokenFile).string());
  }
  Result<UdpSocket> socket = UdpSocket::Bind(settings.server.listen);
  if (!socket) return MakeError("listen: " + socket.error());
  LogCappedBuffers(*socket);

  ControllerServer server(settings, *secrets, std::move(*socket));
  const Result<Address> http_address = server.StartHttp(settings.server);
  if (!http_address) return MakeError("http_listen: " + http_address.error());
  LogInfo("controller_started", {{"node_id", ToInteger(settings.server.node_id)},
                                 {"listen", FormatAddress(settings.server.listen)},
                                 {"http_listen", FormatAddress(*http_address)}});

  ControllerStatus status;
  for (ControlSignal signal{}; signal != ControlSignal::kTerminate;) {
    signal = WaitForControlSignal(kStatusInterval);
    if (signal == ControlSignal::kReload) ReloadKeys(settings.server.secrets_directory, server);
    const ControllerStatus previous = std::exchange(status, server.GetStatus());
    LogStatusChanges(previous, status);
    LogVersionMismatch("server", previous.peers.dropped_packets, status.peers.dropped_packets);
  }
  LogInfo("controller_stopped");
  return {};
}

}  // namespace localemix
