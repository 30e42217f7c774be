#pragma once

#include <deque>
#include <vector>

#include "map/telemetry.h"

namespace localemix {

// The HistoryEntries of the last kHistoryDuration, in the order of their creation. Entries with the
// same hash form a list from the newest to the oldest, so removing one updates no index.
class HistoryStore {
 public:
  // 72 MiB: an hour of 8,700 listeners, and as many of another mixer.
  static constexpr size_t kMaxEntryCount = size_t{1} << 20;

  explicit HistoryStore(size_t max_entry_count = kMaxEntryCount)
      : max_entry_count_(max_entry_count) {}

  // Adds `entry` to the one of the same player, mixer and minute, if there is one.
  void AddEntry(const HistoryEntry& entry);
  void EraseEntriesBefore(uint32_t minute);
  // Newest first.
  std::vector<HistoryEntry> ListEntries(PlayerId player_id) const;
  size_t GetEntryCount() const { return nodes_.size(); }

 private:
  struct Node {
    HistoryEntry entry;
    uint64_t previous_number = 0;  // Entries are numbered from 1.
  };

  void EraseOldestEntry();

  size_t max_entry_count_;
  std::deque<Node> nodes_;
  uint64_t first_number_ = 1;
  std::vector<uint64_t> newest_numbers_;  // By hash. Empty until the first entry.
};

}  // namespace localemix
