#pragma once

#include <vector>

#include "speakers/slot_batch.h"

namespace localemix {

using BatchHandle = uint32_t;

// Keeps each SlotBatch alive while one core refers to any part of it. The counts are private to
// that core and share a few cache lines, unlike those of a SharedBatch.
class BatchHolder {
 public:
  // The result has one reference.
  BatchHandle AddBatch(SharedBatch batch) {
    if (free_handles_.empty()) {
      free_handles_.push_back(batches_.size());
      batches_.emplace_back();
      reference_counts_.emplace_back();
    }
    const BatchHandle handle = free_handles_.back();
    free_handles_.pop_back();
    batches_[handle] = std::move(batch);
    reference_counts_[handle] = 1;
    return handle;
  }
  void AddReference(BatchHandle handle) { ++reference_counts_[handle]; }
  void RemoveReference(BatchHandle handle) {
    if (--reference_counts_[handle] > 0) return;
    batches_[handle].reset();
    free_handles_.push_back(handle);
  }

 private:
  std::vector<SharedBatch> batches_;  // These two are indexed by BatchHandle.
  std::vector<uint32_t> reference_counts_;
  std::vector<BatchHandle> free_handles_;
};

}  // namespace localemix
