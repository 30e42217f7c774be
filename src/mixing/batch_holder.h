#pragma once

#include <vector>

#include "speakers/slot_batch.h"

namespace localemix {

using BatchHandle = uint32_t;

// Keeps each SlotBatch, or only its entries, alive while one core refers to them. The counts are
// private to that core and share a few cache lines, unlike those of a SharedBatch.
class BatchHolder {
 public:
  // The result has one reference to the whole batch.
  BatchHandle AddBatch(SharedBatch batch) {
    if (free_handles_.empty()) {
      free_handles_.push_back(holdings_.size());
      holdings_.emplace_back();
      counts_.emplace_back();
    }
    const BatchHandle handle = free_handles_.back();
    free_handles_.pop_back();
    holdings_[handle].batch = std::move(batch);
    counts_[handle] = {.batch = 1};
    return handle;
  }

  // These two require a reference to the whole batch.
  void HoldBatch(BatchHandle handle) { ++counts_[handle].batch; }
  void HoldEntries(BatchHandle handle) { ++counts_[handle].entries; }

  void ReleaseBatch(BatchHandle handle) {
    if (--counts_[handle].batch > 0) return;
    Holding& holding = holdings_[handle];
    if (counts_[handle].entries > 0) {
      holding.entries = holding.batch->entries;
    } else {
      free_handles_.push_back(handle);
    }
    holding.batch.reset();
  }
  void ReleaseEntries(BatchHandle handle) {
    if (--counts_[handle].entries > 0 || counts_[handle].batch > 0) return;
    holdings_[handle].entries.reset();
    free_handles_.push_back(handle);
  }

 private:
  struct Holding {
    SharedBatch batch;
    std::shared_ptr<const BatchEntries> entries;  // Null while `batch` is held.
  };
  struct ReferenceCounts {
    uint32_t batch = 0;
    uint32_t entries = 0;
  };

  std::vector<Holding> holdings_;  // These two are indexed by BatchHandle.
  std::vector<ReferenceCounts> counts_;
  std::vector<BatchHandle> free_handles_;
};

}  // namespace localemix
