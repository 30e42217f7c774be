#include "speakers/frame_store.h"

namespace localemix {
namespace {

template <typename Group>
std::shared_ptr<Group> ShareGroup(Group* group, Mailbox<std::unique_ptr<Group>>& returned_groups) {
  return {group, [&](Group* unused) { returned_groups.Push(std::unique_ptr<Group>(unused)); }};
}

}  // namespace

void FrameStore::SetOwners(TimePoint now, SlotBatch& batch) {
  batch.frame_owner = frame_group_;
  batch.sample_owner = sample_group_;
  if (now < group_end_) return;
  group_end_ = now + kFrameDuration;
  StartGroups();
}

void FrameStore::StartGroups() {
  const size_t capacity = sample_group_ ? sample_group_->size() * 5 / 4 : 0;
  frame_group_ = ShareGroup(new FrameGroup{Arena(chunks_)}, returned_frames_);
  sample_group_ = ShareGroup(new SampleGroup, returned_samples_);
  sample_group_->reserve(capacity);
}

void FrameStore::RecycleGroups() {
  returned_samples_.ConsumeAll([](const std::unique_ptr<SampleGroup>& group) {
    for (const DecodedReference& samples : *group) __builtin_prefetch(samples.get());
  });
  returned_frames_.ConsumeAll([](const std::unique_ptr<FrameGroup>&) {});
}

void FrameStore::FreeSurplus() {
  samples_.FreeSurplus();
  frames_.FreeSurplus();
  chunks_.FreeSurplus();
}

}  // namespace localemix
