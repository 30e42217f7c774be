#pragma once

#include <vector>

#include "base/bytes.h"
#include "base/time.h"

namespace localemix {

// Records that outlast a restart of the mixer. This base class stores nothing.
class RecordStore {
 public:
  virtual ~RecordStore() = default;

  // Replaces the record with `key`, and returns without waiting for the disk.
  virtual void StoreRecord(uint64_t /*key*/, UnixTime /*expires_at*/, ByteView /*record*/) {}
  // Returns the records of earlier runs, possibly with expired ones. Call it once.
  virtual std::vector<Bytes> TakeLoadedRecords() { return {}; }
};

inline RecordStore& GetNullRecordStore() {
  static RecordStore store;
  return store;
}

}  // namespace localemix
