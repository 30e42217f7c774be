#include "controller/telemetry/refusal_table.h"

namespace localemix {

void RefusalTable::AddRefusal(TimePoint now, PlayerId player_id, SiteId site) {
  if (entries_.size() == kMaxPlayerCount && !entries_.contains(player_id)) return;
  entries_.try_emplace(player_id, Entry{now, now, site}).first->second.last_time = now;
}

void RefusalTable::Poll(TimePoint now) {
  if (now < count_time_) return;
  count_time_ = now + 1s;
  absl::erase_if(entries_,
                 [&](const auto& entry) { return now > entry.second.last_time + kExpiry; });
  if (entries_.empty()) entries_ = {};  // Frees the memory of a surge.
  counts_ = {};
  for (const auto& [player_id, entry] : entries_)
    counts_[ToInteger(entry.site)] += entry.last_time - entry.first_time >= kMinWaitTime ? 1 : 0;
}

}  // namespace localemix
