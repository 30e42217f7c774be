#pragma once

#include "base/mailbox.h"
#include "speakers/slot_batch.h"

namespace localemix {

// The pools of one shard's frames, samples and updates. What the shard publishes within one frame
// period forms a group, which returns here once its last reader has dropped it, on any thread. That
// must precede the store's destruction. The functions are not thread-safe.
class FrameStore {
 public:
  FrameStore() { StartGroups(); }

  // The fields of the frame have the values of its previous use.
  std::unique_ptr<ReleasedFrame> TakeFrame() { return frames_.TakeObject(); }
  void ReturnFrame(std::unique_ptr<ReleasedFrame> frame) { frames_.ReturnObject(std::move(frame)); }
  // Speeds up the writes to the frame that will be taken after `skipped_count` others.
  void PrefetchFrame(size_t skipped_count) const;
  DecodedFrame::Pool& GetSamplePool() { return samples_; }

  // These two add objects for the next batch. The update has the values of its previous use.
  const ReleasedFrame& KeepFrame(std::unique_ptr<ReleasedFrame> frame, DecodedReference samples);
  EvidenceUpdate& AddUpdate();
  // Gives `batch` the owners of those objects.
  void SetOwners(TimePoint now, SlotBatch& batch);

  // Makes the contents of the returned groups available.
  void RecycleGroups();
  // See ObjectPool::FreeSurplus.
  void FreeSurplus();

 private:
  using FrameGroup = std::vector<std::unique_ptr<ReleasedFrame>>;
  struct SampleGroup {
    std::vector<DecodedReference> samples;
    std::vector<std::unique_ptr<EvidenceUpdate>> updates;
  };

  void StartGroups();

  // Each member may hold references into those before it.
  DecodedFrame::Pool samples_;
  ObjectPool<ReleasedFrame> frames_;
  ObjectPool<EvidenceUpdate> updates_;
  Mailbox<std::unique_ptr<FrameGroup>> returned_frames_;
  Mailbox<std::unique_ptr<SampleGroup>> returned_samples_;
  // No reader looks into these two, so they grow while they are shared.
  std::shared_ptr<FrameGroup> frame_group_;
  std::shared_ptr<SampleGroup> sample_group_;
  TimePoint group_end_ = kDistantPast;
};

}  // namespace localemix
