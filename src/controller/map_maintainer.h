#pragma once

#include <map>

#include "map/locale_map.h"

namespace localemix {

// How long the map keeps its temporary records.
struct RetentionConfig {
  Duration receipt = 15min;  // Longer than the retries of any command.
  // The assumed lifetime of a token that no mixer has reported: the overlap of a key rotation.
  Duration unknown_token = 48h;
  // After the last known token of a kick expires. Covers late reports and the servers' clock
  // errors.
  Duration expired_kick = 10min;
};
inline constexpr RetentionConfig kRetention;

// Plans the leader's changes that no command asks for: it adds the tokens that mixers report to
// their kicks, and removes expired kicks and receipts.
class MapMaintainer {
 public:
  // Up to this many receipts stay however old they are. So a controller that was suspended with an
  // unread request does not repeat that command when it resumes.
  static constexpr size_t kMinReceiptCount = 65'536;

  explicit MapMaintainer(const LocaleMap& map) : map_(map) {}

  void HandleKickReport(const KickRecord& report);
  // Returns nullopt if there is nothing to change. Scans at most one shard of each table.
  std::optional<MapChange> TakeChange(UnixTime now);

 private:
  void RemoveExpiredKicks(UnixTime now, MapChange& change) const;
  void RemoveExpiredReceipts(UnixTime now, MapChange& change) const;

  const LocaleMap& map_;
  std::map<PlayerId, KickRecord> reports_;
  size_t shard_index_ = 0;
  UnixTime next_scan_time_{};
};

}  // namespace localemix
