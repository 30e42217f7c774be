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

template <typename Object>
std::shared_ptr<const Object> ShareObject(std::unique_ptr<Object> object,
                                          Mailbox<std::unique_ptr<Object>>& returned_objects) {
  return {object.release(),
          [&](Object* unused) { returned_objects.Push(std::unique_ptr<Object>(unused)); }};
}

}  // namespace

void FrameStore::PrefetchFrame(size_t skipped_count) const {
  constexpr size_t kUsualPayloadSize = 96;
  const ReleasedFrame* frame = frames_.PeekObject(skipped_count);
  if (frame == nullptr) return;
  frame->PrefetchHeader();
  PrefetchBytes(&frame->content.payload, kUsualPayloadSize);
}

SharedBatch FrameStore::ShareBatch(SlotBatch& batch, BatchEntries& entries) {
  std::unique_ptr<SlotBatch> shared = batches_.TakeObject();
  shared->shard = batch.shard;
  shared->samples.swap(batch.samples);
  shared->updates.swap(batch.updates);
  if (entries.empty()) {
    shared->entries = no_entries_;
  } else {
    std::unique_ptr<BatchEntries> list = entry_lists_.TakeObject();
    list->swap(entries);
    shared->entries = ShareObject(std::move(list), returned_entry_lists_);
  }
  return ShareObject(std::move(shared), returned_batches_);
}

void FrameStore::RecycleBatches() {
  returned_batches_.ConsumeAll([&](std::unique_ptr<SlotBatch>& batch) {
    for (const DecodedReference& samples : batch->samples) __builtin_prefetch(samples.get());
    batch->entries.reset();
    ClearVector(batch->updates);
    ClearVector(batch->samples);
    batches_.ReturnObject(std::move(batch));
  });
  returned_entry_lists_.ConsumeAll([&](std::unique_ptr<BatchEntries>& entries) {
    for (BatchEntry& entry : *entries) ReturnFrame(std::move(entry.frame));
    ClearVector(*entries);
    entry_lists_.ReturnObject(std::move(entries));
  });
}

void FrameStore::FreeSurplus() {
  samples_.FreeSurplus();
  frames_.FreeSurplus();
  entry_lists_.FreeSurplus();
  batches_.FreeSurplus();
}

}  // namespace localemix
