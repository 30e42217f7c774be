#include "mixing/voice_table.h"

#include "base/prefetch.h"

namespace localemix {
namespace {

// The due frames that a voice keeps. They hold the backlog of a handover.
constexpr size_t kHistorySize = 30;
// Samples take most of the memory. The rare backlog that is older decodes its frames again.
constexpr Slot kSampleHistorySlots = 10 * kSlotsPerFrame;
// A voice is trimmed once its oldest frame or samples have exceeded their history by this much.
constexpr Slot kTrimSlackSlots = 3 * kSlotsPerFrame;
constexpr Slot kFrameHistorySlots = kFrameHistoryTimeout / kSlotDuration;
constexpr int kSweepsPerTimeout = 4;

// Derives the fields of the voice's next frame that depend on its predecessor.
void CompareWithPredecessor(const Voice& voice, ScheduledFrame& frame) {
  const uint32_t distance =
      voice.last_sequence ? frame.sequence - *voice.last_sequence : UINT32_MAX;
  const bool continues_spurt = distance <= frame->spurt_index;
  const Slot steady_slot = voice.last_due_slot + Slot{distance} * kSlotsPerFrame;
  frame.missing_count = continues_spurt ? distance - 1 : frame->spurt_index;
  frame.has_new_delay = !continues_spurt || frame.due_slot != steady_slot;
  if (!continues_spurt || frame.due_slot >= steady_slot || voice.due_count == 0) return;
  // Neither a quiet predecessor nor the time of missing frames holds speech.
  const ScheduledFrame& previous = voice.GetLastDueFrame();
  const bool is_quiet = previous.decoded != nullptr && previous.decoded->GetLevel() >= kQuietLevel;
  const Slot overlap =
      is_quiet ? 0 : std::max<Slot>(previous.due_slot + kSlotsPerFrame - frame.due_slot, 0);
  frame.cut_slot_count = std::min<Slot>(previous.cut_slot_count + overlap, UINT8_MAX);
}

Slot GetNewestSlot(const Voice& voice) {
  return voice.due_count < voice.frames.size() ? voice.frames.back().due_slot : voice.last_due_slot;
}

bool IsSilentFor(const Voice& voice, TimePoint now, Duration timeout) {
  return voice.due_count == voice.frames.size() && now - GetSlotTime(voice.last_due_slot) > timeout;
}

void PopOldestFrame(Voice& voice) {
  voice.old_count -= voice.old_count > 0 ? 1 : 0;
  voice.frames.pop_front();
  --voice.due_count;
}

template <typename Element>
void PrefetchElements(const std::vector<Element>& elements) {
  PrefetchBytes(elements.data(), elements.size() * sizeof(Element));
}

bool HasStream(const Voice* voice, const StreamKey& stream) {
  return voice != nullptr && StreamKey{voice->id, voice->stream_id} == stream;
}

}  // namespace

void VoiceTable::AddBatches(std::span<const SharedBatch> batches, Slot earliest_slot,
                            FrameFilter& filter) {
  // A stalled core has many batches, whose prefetches would evict each other.
  constexpr size_t kGroupSize = 4;
  for (size_t start = 0; start < batches.size(); start += kGroupSize) {
    const std::span group = batches.subspan(start, std::min(kGroupSize, batches.size() - start));
    SelectEntries(group, filter);
    for (size_t index = 0; index < group.size(); ++index) {
      const std::span entries = std::span(selected_).first(selected_ends_[index]);
      AddBatch(*group[index], entries.subspan(index > 0 ? selected_ends_[index - 1] : 0),
               earliest_slot, filter);
    }
  }
}

// Each pass reads what the previous one has prefetched, so the cache misses of all frames overlap.
void VoiceTable::SelectEntries(std::span<const SharedBatch> batches, const FrameFilter& filter) {
  for (const SharedBatch& batch : batches) PrefetchObject(*batch);
  for (const SharedBatch& batch : batches) {
    PrefetchElements(batch->entries);
    PrefetchElements(batch->updates);
    PrefetchElements(batch->duplicates);
  }
  for (const SharedBatch& batch : batches) {
    const auto prefetch_links = [&](const auto& items) {
      for (const auto& item : items)
        __builtin_prefetch(&GetLinkedVoice(batch->shard, item.speaker_index));
    };
    prefetch_links(batch->entries);
    prefetch_links(batch->updates);
    prefetch_links(batch->duplicates);
    for (const auto& entry : batch->entries)
      filter.PrefetchPosition(entry.instance, entry.position);
  }
  selected_.clear();
  selected_ends_.clear();
  prefetched_.clear();
  for (const SharedBatch& batch : batches) {
    const auto prefetch_voice = [&](SpeakerIndex speaker_index, bool needs_frames) {
      const Voice* voice = GetLinkedVoice(batch->shard, speaker_index);
      if (voice == nullptr) return;
      voice->Prefetch();
      if (needs_frames) prefetched_.push_back(voice);
    };
    for (const SlotBatch::Entry& entry : batch->entries) {
      if (!filter.SelectsPosition(entry.instance, entry.position)) continue;
      entry.frame->PrefetchHeader();
      prefetch_voice(entry.speaker_index, true);
      selected_.push_back(&entry);
    }
    selected_ends_.push_back(selected_.size());
    for (const auto& update : batch->updates) prefetch_voice(update.speaker_index, false);
    for (const auto& duplicate : batch->duplicates) prefetch_voice(duplicate.speaker_index, true);
  }
  for (const Voice* voice : prefetched_) {
    if (!voice->frames.empty()) PrefetchBytes(&voice->frames.back(), 2 * sizeof(ScheduledFrame));
  }
}

void VoiceTable::AddBatch(const SlotBatch& batch, std::span<const SlotBatch::Entry* const> entries,
                          Slot earliest_slot, FrameFilter& filter) {
  Slot frame_slot = kDistantPastSlot;
  for (const SlotBatch::Entry* entry : entries) {
    const FrameContent& content = entry->frame->content;
    if (!filter.AdmitFrame(content)) continue;
    Voice* voice = GetLinkedVoice(batch.shard, entry->speaker_index);
    if (!HasStream(voice, {content.speaker_id, content.stream_id}))
      voice = &LinkVoice(batch.shard, *entry);
    frame_slot = std::max(frame_slot, AddFrame(*voice, *entry->frame, earliest_slot));
  }
  const Slot slot = std::max(frame_slot, ApplyUpdates(batch));
  ApplyDuplicates(batch);
  if (slot != kDistantPastSlot) frame_owners_.HoldOwner(batch.shard, batch.frame_owner, slot);
  if (frame_slot != kDistantPastSlot)
    sample_owners_.HoldOwner(batch.shard, batch.sample_owner, frame_slot);
}

Voice*& VoiceTable::GetLinkedVoice(ShardIndex shard, SpeakerIndex speaker_index) {
  if (shard >= linked_voices_.size()) linked_voices_.resize(shard + 1);
  std::vector<Voice*>& voices = linked_voices_[shard];
  if (speaker_index >= voices.size()) voices.resize(speaker_index + 1);
  return voices[speaker_index];
}

Voice& VoiceTable::LinkVoice(ShardIndex shard, const SlotBatch::Entry& entry) {
  const FrameContent& content = entry.frame->content;
  std::unique_ptr<Voice>& voice = voices_[{content.speaker_id, content.stream_id}];
  if (!voice) {
    voice = std::make_unique<Voice>();
    voice->id = content.speaker_id;
    voice->stream_id = content.stream_id;
    voice->stream_index =
        free_stream_indices_.empty() ? voices_.size() - 1 : free_stream_indices_.back();
    if (!free_stream_indices_.empty()) free_stream_indices_.pop_back();
  }
  UnlinkVoice(*voice);
  voice->shard = shard;
  voice->speaker_index = entry.speaker_index;
  GetLinkedVoice(shard, entry.speaker_index) = voice.get();
  return *voice;
}

void VoiceTable::UnlinkVoice(const Voice& voice) {
  Voice*& linked = GetLinkedVoice(voice.shard, voice.speaker_index);
  if (linked == &voice) linked = nullptr;
}

Slot VoiceTable::AddFrame(Voice& voice, const ReleasedFrame& released, Slot earliest_slot) {
  auto& frames = voice.frames;
  const FrameContent& content = released.content;
  const bool is_waiting = voice.due_count < frames.size();
  // A speaker's new shard does not know which frames its previous one has released.
  const std::optional<uint32_t> sequence =
      is_waiting ? frames.back().sequence : voice.last_sequence;
  if (sequence && SubtractSequences(content.sequence, *sequence) <= 0) return kDistantPastSlot;
  const Slot slot =
      std::max({content.due_slot, earliest_slot, GetNewestSlot(voice) + kMinSlotsBetweenFrames});
  if (!is_waiting) waiting_.emplace_back(slot, &voice);
  next_due_slot_ = std::min(next_due_slot_, slot);
  voice.evidence = &released.evidence;
  if (frames.full()) frames.set_capacity(frames.capacity() + kHistorySize + 2);
  frames.push_back({.released = &released,
                    .due_slot = slot,
                    .sequence = content.sequence,
                    .duplicate_path = content.duplicate_path});
  return slot;
}

Voice* VoiceTable::FindUpdatedVoice(const SlotBatch& batch, SpeakerIndex speaker_index,
                                    StreamId stream_id) {
  Voice* voice = GetLinkedVoice(batch.shard, speaker_index);
  const bool has_frames =
      voice != nullptr && voice->stream_id == stream_id && !voice->frames.empty();
  return has_frames ? voice : nullptr;
}

Slot VoiceTable::ApplyUpdates(const SlotBatch& batch) {
  Slot last_slot = kDistantPastSlot;
  for (const auto& [evidence, speaker_index, stream_id] : batch.updates) {
    Voice* voice = FindUpdatedVoice(batch, speaker_index, stream_id);
    if (voice == nullptr) continue;
    voice->evidence = evidence;
    last_slot = std::max(last_slot, GetNewestSlot(*voice));
  }
  return last_slot;
}

void VoiceTable::ApplyDuplicates(const SlotBatch& batch) {
  for (const auto& [speaker_index, stream_id, sequence, path] : batch.duplicates) {
    Voice* voice = FindUpdatedVoice(batch, speaker_index, stream_id);
    if (voice == nullptr) continue;
    auto& frames = voice->frames;
    const auto frame =
        std::ranges::find(frames.rbegin(), frames.rend(), sequence, &ScheduledFrame::sequence);
    if (frame != frames.rend()) frame->duplicate_path = path;
  }
}

void VoiceTable::SetOwnSamples(Voice& voice, size_t frame_index, const DecodedReference& samples) {
  ScheduledFrame& frame = voice.frames[frame_index];
  frame.decoded = samples.get();
  (frame_index < voice.old_count ? old_samples_ : own_samples_)
      .HoldOwner(0, samples, frame.due_slot);
}

void VoiceTable::TrimHistory(Voice& voice) {
  auto& frames = voice.frames;
  while (frames[0].due_slot < slot_ - kFrameHistorySlots) PopOldestFrame(voice);
  TrimState& state = trim_states_[voice.active_index];
  state = {&voice, frames[0].due_slot + kFrameHistorySlots + kTrimSlackSlots, voice.last_due_slot};
  for (; voice.old_count < voice.due_count; ++voice.old_count) {
    ScheduledFrame& frame = frames[voice.old_count];
    if (frame.due_slot >= slot_ - kSampleHistorySlots) {
      state.trim_slot =
          std::min(state.trim_slot, frame.due_slot + kSampleHistorySlots + kTrimSlackSlots);
      return;
    }
    frame.decoded = nullptr;
    if (voice.old_count + 1 < voice.due_count) continue;
    records_[voice.active_index].due_slot = kDistantFutureSlot;
    records_[voice.active_index].is_unheard = true;
  }
}

Voice* VoiceTable::FindVoice(PlayerId id, StreamId stream_id) const {
  const auto entry = voices_.find({id, stream_id});
  return entry == voices_.end() ? nullptr : entry->second.get();
}

std::span<Voice* const> VoiceTable::AdvanceToSlot(Slot slot) {
  slot_ = slot;
  advanced_.clear();
  if (slot < next_due_slot_) return advanced_;
  next_due_slot_ = kDistantFutureSlot;
  for (const auto& [due_slot, voice] : waiting_) {
    if (due_slot > slot) continue;
    voice->Prefetch();
    advanced_.push_back(voice);
  }
  for (const Voice* voice : advanced_) {
    PrefetchObject(voice->frames[voice->due_count]);
    if (voice->due_count > 0) PrefetchRecord(voice->active_index);
  }
  for (const Voice* voice : advanced_) voice->frames[voice->due_count].released->PrefetchHeader();
  for (const Voice* voice : advanced_)
    __builtin_prefetch(voice->frames[voice->due_count].released->decoded);
  std::erase_if(waiting_, [&](std::pair<Slot, Voice*>& entry) {
    auto& [due_slot, voice] = entry;
    if (due_slot <= slot) {
      AdvanceVoice(*voice);
      if (voice->due_count == voice->frames.size()) return true;
      due_slot = voice->frames[voice->due_count].due_slot;
    }
    next_due_slot_ = std::min(next_due_slot_, due_slot);
    return false;
  });
  return advanced_;
}

void VoiceTable::AdvanceVoice(Voice& voice) {
  if (voice.due_count == kHistorySize) PopOldestFrame(voice);
  ScheduledFrame& frame = voice.frames[voice.due_count];
  CompareWithPredecessor(voice, frame);
  const DecodedFrame* decoded = frame.released->decoded;
  if (decoded != nullptr &&
      (decoded->HasPredecessor() || voice.FindPredecessor(voice.due_count) == nullptr))
    frame.decoded = decoded;
  if (voice.due_count == 0) {
    ActivateVoice(voice, frame->pose);
  } else {
    grid_.MoveItem(voice, frame->pose.instance, frame->pose.pose.position);
    if (frame.sequence - *voice.last_sequence > frame->spurt_index)
      LogSpurt(GetSlotTime(frame.due_slot), voice);
  }
  const bool had_samples = voice.old_count < voice.due_count++;
  voice.last_sequence = frame.sequence;
  voice.last_due_slot = frame.due_slot;
  if (!had_samples) TrimHistory(voice);  // For its next `trim_slot`.
  if (frame.decoded != nullptr) return UpdateRecord(voice);
  FrameRecord& record = records_[voice.active_index];
  record.is_unheard = std::exchange(record.due_slot, kDistantFutureSlot) == kDistantFutureSlot;
}

void VoiceTable::ActivateVoice(Voice& voice, const VerifiedPose& pose) {
  if (free_indices_.empty()) {
    free_indices_.push_back(records_.size());
    records_.emplace_back();
    supplements_.emplace_back();
    trim_states_.emplace_back();
  }
  voice.active_index = free_indices_.back();
  free_indices_.pop_back();
  grid_.InsertItem(voice, pose.instance, pose.pose.position, voice.active_index);
  voice.list_index = active_.size();
  active_.push_back(&voice);
  // An imported listener's CrowdUpdate may name a speaker who was never decoded here.
  records_[voice.active_index] = {.voice = &voice, .speaker_id = voice.id};
}

void VoiceTable::DeactivateVoice(TimePoint now, Voice& voice) {
  grid_.RemoveItem(voice);
  active_.back()->list_index = voice.list_index;
  active_[voice.list_index] = active_.back();
  active_.pop_back();
  trim_states_[voice.active_index] = {};
  free_indices_.push_back(voice.active_index);
  records_[voice.active_index].voice = nullptr;
  LogSpurt(now, voice);
  while (voice.due_count > 0) PopOldestFrame(voice);
  if (!voice.frames.empty()) return;
  voice.frames.set_capacity(0);
  voice.evidence = nullptr;
}

void VoiceTable::LogSpurt(TimePoint now, Voice& voice) {
  const ScheduledFrame& frame = voice.GetLastDueFrame();
  voice.log_time = now;
  past_spurts_.push_back({&voice, frame.sequence, frame->capture_time, frame->pose, now});
}

void VoiceTable::UpdateRecord(const Voice& voice) {
  const ScheduledFrame& frame = voice.GetLastDueFrame();
  records_[voice.active_index] = MakeFrameRecord(voice, voice.due_count - 1, frame->pose);
  supplements_[voice.active_index] = MakeFrameSupplement(voice, voice.due_count - 1);
}

void VoiceTable::RefreshPoses(TimePoint send_time, std::span<Voice* const> voices) {
  const TimePoint min_time = send_time + 2 * kFrameDuration - kStaleAge;
  for (const Voice* voice : voices) {
    if (records_[voice->active_index].pose.time < min_time) PrefetchObject(*voice->evidence);
  }
  for (const Voice* voice : voices) {
    if (records_[voice->active_index].pose.time < min_time)
      PrefetchObject(voice->evidence->later_poses.back());
  }
  for (const Voice* voice : voices) RefreshPose(min_time, *voice);
}

void VoiceTable::RefreshPose(TimePoint min_time, const Voice& voice) {
  FrameRecord& record = records_[voice.active_index];
  if (record.due_slot == kDistantFutureSlot || record.pose.time >= min_time ||
      record.pose.time <=
          std::max(voice.evidence->discontinuity_time, voice.evidence->departure_time))
    return;
  const VerifiedPose& pose = voice.FindLaterPose(record.pose, min_time);
  // The pose must turn stale before SegmentResolver would find the frame expired.
  if (pose.time + kStaleAge - record.capture_time <= kMaxMixerWait)
    record = MakeFrameRecord(voice, voice.due_count - 1, pose);
}

void VoiceTable::TrimVoices(TimePoint now) {
  const Slot silence_slot = CeilToSlot(now - kFrameHistoryTimeout);
  trimmed_.clear();
  for (const auto& [voice, trim_slot, last_due_slot] : trim_states_) {
    if (voice == nullptr || (trim_slot >= slot_ && last_due_slot >= silence_slot)) continue;
    voice->Prefetch();
    trimmed_.push_back(voice);
  }
  for (const Voice* voice : trimmed_) {
    PrefetchObject(voice->frames.front());
    if (voice->old_count < voice->due_count)
      PrefetchBytes(&voice->frames[voice->old_count], 5 * sizeof(ScheduledFrame));
  }
  for (Voice* voice : trimmed_) {
    if (voice->last_due_slot < slot_ - kFrameHistorySlots ||
        IsSilentFor(*voice, now, kFrameHistoryTimeout)) {
      DeactivateVoice(now, *voice);
    } else {
      TrimHistory(*voice);
    }
  }
  const Slot slot =
      active_.empty() && waiting_.empty() ? kDistantFutureSlot : slot_ - kTrimSlackSlots;
  frame_owners_.ReleaseOwnersBefore(slot - kFrameHistorySlots);
  old_samples_.ReleaseOwnersBefore(slot - kFrameHistorySlots);
  sample_owners_.ReleaseOwnersBefore(slot - kSampleHistorySlots);
  own_samples_.ReleaseOwnersBefore(slot - kSampleHistorySlots);
}

void VoiceTable::ExpireVoices(TimePoint now) {
  if (now < next_trim_time_) return;
  next_trim_time_ = now + kFrameDuration;
  TrimVoices(now);

  if (now < next_free_time_) return;
  next_free_time_ = now + kFrameHistoryTimeout / kSweepsPerTimeout;
  samples_.FreeSurplus();

  std::erase_if(past_spurts_,
                [&](const PastSpurt& spurt) { return now - spurt.log_time > kAccountingPeriod; });
  if (now < next_erase_time_) return;
  next_erase_time_ = now + kStreamTimeout / kSweepsPerTimeout;
  absl::erase_if(voices_, [&](const auto& entry) {
    const Voice& voice = *entry.second;
    if (!IsSilentFor(voice, now, kStreamTimeout) || now - voice.log_time <= kStreamTimeout)
      return false;
    UnlinkVoice(voice);
    free_stream_indices_.push_back(voice.stream_index);
    return true;
  });
}

}  // namespace localemix
