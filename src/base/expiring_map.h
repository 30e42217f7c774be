#pragma once

#include <absl/container/btree_map.h>

#include "base/time.h"

namespace localemix {

// A map whose values have a field `expires_at`. A tree, because it grows without a rehash.
template <typename Key, typename Value>
class ExpiringMap : public absl::btree_map<Key, Value> {
 public:
  // Call before each insertion. It inspects two entries, so the map stays within twice its
  // unexpired size.
  void EraseExpiredEntries(UnixTime now) {
    for (int count = 0; count < 2 && !this->empty(); ++count) {
      auto entry = this->upper_bound(cursor_);
      if (entry == this->end()) entry = this->begin();
      cursor_ = entry->first;
      if (entry->second.expires_at <= now) this->erase(entry);
    }
  }

 private:
  Key cursor_{};
};

}  // namespace localemix
