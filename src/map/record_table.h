#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <vector>

#include "map/digest.h"

namespace localemix {

// The records to erase from a RecordTable, and then the ones to insert or replace.
template <typename Record>
struct TableChange {
  std::vector<decltype(Record::id)> removed;
  std::vector<Record> upserted;
  LOCALEMIX_FIELDS(removed, upserted)

  bool IsEmpty() const { return removed.empty() && upserted.empty(); }
};

// Records keyed by their member `id`, with a digest that depends only on the current contents.
template <typename Record>
class RecordTable {
 public:
  using Id = decltype(Record::id);

  void ApplyChange(const TableChange<Record>& change) {
    for (const Id& id : change.removed) EraseRecord(id);
    for (const Record& record : change.upserted) {
      const auto [entry, is_new] = records_.try_emplace(record.id);
      if (!is_new) digest_ -= ComputeDigest(entry->second);
      entry->second = record;
      digest_ += ComputeDigest(record);
    }
  }

  const Record* FindRecord(const Id& id) const {
    const auto entry = records_.find(id);
    return entry == records_.end() ? nullptr : &entry->second;
  }

  // The iteration order differs between processes. ListRecords is deterministic.
  const absl::flat_hash_map<Id, Record>& GetRecords() const { return records_; }

  // Returns a copy of the records, ordered by ID.
  std::vector<Record> ListRecords() const {
    std::vector<Record> records;
    records.reserve(records_.size());
    for (const auto& entry : records_) records.push_back(entry.second);
    std::sort(records.begin(), records.end(),
              [](const Record& a, const Record& b) { return a.id < b.id; });
    return records;
  }

  Digest GetDigest() const { return digest_; }

 private:
  void EraseRecord(const Id& id) {
    const auto entry = records_.find(id);
    if (entry == records_.end()) return;
    digest_ -= ComputeDigest(entry->second);
    records_.erase(entry);
  }

  absl::flat_hash_map<Id, Record> records_;
  Digest digest_ = 0;  // The sum of the records' digests.
};

}  // namespace localemix
