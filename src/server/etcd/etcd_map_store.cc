#include "server/etcd/etcd_map_store.h"

#include "server/etcd/etcd_records.h"

namespace localemix {

EtcdMapStore::EtcdMapStore(const EtcdClientConfig& config, TaskPoster post_callback)
    : post_callback_(std::move(post_callback)),
      reads_(config),
      appends_(config),
      heartbeats_(config),
      compactions_(config) {}

template <typename Callback, typename Operation, typename... Arguments>
void EtcdMapStore::StartOperation(Connection& connection, const Callback& callback,
                                  Operation operation, const Arguments&... arguments) {
  connection.thread.PostTask([this, &connection, callback, operation, arguments...] {
    post_callback_(std::bind_front(callback, operation(connection.client, arguments...)));
  });
}

void EtcdMapStore::ReadRecords(Epoch after, ReadCallback callback) {
  StartOperation(reads_, callback, ReadEtcdRecords, after, &chunk_cache_);
}

void EtcdMapStore::AppendRecord(Epoch expected_epoch, Epoch epoch, Bytes record,
                                uint64_t expected_digest, WriteCallback callback) {
  StartOperation(appends_, callback, AppendEtcdRecord, expected_epoch, epoch, record,
                 expected_digest);
}

void EtcdMapStore::WriteHeartbeat(Epoch expected_epoch, uint64_t expected_digest,
                                  WriteCallback callback) {
  StartOperation(heartbeats_, callback, WriteEtcdHeartbeat, expected_epoch, expected_digest);
}

void EtcdMapStore::CompactRecords(Epoch epoch, Bytes snapshot, uint64_t expected_digest,
                                  WriteCallback callback) {
  StartOperation(compactions_, callback, CompactEtcdRecords, epoch, snapshot, expected_digest);
}

}  // namespace localemix
