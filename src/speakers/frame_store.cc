#include "speakers/frame_store.h"

namespace localemix {
namespace {

template <typename Group>
std::shared_ptr<Group> MakeGroup(Mailbox<std::unique_ptr<Group>>& returned_groups) {
  return {new Group, [&](Group* unused) { returned_groups.Push(std::unique_ptr<Group>(unused)); }};
}

}  // namespace

void FrameStore::PrefetchFrame(size_t skipped_count) const {
  constexpr size_t kUsualPayloadSize = 96;
  const ReleasedFrame* frame = frames_.PeekObject(skipped_count);
  if (frame == nullptr) return;
  frame->PrefetchHeader();
  PrefetchBytes(&frame->content.payload, kUsualPayloadSize);
}

const ReleasedFrame& FrameStore::KeepFrame(std::unique_ptr<ReleasedFrame> frame,
                                           DecodedReference samples) {
  frame->decoded = samples.get();
  if (samples) sample_group_->samples.push_back(std::move(samples));
  return *frame_group_->emplace_back(std::move(frame));
}

EvidenceUpdate& FrameStore::AddUpdate() {
  if (const EvidenceUpdate* later = updates_.PeekObject(2))
    PrefetchBytes(later, sizeof(EvidenceUpdate) - 3 * sizeof(VerifiedPose));
  return *sample_group_->updates.emplace_back(updates_.TakeObject());
}

void FrameStore::SetOwners(TimePoint now, SlotBatch& batch) {
  batch.frame_owner = frame_group_;
  batch.sample_owner = sample_group_;
  if (now < group_end_) return;
  group_end_ = now + kFrameDuration;
  StartGroups();
}

void FrameStore::StartGroups() {
  const size_t capacity = frame_group_ ? frame_group_->size() * 5 / 4 : 0;
  frame_group_ = MakeGroup(returned_frames_);
  frame_group_->reserve(capacity);
  sample_group_ = MakeGroup(returned_samples_);
  sample_group_->samples.reserve(capacity);
}

void FrameStore::RecycleGroups() {
  returned_samples_.ConsumeAll([&](const std::unique_ptr<SampleGroup>& group) {
    for (std::unique_ptr<EvidenceUpdate>& update : group->updates)
      updates_.ReturnObject(std::move(update));
    for (const DecodedReference& samples : group->samples) __builtin_prefetch(samples.get());
    group->samples.clear();
  });
  returned_frames_.ConsumeAll([&](const std::unique_ptr<FrameGroup>& group) {
    for (std::unique_ptr<ReleasedFrame>& frame : *group) ReturnFrame(std::move(frame));
  });
}

void FrameStore::FreeSurplus() {
  samples_.FreeSurplus();
  frames_.FreeSurplus();
  updates_.FreeSurplus();
}

}  // namespace localemix
