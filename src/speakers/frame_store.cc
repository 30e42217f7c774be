#include "speakers/frame_store.h"

namespace localemix {
namespace {

// Otherwise every pooled batch would keep the capacity of the largest burst that it has held.
template <typename Element>
void ClearVector(std::vector<Element>& elements) {
  constexpr size_t kMinCapacity = 8;
  const bool is_oversized = elements.capacity() > 8 * elements.size() + kMinCapacity;
  elements.clear();
  if (is_oversized) elements.shrink_to_fit();
}

}  // namespace

void FrameStore::ReturnFrame(std::unique_ptr<ReleasedFrame> frame) {
  frame->decoded = nullptr;
  frames_.ReturnObject(std::move(frame));
}

void FrameStore::PrefetchFrame(size_t skipped_count) const {
  constexpr size_t kUsualPayloadSize = 96;
  const ReleasedFrame* frame = frames_.PeekObject(skipped_count);
  if (frame == nullptr) return;
  frame->PrefetchHeader();
  PrefetchBytes(&frame->content.payload, kUsualPayloadSize);
}

SharedBatch FrameStore::ShareBatch(SlotBatch& batch) {
  std::unique_ptr<SlotBatch> shared = batches_.TakeObject();
  shared->shard = batch.shard;
  shared->frames.swap(batch.frames);
  shared->updates.swap(batch.updates);
  return {shared.release(), [this](SlotBatch* unused) {
            returned_batches_.Push(std::unique_ptr<SlotBatch>(unused));
          }};
}

void FrameStore::RecycleBatches() {
  returned_batches_.ConsumeAll([&](std::unique_ptr<SlotBatch>& batch) {
    for (const SlotBatch::Entry& entry : batch->frames) __builtin_prefetch(entry.frame.get());
    for (const SlotBatch::Entry& entry : batch->frames)
      __builtin_prefetch(entry.frame->decoded.get());
    for (SlotBatch::Entry& entry : batch->frames) ReturnFrame(std::move(entry.frame));
    ClearVector(batch->frames);
    ClearVector(batch->updates);
    batches_.ReturnObject(std::move(batch));
  });
}

void FrameStore::FreeSurplus() {
  samples_.FreeSurplus();
  frames_.FreeSurplus();
  batches_.FreeSurplus();
}

}  // namespace localemix
