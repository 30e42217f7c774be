#pragma once

#include <array>
#include <vector>

#include "speakers/slot_batch.h"

namespace localemix {

// Stands for the batches that have the same owners.
using BatchHandle = uint32_t;

// Keeps the owners of SlotBatches while one core refers to their objects. The counts are private to
// that core and share a few cache lines, unlike those of the owners.
class BatchHolder {
 public:
  // The result has one more reference to its samples.
  BatchHandle AddBatch(const SlotBatch& batch) {
    BatchHandle& handle = last_handles_[batch.shard];
    if (handle >= holdings_.size() || holdings_[handle].sample_owner != batch.sample_owner) {
      handle = AllocateHandle();
      holdings_[handle] = {batch.frame_owner, batch.sample_owner};
    }
    HoldSamples(handle);
    return handle;
  }

  // These two require a reference to the samples, which also keeps the updates and the frames.
  void HoldSamples(BatchHandle handle) { ++holdings_[handle].sample_count; }
  void HoldFrames(BatchHandle handle) { ++holdings_[handle].frame_count; }

  void ReleaseSamples(BatchHandle handle) {
    if (--holdings_[handle].sample_count > 0) return;
    holdings_[handle].sample_owner.reset();
    if (holdings_[handle].frame_count == 0) FreeHandle(handle);
  }
  void ReleaseFrames(BatchHandle handle) {
    if (--holdings_[handle].frame_count == 0 && holdings_[handle].sample_count == 0)
      FreeHandle(handle);
  }

 private:
  struct Holding {
    std::shared_ptr<const void> frame_owner;
    std::shared_ptr<const void> sample_owner;
    uint32_t frame_count = 0;
    uint32_t sample_count = 0;
  };

  BatchHandle AllocateHandle() {
    if (free_handles_.empty()) {
      holdings_.emplace_back();
      return holdings_.size() - 1;
    }
    const BatchHandle handle = free_handles_.back();
    free_handles_.pop_back();
    return handle;
  }
  void FreeHandle(BatchHandle handle) {
    holdings_[handle].frame_owner.reset();
    free_handles_.push_back(handle);
  }

  std::vector<Holding> holdings_;  // By BatchHandle.
  std::vector<BatchHandle> free_handles_;
  std::array<BatchHandle, std::numeric_limits<ShardMask>::digits> last_handles_{};  // By shard.
};

}  // namespace localemix
