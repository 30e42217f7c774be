#pragma once

#include <functional>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/result.h"
#include "base/time.h"

namespace localemix {

// Why a store cannot commit.
enum class StoreFault : uint8_t {
  kNone,
  kNoQuorum,
  kReadOnly,  // Reads succeed and writes fail, as under etcd's space alarm.
  kLostData,  // It lacks epochs that it once committed.
  kCorrupt,
};

// Begins the error of a read whose data is damaged.
inline constexpr char kCorruptStoreText[] = "the map store is corrupt: ";

struct StoreContents {
  Epoch epoch{};                 // Of the newest record. 0 in an empty store.
  uint64_t heartbeat_count = 0;  // Changes with every successful WriteHeartbeat.
  std::vector<Bytes> records;    // Encoded deltas and snapshots, oldest first.
  // An operator has recovered the store from too few disks, so it may lack committed epochs. It
  // accepts neither deltas nor heartbeats until a snapshot is appended.
  bool is_unverified = false;
  // HashBytes of the last appended record, which distinguishes two histories at one epoch. Neither
  // a compaction nor an append of release 0.2.0 or earlier changes it. Initially 0.
  uint64_t head_digest = 0;
};

// The replicated, linearizable log of the locale map: one record for each epoch.
//
// Each callback runs exactly once, on the controller's thread, and never inside the call that
// starts the operation. An error means that the outcome of a write is unknown.
class MapStore {
 public:
  using ReadCallback = std::function<void(Result<StoreContents>)>;
  // The value is false if the write's condition did not hold, so that nothing was written.
  using WriteCallback = std::function<void(Result<bool>)>;

  virtual ~MapStore() = default;

  // Reads the records with an epoch above `after`.
  virtual void ReadRecords(Epoch after, ReadCallback callback) = 0;
  // Appends `record` as `epoch`, if the store's epoch is `expected_epoch`. A snapshot may
  // delete the older records. In both writes, `expected_digest` must be 0 or the `head_digest`.
  virtual void AppendRecord(Epoch expected_epoch, Epoch epoch, Bytes record,
                            uint64_t expected_digest, WriteCallback callback) = 0;
  // Changes `heartbeat_count`, if the store's epoch is `expected_epoch`.
  virtual void WriteHeartbeat(Epoch expected_epoch, uint64_t expected_digest,
                              WriteCallback callback) = 0;
  // Replaces the record of `epoch` with `snapshot` and deletes the older ones, if it still exists.
  // `expected_digest` must be 0, the `head_digest` or HashBytes of that record, unless this repeats
  // an earlier compaction.
  virtual void CompactRecords(Epoch epoch, Bytes snapshot, uint64_t expected_digest,
                              WriteCallback callback) = 0;

  // Controller::Poll calls this for stores that run on the node's clock. Returns when it is next
  // needed.
  virtual TimePoint Poll(TimePoint /*now*/) { return kDistantFuture; }
};

}  // namespace localemix
