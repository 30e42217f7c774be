#pragma once

// A record above kEtcdChunkSize is stored in parts, under
// /localemix/chunk/<epoch>/<digest>/<offset>. The digest keeps apart the chunks of controllers that
// race for one epoch. The chunks of a record are only ever deleted together.

#include <map>

#include "map/digest.h"
#include "server/etcd/etcd_transaction.h"

namespace localemix {

// A third of etcd's default request limit.
inline constexpr size_t kEtcdChunkSize = 512 << 10;

// Identifies the chunks of one record.
struct ChunkSetId {
  uint64_t epoch = 0;
  Digest digest = 0;
  bool operator==(const ChunkSetId&) const = default;
};

// The leading chunks that failed reads have downloaded, by the prefix of their keys.
using EtcdChunkCache = std::map<std::string, Bytes>;

EtcdKeyRange GetChunkRange(ChunkSetId id);
// The chunks of all epochs below `epoch`.
EtcdKeyRange GetEarlierChunkRange(uint64_t epoch);

// Writes the chunks that etcd lacks. Returns a condition that holds only while all of them exist.
Result<EtcdCondition> WriteChunks(EtcdClient& client, ChunkSetId id, ByteView record);
// Appends the following chunks to `record` until it has at least `size` bytes.
Result<> ReadChunks(EtcdClient& client, ChunkSetId id, size_t size, Bytes& record);
// Ordered by epoch.
Result<std::vector<ChunkSetId>> ListChunkSets(EtcdClient& client);

}  // namespace localemix
