#pragma once

#include "base/mailbox.h"
#include "speakers/slot_batch.h"

namespace localemix {

// The memory of one shard's frames, samples and batches. A published batch returns here once its
// last reader has dropped it, on any thread, and must do so before the store is destroyed. The
// functions are not thread-safe.
class FrameStore {
 public:
  // The fields of the frame have the values of its previous use.
  std::unique_ptr<ReleasedFrame> TakeFrame() { return frames_.TakeObject(); }
  void ReturnFrame(std::unique_ptr<ReleasedFrame> frame) { frames_.ReturnObject(std::move(frame)); }
  // Speeds up the writes to the frame that will be taken after `skipped_count` others.
  void PrefetchFrame(size_t skipped_count) const;
  DecodedFrame::Pool& GetSamplePool() { return samples_; }

  // Moves the vectors of `batch` and `entries` to the result, and leaves them empty.
  SharedBatch ShareBatch(SlotBatch& batch, BatchEntries& entries);
  // Makes the contents of the returned batches available.
  void RecycleBatches();
  // See ObjectPool::FreeSurplus.
  void FreeSurplus();

 private:
  // Each member holds references into those before it.
  DecodedFrame::Pool samples_;
  ObjectPool<ReleasedFrame> frames_;
  ObjectPool<BatchEntries> entry_lists_;
  ObjectPool<SlotBatch> batches_;
  std::shared_ptr<const BatchEntries> no_entries_ = std::make_shared<const BatchEntries>();
  alignas(64) Mailbox<std::unique_ptr<BatchEntries>> returned_entry_lists_;
  Mailbox<std::unique_ptr<SlotBatch>> returned_batches_;
};

}  // namespace localemix
