#pragma once

#include <array>
#include <vector>

#include "speakers/slot_batch.h"

namespace localemix {

// Keeps objects alive while one core may refer to them. It counts no references: each owner has the
// last due slot, on that core's timeline, of the frames that need it.
template <typename Owner>
class SlotHolder {
 public:
  // Consecutive calls for one `shard` often have the same `owner`.
  void HoldOwner(ShardIndex shard, const Owner& owner, Slot slot) {
    uint32_t& index = last_indices_[shard];
    if (index < entries_.size() && entries_[index].owner == owner) {
      entries_[index].slot = std::max(entries_[index].slot, slot);
    } else {
      index = entries_.size();
      entries_.push_back({slot, owner});
    }
  }
  void ReleaseOwnersBefore(Slot slot) {
    std::erase_if(entries_, [&](const Entry& entry) { return entry.slot < slot; });
  }

 private:
  struct Entry {
    Slot slot = 0;
    Owner owner;
  };

  std::vector<Entry> entries_;
  std::array<uint32_t, std::numeric_limits<ShardMask>::digits> last_indices_{};  // Only hints.
};

}  // namespace localemix
