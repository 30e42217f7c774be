#pragma once

#include <filesystem>
#include <map>
#include <mutex>

#include "base/result.h"
#include "base/serialization.h"
#include "mixer/record_store.h"

namespace localemix {

// A RecordStore in an append-only file, which is rewritten whenever it has doubled. Each line is
//
//   <Base64 of the serialized Entry> <CRC-32 of that text, in hexadecimal>
//
// so a torn write or a damaged sector loses only its own lines.
class RecordLog final : public RecordStore {
 public:
  // A missing or unreadable file counts as empty, because the other mixers have its records too.
  explicit RecordLog(std::filesystem::path file);

  // Both may run concurrently with Flush.
  void StoreRecord(uint64_t key, UnixTime expires_at, ByteView record) override;
  std::vector<Bytes> TakeLoadedRecords() override { return std::move(loaded_records_); }

  // Writes and syncs the new records. After a failure, the next call writes them too.
  Result<> Flush(UnixTime now);

 private:
  struct Entry {
    uint64_t key = 0;
    UnixTime expires_at{};
    Bytes record;
    LOCALEMIX_FIELDS(key, expires_at, record)
  };

  std::filesystem::path file_;
  std::vector<Bytes> loaded_records_;
  std::map<uint64_t, Entry> entries_;
  size_t append_budget_ = 0;  // The bytes until the next rewrite.
  bool has_failed_ = false;
  std::mutex mutex_;
  std::vector<Entry> pending_entries_;  // Guarded by `mutex_`.
};

}  // namespace localemix
