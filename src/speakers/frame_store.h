#pragma once

#include "base/mailbox.h"
#include "speakers/arena.h"
#include "speakers/slot_batch.h"

namespace localemix {

// A frame in a jitter buffer. It owns what `content` refers to.
struct alignas(64) BufferedFrame {
  FrameContent content;
  SharedBlockList blocked;
  std::array<uint8_t, kMaxVoicePayloadSize> payload;

  // Prefetches all but the end of an unusually large payload.
  void Prefetch() const { PrefetchBytes(this, offsetof(BufferedFrame, payload) + 88); }
};

// The memory of one shard's frames, samples and evidence. What the shard publishes within one frame
// period forms a group, which returns here once its last reader has dropped it, on any thread. That
// must precede the store's destruction. The functions are not thread-safe.
class FrameStore {
 public:
  FrameStore() { StartGroups(); }

  // The fields of the frame have the values of its previous use.
  std::unique_ptr<BufferedFrame> TakeFrame() { return frames_.TakeObject(); }
  void ReturnFrame(std::unique_ptr<BufferedFrame> frame) { frames_.ReturnObject(std::move(frame)); }
  // Speeds up the writes to the frame that will be taken after `skipped_count` others.
  void PrefetchFrame(size_t skipped_count) const {
    if (const BufferedFrame* frame = frames_.PeekObject(skipped_count)) frame->Prefetch();
  }
  DecodedFrame::Pool& GetSamplePool() { return samples_; }

  // What these three hold lasts as long as the owners of the next batch.
  Arena& GetArena() { return frame_group_->arena; }
  void KeepBlockList(const SharedBlockList& list) {
    if (list) frame_group_->block_lists.push_back(list);
  }
  void KeepSamples(DecodedReference samples) {
    if (samples) sample_group_->push_back(std::move(samples));
  }
  void SetOwners(TimePoint now, SlotBatch& batch);

  // Makes the contents of the returned groups available.
  void RecycleGroups();
  // See ObjectPool::FreeSurplus.
  void FreeSurplus();

 private:
  struct FrameGroup {
    Arena arena;
    std::vector<SharedBlockList> block_lists;
  };
  using SampleGroup = std::vector<DecodedReference>;

  void StartGroups();

  // Each member may hold references into those before it.
  DecodedFrame::Pool samples_;
  ObjectPool<BufferedFrame> frames_;
  ObjectPool<Arena::Chunk> chunks_;
  Mailbox<std::unique_ptr<FrameGroup>> returned_frames_;
  Mailbox<std::unique_ptr<SampleGroup>> returned_samples_;
  // No reader looks into these two, so they grow while they are shared.
  std::shared_ptr<FrameGroup> frame_group_;
  std::shared_ptr<SampleGroup> sample_group_;
  TimePoint group_end_ = kDistantPast;
};

}  // namespace localemix
