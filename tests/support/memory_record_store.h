#pragma once

#include <map>

#include "mixer/record_store.h"

namespace localemix {

// A disk that the successive runs of one mixer share.
class MemoryRecordStore : public RecordStore {
 public:
  void StoreRecord(uint64_t key, UnixTime /*expires_at*/, ByteView record) override {
    records_[key].assign(record.begin(), record.end());
  }

  std::vector<Bytes> TakeLoadedRecords() override {
    std::vector<Bytes> records;
    records.reserve(records_.size());
    for (const auto& [key, record] : records_) records.push_back(record);
    return records;
  }

 private:
  std::map<uint64_t, Bytes> records_;
};

}  // namespace localemix
