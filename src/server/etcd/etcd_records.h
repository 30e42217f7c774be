#pragma once

// The operations of MapStore as blocking calls. The keys, under /localemix/:
//
//   epoch                        the newest epoch; every append compares and swaps it
//   head_digest                  StoreContents::head_digest; compared and swapped with the epoch
//   heartbeat                    empty; its revision counts the leader's heartbeats
//   record/<epoch>               a record's size and digest, and its bytes if they fit
//   chunk/*                      the parts of a larger record, written before the record
//   forced_recovery              exists from a recovery that may have lost commits until the next
//                                snapshot is appended

#include "controller/map_store.h"
#include "server/etcd/etcd_chunks.h"

namespace localemix {

inline constexpr char kForcedRecoveryKey[] = "/localemix/forced_recovery";

// With a `cache`, a read that failed resumes at the chunk that it lacks.
Result<StoreContents> ReadEtcdRecords(EtcdClient& client, Epoch after,
                                      EtcdChunkCache* cache = nullptr);
Result<bool> AppendEtcdRecord(EtcdClient& client, Epoch expected_epoch, Epoch epoch,
                              ByteView record, uint64_t expected_digest = 0);
Result<bool> WriteEtcdHeartbeat(EtcdClient& client, Epoch expected_epoch,
                                uint64_t expected_digest = 0);
// First deletes the chunks that no reader needs, which works under etcd's space alarm too. Also
// compacts etcd's own history of revisions.
Result<bool> CompactEtcdRecords(EtcdClient& client, Epoch epoch, ByteView snapshot,
                                uint64_t expected_digest = 0);

}  // namespace localemix
