#include "simulator/memory_map_store.h"

#include "map/map_delta.h"

namespace localemix {

template <typename T, typename Operation>
void MemoryMapStore::StartOperation(Operation operation, std::function<void(Result<T>)> callback) {
  const auto schedule_timeout = [this, callback, deadline = now_ + kTimeout] {
    events_.emplace(deadline, [callback] { callback(MakeError("the request timed out")); });
  };
  events_.emplace(now_ + round_trip_ / 2, [this, operation, callback, schedule_timeout] {
    if (!IsAvailable()) return schedule_timeout();
    events_.emplace(now_ + round_trip_ / 2,
                    [this, callback, schedule_timeout, result = operation()] {
                      IsAvailable() ? callback(result) : schedule_timeout();
                    });
  });
}

void MemoryMapStore::ReadRecords(Epoch after, ReadCallback callback) {
  const auto read = [this, after] {
    StoreContents contents{.epoch = database_.epoch,
                           .heartbeat_count = database_.heartbeat_count,
                           .is_unverified = database_.is_unverified,
                           .head_digest = database_.head_digest};
    for (const auto& [epoch, record] : database_.records) {
      if (epoch > after) contents.records.push_back(record);
    }
    return contents;
  };
  StartOperation(read, std::move(callback));
}

void MemoryMapStore::AppendRecord(Epoch expected_epoch, Epoch epoch, Bytes record,
                                  uint64_t expected_digest, WriteCallback callback) {
  const auto append = [this, expected_epoch, expected_digest, epoch, record = std::move(record)] {
    if (!database_.HasHead(expected_epoch, expected_digest)) return false;
    if (PeekSnapshotEpoch(record)) {
      database_.is_unverified = false;
      database_.records.clear();
    }
    if (database_.is_unverified) return false;
    database_.epoch = epoch;
    database_.head_digest = HashBytes(record);
    database_.records[epoch] = record;
    return true;
  };
  StartOperation(append, std::move(callback));
}

void MemoryMapStore::WriteHeartbeat(Epoch expected_epoch, uint64_t expected_digest,
                                    WriteCallback callback) {
  const auto write = [this, expected_epoch, expected_digest] {
    if (!database_.HasHead(expected_epoch, expected_digest) || database_.is_unverified)
      return false;
    ++database_.heartbeat_count;
    return true;
  };
  StartOperation(write, std::move(callback));
}

void MemoryMapStore::CompactRecords(Epoch epoch, Bytes snapshot, uint64_t expected_digest,
                                    WriteCallback callback) {
  const auto compact = [this, epoch, expected_digest, snapshot = std::move(snapshot)] {
    const auto entry = database_.records.find(epoch);
    if (entry == database_.records.end()) return false;
    if (!database_.HasHead(database_.epoch, expected_digest) &&
        HashBytes(entry->second) != expected_digest && entry->second != snapshot)
      return false;
    entry->second = snapshot;
    database_.records.erase(database_.records.begin(), entry);
    return true;
  };
  StartOperation(compact, std::move(callback));
}

TimePoint MemoryMapStore::Poll(TimePoint now) {
  now_ = now;
  while (!events_.empty() && events_.begin()->first <= now) {
    events_.extract(events_.begin()).mapped()();
  }
  return events_.empty() ? kDistantFuture : events_.begin()->first;
}

}  // namespace localemix
