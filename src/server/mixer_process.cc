#include "server/mixer_process.h"

#include <thread>

#include "base/text.h"
#include "net/clock.h"
#include "net/socket_group.h"
#include "server/config/epoch_file.h"
#include "server/config/loaded_keys.h"
#include "server/config/record_log.h"
#include "server/config/secrets.h"
#include "server/cpu_quota.h"
#include "server/gateway/tls_gateway.h"
#include "server/http/http_server.h"
#include "server/mixer_driver.h"
#include "server/process/log.h"
#include "server/process/signals.h"
#include "server/process/socket_log.h"
#include "server/process/version_log.h"

namespace localemix {
namespace {

constexpr Duration kDrainTimeout = 30s;
constexpr Duration kStartTimeout = 30s;
constexpr Duration kExitTimeout = 10s;
constexpr Duration kSupervisionInterval = 100ms;

uint64_t CountDrops(std::span<const UdpSocket> sockets) {
  uint64_t count = 0;
  for (const UdpSocket& socket : sockets) count += socket.GetDropCount();
  return count;
}

void LogStateChange(const MixerStatus& previous, const MixerStatus& status) {
  const auto get_state = [](const MixerStatus& value) {
    return std::tuple(value.is_serving, value.is_draining, value.is_isolated,
                      std::max(value.overload_level, OverloadLevel::kBusy));
  };
  if (get_state(status) == get_state(previous)) return;
  const auto log = status.is_isolated || status.IsOverloaded() ? LogWarning : LogInfo;
  log("mixer_state_changed",
      {{"is_serving", status.is_serving},
       {"is_draining", status.is_draining},
       {"is_isolated", status.is_isolated},
       {"is_overloaded", status.IsOverloaded()},
       {"overload_level", kOverloadLevelNames[ToInteger(status.overload_level)]},
       {"epoch", ToInteger(status.epoch)},
       {"listener_count", status.listener_count}});
}

void ReloadKeys(MixerDriver& driver, LoadedKeys& loaded_keys,
                const std::filesystem::path& secrets_directory) {
  const Result<Secrets> secrets = ReloadSecrets(secrets_directory);
  if (!secrets) return LogError("key_reload_failed", {{"error", secrets.error()}});
  driver.SetKeys(*secrets);
  loaded_keys.SetKeys(*secrets);
  LogInfo("keys_reloaded");
}

// Runs on a thread of its own, so that a hung disk delays neither a drain nor a key reload.
void FlushEpochs(const std::stop_token& stop_token, EpochFile* epoch_file) {
  while (!stop_token.stop_requested()) {
    SleepUntil(ReadClock() + kSupervisionInterval);
    if (const Result<> result = epoch_file->Flush(); !result) {
      LogError("epoch_not_stored", {{"error", result.error()}});
    }
  }
}

// As FlushEpochs. The last flush follows the stop request.
void FlushRecords(const std::stop_token& stop_token, std::array<RecordLog*, 2> files) {
  for (bool is_stopping = false; !is_stopping;) {
    SleepUntil(ReadClock() + kSupervisionInterval);
    is_stopping = stop_token.stop_requested();
    for (RecordLog* file : files) {
      if (const Result<> result = file->Flush(ReadWallClock()); !result)
        LogError("records_not_stored", {{"error", result.error()}});
    }
  }
}

// Ends the process unless the returned thread is stopped within `timeout`. A hung disk blocks the
// start and the exit, and signals are not handled then.
std::jthread StartWatchdog(const char* event, Duration timeout) {
  return std::jthread([=](const std::stop_token& stop_token) {
    if (WaitUntil([&] { return stop_token.stop_requested(); }, timeout)) return;
    LogError(event, {{"timeout_ms", ToMilliseconds(timeout)}});
    std::_Exit(EXIT_FAILURE);
  });
}

// Does everything else that may block, signals and logs, until the drain ends.
void SuperviseMixer(MixerDriver& driver, LoadedKeys& loaded_keys, const ServerSettings& settings) {
  MixerStatus status;
  std::optional<TimePoint> drain_start;
  while (!drain_start || ReadClock() < *drain_start + kDrainTimeout) {
    const ControlSignal signal = WaitForControlSignal(kSupervisionInterval);
    if (signal == ControlSignal::kReload)
      ReloadKeys(driver, loaded_keys, settings.secrets_directory);
    if (signal == ControlSignal::kTerminate) {
      if (drain_start) break;
      drain_start = ReadClock();
      driver.StartDrain();
    }
    driver.UpdateCalibration();
    const MixerStatus previous = std::exchange(status, driver.GetSnapshot().status);
    LogStateChange(previous, status);
    LogVersionMismatch("client", previous.dropped_client_packets, status.dropped_client_packets);
    LogVersionMismatch("server", previous.peers.dropped_packets, status.peers.dropped_packets);
    if (drain_start && (status.is_drained || !status.is_serving)) break;
  }
  LogInfo("mixer_stopped", {{"attachment_count", status.attachment_count}});
}

}  // namespace

Result<> RunMixer(const MixerSettings& settings) {
  BlockControlSignals();
  std::jthread start_watchdog = StartWatchdog("start_timed_out", kStartTimeout);
  const Result<Secrets> secrets = LoadSecrets(settings.server.secrets_directory);
  if (!secrets) return MakeError("secrets_directory: " + secrets.error());
  const size_t thread_count =
      std::min(settings.threads == 0 ? CountUsableCores() : settings.threads, kMaxCoreCount);
  auto sockets = BindSocketGroup(settings.server.listen, thread_count,
                                 {MakeFirstByte(PacketType::kUplink), kCoreIndexOffset});
  if (!sockets) return MakeError("listen: " + sockets.error());
  LogCappedBuffers(sockets->front());
  for (uint32_t index = 0; index < sockets->size() && !settings.xdp_interface.empty(); ++index) {
    if (const Result<> result = (*sockets)[index].EnableXdp(settings.xdp_interface, index); !result)
      return MakeError("xdp_interface " + QuoteText(settings.xdp_interface) + ": " +
                       result.error());
  }
  const auto epoch_file = EpochFile::Open(settings.data_directory / "epoch");
  if (!epoch_file) return MakeError("data_directory: " + epoch_file.error());
  std::jthread exit_watchdog;  // Outlives the writers.
  const std::jthread epoch_writer(FlushEpochs, epoch_file->get());
  RecordLog update_file(settings.data_directory / "updates.v1");
  RecordLog token_file(settings.data_directory / "used-tokens.v1");
  const std::jthread record_writer(FlushRecords, std::array{&update_file, &token_file});

  const MixerConfig config{.node_id = settings.server.node_id,
                           .controllers = settings.controllers,
                           .token_keys = secrets->token_keys,
                           .peer_keys = secrets->peer_keys,
                           .engine = settings.engine,
                           .clock_origin = ClockOrigin(ReadClockOrigin),
                           .seed = GenerateSeed(),
                           .update_store = &update_file,
                           .token_store = &token_file};
  MixerDriver driver(config, *sockets, **epoch_file);
  TlsGateway gateway;

  LoadedKeys loaded_keys(*secrets);
  HttpServer http_server(MonitoringToken{secrets->monitoring_token});
  loaded_keys.AddRoute(http_server);
  http_server.AddMonitoringRoutes(
      [&] { return driver.IsHealthy(); }, [&] { return driver.GetReadiness(); },
      [&] {
        return FormatMixerMetrics(driver.GetSnapshot(), CountDrops(*sockets), gateway.GetStatus());
      });
  const Result<Address> http_address =
      http_server.Start(settings.server.http_listen, settings.server.secrets_directory);
  if (!http_address) return MakeError("http_listen: " + http_address.error());
  // Most players use UDP, so the mixer also runs if the TCP port is taken.
  if (const Result<> result = gateway.Start(sockets->front().GetLocalAddress()); !result)
    LogError("tls_gateway_not_started", {{"error", result.error()}});
  if (gateway.GetConnectionLimit() < TlsGatewayLimits{}.max_connections)
    LogWarning("open_file_limit_is_low", {{"max_tls_connections", gateway.GetConnectionLimit()}});

  LogInfo("mixer_started", {{"node_id", ToInteger(config.node_id)},
                            {"listen", FormatAddress(sockets->front().GetLocalAddress())},
                            {"http_listen", FormatAddress(*http_address)},
                            {"threads", thread_count},
                            {"stored_epoch", ToInteger((*epoch_file)->GetStoredEpoch())}});
  start_watchdog.request_stop();
  SuperviseMixer(driver, loaded_keys, settings.server);
  exit_watchdog = StartWatchdog("exit_timed_out", kExitTimeout);
  return {};
}

}  // namespace localemix
