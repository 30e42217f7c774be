#pragma once

#include "net/event_loop.h"
#include "net/thread_pool.h"
#include "net/udp_sink.h"
#include "server/admin/admin_api.h"
#include "server/backup_directory.h"
#include "server/config/loaded_keys.h"
#include "server/config/settings.h"
#include "server/etcd/etcd_map_store.h"
#include "server/etcd/etcd_monitor.h"
#include "server/process/thread_task_runner.h"

namespace localemix {

// A Controller on a real socket, with its event loop, etcd connections, solver threads and HTTP
// server. It runs from construction to destruction.
class ControllerServer {
 public:
  ControllerServer(const ControllerSettings& settings, const Secrets& secrets, UdpSocket socket);
  ~ControllerServer();

  // Returns the bound address.
  Result<Address> StartHttp(const ServerSettings& settings);
  void SetKeys(const Secrets& secrets);
  ControllerStatus GetStatus();

 private:
  // Runs `start(set_result)` on the loop's thread, and waits until `set_result` is called.
  template <typename T, typename Function>
  T WaitForResult(Function start);
  void AddAdminRoute(const AdminRoute& route);
  std::string FormatMetrics();
  HttpResponse ListScrapeTargets(const ServerSettings& settings);
  bool IsHealthy() const;

  UdpSocket socket_;
  UdpSink sink_;
  EventLoop loop_;
  EtcdMapStore store_;
  EtcdMonitor etcd_monitor_;
  ThreadPool solver_workers_;
  ThreadTaskRunner solver_runner_{std::bind_front(&EventLoop::PostTask, &loop_), &solver_workers_};
  ThreadTaskRunner scan_runner_{std::bind_front(&EventLoop::PostTask, &loop_)};
  ThreadTaskRunner backup_runner_{std::bind_front(&EventLoop::PostTask, &loop_)};
  BackupDirectory backup_directory_;
  Controller controller_;
  AdminApi admin_api_;
  std::atomic<TimePoint> progress_time_;
  std::atomic<ServerReadiness> readiness_ = ServerReadiness::kStarting;
  std::mutex large_request_mutex_;
  LoadedKeys loaded_keys_;
  std::optional<HttpServer> http_server_;
  std::jthread loop_thread_;
};

}  // namespace localemix
