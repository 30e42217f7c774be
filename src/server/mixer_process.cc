#include "server/mixer_process.h"

#include <pthread.h>

#include <deque>
#include <mutex>
#include <thread>

#include "base/rate_limiter.h"
#include "net/clock.h"
#include "net/event_loop.h"
#include "net/heap_reserve.h"
#include "net/socket_group.h"
#include "server/capacity_calibration.h"
#include "server/config/epoch_file.h"
#include "server/config/secrets.h"
#include "server/gateway/tls_gateway.h"
#include "server/http/http_server.h"
#include "server/mixer_metrics.h"
#include "server/process/log.h"
#include "server/process/signals.h"
#include "server/process/thread_task_runner.h"
#include "server/process/version_log.h"

namespace localemix {
namespace {

constexpr size_t kMaxSocketCount = 12;
constexpr Duration kDrainTimeout = 30s;
constexpr Duration kSupervisionInterval = 100ms;
// The mixer is unhealthy if its media thread publishes nothing for this long.
constexpr Duration kMaxSnapshotAge = 2s;

std::deque<UdpSink> MakeSinks(std::span<const UdpSocket> sockets, size_t count) {
  std::deque<UdpSink> sinks;
  while (sinks.size() < count) sinks.emplace_back(sockets[sinks.size() % sockets.size()]);
  return sinks;
}

uint64_t CountDrops(std::span<const UdpSocket> sockets) {
  uint64_t count = 0;
  for (const UdpSocket& socket : sockets) count += socket.GetDropCount();
  return count;
}

// Runs the Mixer on a media thread and its workers. Every method may be called from other threads,
// and none makes the media thread wait.
class MixerDriver {
 public:
  MixerDriver(const MixerConfig& config, size_t worker_count, std::span<UdpSocket> sockets,
              EpochStore& epoch_store)
      : node_id_(config.node_id),
        key_expiry_(Secrets{config.token_keys, config.peer_keys}.GetKeyExpiry()),
        epoch_store_(epoch_store),
        engine_config_(config.engine),
        calibration_(worker_count),
        sinks_(MakeSinks(sockets, worker_count)),
        loop_(sockets, sinks_[0], worker_count),
        mixer_(CompleteConfig(config), loop_.GetWorkers(), GetSinkPointers(), epoch_store),
        media_thread_([this] { RunMediaThread(); }) {}
  ~MixerDriver() { loop_.Stop(); }

  void SetKeys(const Secrets& secrets) {
    loop_.PostTask([this, secrets] {
      mixer_.SetKeys(secrets.token_keys, secrets.peer_keys);
      key_expiry_ = secrets.GetKeyExpiry();
    });
  }

  void StartDrain() {
    loop_.PostTask([this] { mixer_.StartDrain(); });
  }

  // Repeats the calibration for as long as the host seems slow.
  void UpdateCalibration() {
    if (!calibration_.IsHostSlow() || !calibration_limiter_.AdmitEvent(ReadClock())) return;
    calibration_.AddMeasurement(MeasureCostScale(engine_config_));
    loop_.PostTask(
        [this, capacity = calibration_.GetCapacity()] { mixer_.SetCalibratedCapacity(capacity); });
  }

  MixerSnapshot GetSnapshot() const {
    const std::lock_guard lock(snapshot_mutex_);
    return snapshot_;
  }

  bool IsHealthy() const { return ReadClock() - GetSnapshot().time < kMaxSnapshotAge; }

  ServerReadiness GetReadiness() const {
    return IsHealthy() ? GetMixerReadiness(GetSnapshot()) : ServerReadiness::kStalled;
  }

 private:
  std::vector<DatagramSink*> GetSinkPointers() {
    std::vector<DatagramSink*> pointers;
    for (UdpSink& sink : sinks_) pointers.push_back(&sink);
    return pointers;
  }

  MixerConfig CompleteConfig(MixerConfig config) {
    calibration_.AddMeasurement(MeasureCostScale(engine_config_));
    config.calibrated_capacity = calibration_.GetCapacity();
    config.map_task_runner = &map_task_runner_;
    return config;
  }

  void RunMediaThread() {
    pthread_setname_np(pthread_self(), "media");
    constexpr size_t kReservePerWorker = 6 << 20;
    const HeapReserve reserve((sinks_.size() - 1) * kReservePerWorker);
    loop_.SetUtilizationHandler([this](TimePoint now, double utilization) {
      mixer_.SetUtilization(now, utilization);
      PublishSnapshot(now, utilization);
    });
    loop_.Run(mixer_);
  }

