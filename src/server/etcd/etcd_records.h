#pragma once

// The operations of MapStore as blocking calls. The keys, under /localemix/:
//
//   epoch                        the newest epoch; every append compares and swaps it
//   heartbeat                    empty; its revision counts the leader's heartbeats
//   record/<epoch>               a record's size and digest, and its bytes if they fit
//   chunk/<epoch>/<digest>/<offset>
//                                the parts of a larger record, written before the record

#include "controller/map_store.h"
#include "server/etcd/etcd_client.h"

namespace localemix {

// A third of etcd's default request limit.
inline constexpr size_t kEtcdChunkSize = 512 << 10;

Result<StoreContents> ReadEtcdRecords(EtcdClient& client, Epoch after);
Result<bool> AppendEtcdRecord(EtcdClient& client, Epoch expected_epoch, Epoch epoch,
                              ByteView record);
Result<bool> WriteEtcdHeartbeat(EtcdClient& client, Epoch expected_epoch);
// Also compacts etcd's own history of revisions.
Result<bool> CompactEtcdRecords(EtcdClient& client, Epoch epoch, ByteView snapshot);

}  // namespace localemix
