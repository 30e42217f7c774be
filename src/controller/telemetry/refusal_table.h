#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>

#include "base/ids.h"
#include "base/time.h"

namespace localemix {

using CountsBySite = std::array<uint32_t, kMaxSites>;  // By SiteId.

// Counts the players who are waiting for admission, however often and wherever each tries.
class RefusalTable {
 public:
  static constexpr size_t kMaxPlayerCount = 1'000'000;
  // A join whose refusals span less has only been referred.
  static constexpr Duration kMinWaitTime = 1500ms;
  // Several retry intervals. A player who is no longer refused has joined or given up.
  static constexpr Duration kExpiry = 8s;

  void AddRefusal(TimePoint now, PlayerId player_id, SiteId site);
  // Updates the counts, at most once a second.
  void Poll(TimePoint now);
  // By the site of each player's first refusal, which is normally its nearest.
  const CountsBySite& GetCounts() const { return counts_; }

 private:
  struct Entry {
    TimePoint first_time{};
    TimePoint last_time{};
    SiteId site{};
  };

  absl::flat_hash_map<PlayerId, Entry> entries_;
  CountsBySite counts_{};
  TimePoint count_time_ = kDistantPast;
};

}  // namespace localemix