  void PublishSnapshot(TimePoint now, double utilization) {
    const std::unique_lock lock(snapshot_mutex_, std::try_to_lock);
    if (!lock) return;
    const Member* member = mixer_.GetMap().FindMember(node_id_);
    snapshot_ = {.time = now,
                 .status = mixer_.GetStatus(),
                 .capacity = member == nullptr ? 0 : member->capacity,
                 .stored_epoch = epoch_store_.GetStoredEpoch(),
                 .utilization = utilization,
                 .loop_iterations = loop_.GetIterationCount(),
                 .key_expiry = key_expiry_};
    for (const UdpSink& sink : sinks_) {
      snapshot_.sinks.sent_datagrams += sink.GetCounters().sent_datagrams;
      snapshot_.sinks.expired_datagrams += sink.GetCounters().expired_datagrams;
      snapshot_.sinks.failed_datagrams += sink.GetCounters().failed_datagrams;
    }
  }

  NodeId node_id_;
  UnixTime key_expiry_;
  EpochStore& epoch_store_;
  MixEngineConfig engine_config_;
  CapacityCalibration calibration_;
  RateLimiter calibration_limiter_{20 * kSupervisionInterval, 10};
  std::deque<UdpSink> sinks_;  // By worker.
  EventLoop loop_;
  ThreadTaskRunner map_task_runner_{loop_};
  Mixer mixer_;
  mutable std::mutex snapshot_mutex_;
  MixerSnapshot snapshot_;
  std::jthread media_thread_;
};

void LogStateChange(const MixerStatus& previous, const MixerStatus& status) {
  const auto get_state = [](const MixerStatus& value) {
    return std::tie(value.is_serving, value.is_draining, value.is_isolated, value.is_overloaded);
  };
  if (get_state(status) == get_state(previous)) return;
  const auto log = status.is_isolated || status.is_overloaded ? LogWarning : LogInfo;
  log("mixer_state_changed", {{"is_serving", status.is_serving},
                              {"is_draining", status.is_draining},
                              {"is_isolated", status.is_isolated},
                              {"is_overloaded", status.is_overloaded},
                              {"epoch", ToInteger(status.epoch)},
                              {"listener_count", status.listener_count}});
}

void ReloadKeys(MixerDriver& driver, const std::filesystem::path& secrets_directory) {
  const Result<Secrets> secrets = LoadSecrets(secrets_directory);
  if (!secrets) return LogError("key_reload_failed", {{"error", secrets.error()}});
  driver.SetKeys(*secrets);
  LogInfo("keys_reloaded");
}

// Does everything that may block, signals, logs and disk writes, until the drain ends.
void SuperviseMixer(MixerDriver& driver, EpochFile& epoch_file, const ServerSettings& settings) {
  MixerStatus status;
  std::optional<TimePoint> drain_start;
  while (!drain_start || ReadClock() < *drain_start + kDrainTimeout) {
    if (const Result<> result = epoch_file.Flush(); !result) {
      LogError("epoch_not_stored", {{"error", result.error()}});
    }
    const ControlSignal signal = WaitForControlSignal(kSupervisionInterval);
    if (signal == ControlSignal::kReload) ReloadKeys(driver, settings.secrets_directory);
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
  const Result<Secrets> secrets = LoadSecrets(settings.server.secrets_directory);
  if (!secrets) return MakeError("secrets_directory: " + secrets.error());
  const size_t worker_count = settings.threads == 0 ? GetCoreCount() : settings.threads;
  auto sockets = BindSocketGroup(
      settings.server.listen, std::clamp<size_t>((2 * worker_count - 1) / 3, 1, kMaxSocketCount));
  if (!sockets) return MakeError("listen: " + sockets.error());
  const auto epoch_file = EpochFile::Open(settings.data_directory / "epoch");
  if (!epoch_file) return MakeError("data_directory: " + epoch_file.error());

  const MixerConfig config{.node_id = settings.server.node_id,
                           .controllers = settings.controllers,
                           .token_keys = secrets->token_keys,
                           .peer_keys = secrets->peer_keys,
                           .engine = settings.engine,
                           .clock_origin = ReadClockOrigin(),
                           .seed = GenerateSeed()};
  MixerDriver driver(config, worker_count, *sockets, **epoch_file);
  TlsGateway gateway;

  HttpServer http_server(secrets->admin_token);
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

  LogInfo("mixer_started", {{"node_id", ToInteger(config.node_id)},
                            {"listen", FormatAddress(sockets->front().GetLocalAddress())},
                            {"http_listen", FormatAddress(*http_address)},
                            {"threads", worker_count},
                            {"stored_epoch", ToInteger((*epoch_file)->GetStoredEpoch())}});
  SuperviseMixer(driver, **epoch_file, settings.server);
  return {};
}

}  // namespace localemix
