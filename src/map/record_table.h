#pragma once

#include <algorithm>
#include <vector>

#include "map/digest.h"
#include "map/sharded_map.h"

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
  using Records = ShardedMap<Id, Record>;

  void ApplyChange(const TableChange<Record>& change) {
    for (const Id& id : change.removed) EraseRecord(id);
    for (const Record& record : change.upserted) PutRecord(record);
  }

  void EraseRecord(const Id& id) {
    if (const Record* record = FindRecord(id)) {
      digest_ -= ComputeDigest(*record);
      records_.EraseRecord(id);
    }
  }

  void PutRecord(const Record& record) {
    if (const Record* previous = FindRecord(record.id)) digest_ -= ComputeDigest(*previous);
    records_.PutRecord(record);
    digest_ += ComputeDigest(record);
  }

  const Record* FindRecord(const Id& id) const { return records_.FindRecord(id); }

  // The iteration order differs between processes. ListRecords is deterministic.
  const Records& GetRecords() const { return records_; }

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
  Records records_;
  Digest digest_ = 0;  // The sum of the records' digests.
};

}  // namespace localemix
