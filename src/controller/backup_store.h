#pragma once

#include <functional>

#include "map/locale_map.h"

namespace localemix {

enum class BackupKind : uint8_t {
  kAutomatic,    // Of the current map.
  kReplaced,     // Of the map that a restore is about to replace.
  kConflicting,  // Of a map whose history conflicts with the current one.
};

struct SavedBackup {
  Epoch epoch{};
  std::string file;
};

// A controller's own storage for backups, which is independent of the MapStore.
class BackupStore {
 public:
  // Receives the path of the file, once that is durable.
  using Callback = std::function<void(const Result<std::string>&)>;

  virtual ~BackupStore() = default;

  // Calls `callback` on the controller's thread, possibly before it returns.
  virtual void SaveMap(BackupKind kind, const LocaleMap& map, Digest deployment_id,
                       Callback callback) = 0;
  // Returns the intact automatic backup of that deployment with the highest epoch, or one with
  // kNoEpoch. It blocks, so only a starting controller calls it.
  virtual SavedBackup FindNewestBackup(Digest deployment_id) const = 0;
};

}  // namespace localemix
