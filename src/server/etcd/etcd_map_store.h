#pragma once

#include "controller/map_store.h"
#include "server/etcd/etcd_chunks.h"
#include "server/process/task_thread.h"

namespace localemix {

// The MapStore in etcd. Each kind of operation has its own thread and connection, so that a large
// snapshot delays neither heartbeats nor commits.
class EtcdMapStore final : public MapStore {
 public:
  // `post_callback` queues a task for the controller's thread.
  EtcdMapStore(const EtcdClientConfig& config, TaskPoster post_callback);

  void ReadRecords(Epoch after, ReadCallback callback) override;
  void AppendRecord(Epoch expected_epoch, Epoch epoch, Bytes record, uint64_t expected_digest,
                    WriteCallback callback) override;
  void WriteHeartbeat(Epoch expected_epoch, uint64_t expected_digest,
                      WriteCallback callback) override;
  void CompactRecords(Epoch epoch, Bytes snapshot, uint64_t expected_digest,
                      WriteCallback callback) override;

 private:
  struct Connection {
    explicit Connection(const EtcdClientConfig& config) : client(config) {}

    EtcdClient client;
    TaskThread thread;
  };

  template <typename Callback, typename Operation, typename... Arguments>
  void StartOperation(Connection& connection, const Callback& callback, Operation operation,
                      const Arguments&... arguments);

  const TaskPoster post_callback_;
  EtcdChunkCache chunk_cache_;  // Only the thread of `reads_` uses it.
  Connection reads_, appends_, heartbeats_, compactions_;
};

}  // namespace localemix
