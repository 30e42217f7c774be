#pragma once

#include <map>
#include <mutex>

#include "client/outages/outage_log.h"

namespace localemix {

// Passes the unreported outages of a client that ends to the player's next one. All of its clients
// use one clock. Thread-safe.
class OutageStore {
 public:
  void AddEntries(TimePoint now, PlayerId player_id, std::span<const OutageLog::Entry> entries) {
    const std::lock_guard lock(mutex_);
    std::erase_if(entries_, [&](const auto& stored) {
      return stored.second.segment.times.end < now - OutageReport::kMaxAge;
    });
    for (const OutageLog::Entry& entry : entries) entries_.emplace(player_id, entry);
  }

  std::vector<OutageLog::Entry> TakeEntries(PlayerId player_id) {
    const std::lock_guard lock(mutex_);
    std::vector<OutageLog::Entry> entries;
    const auto [first, last] = entries_.equal_range(player_id);
    for (auto stored = first; stored != last; ++stored) entries.push_back(stored->second);
    entries_.erase(first, last);
    return entries;
  }

 private:
  std::mutex mutex_;
  std::multimap<PlayerId, OutageLog::Entry> entries_;
};

}  // namespace localemix
