#include "mixing/voice_table.h"

#include "base/prefetch.h"

namespace localemix {
namespace {

// The due frames that a voice keeps. They hold the backlog of a handover.
constexpr size_t kHistorySize = 30;
// Samples take most of the memory. The rare backlog that is older decodes its frames again.
constexpr Slot kSampleHistorySlots = 10 * kSlotsPerFrame;
// A silent voice keeps the samples of all voices in its last batches alive, so it is trimmed often.
constexpr Duration kTrimInterval = 2 * kFrameDuration;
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

bool IsSilentFor(const Voice& voice, TimePoint now, Duration timeout) {
  return voice.due_count == voice.frames.size() && now - GetSlotTime(voice.last_due_slot) > timeout;
}

bool HasStream(const Voice* voice, const StreamKey& stream) {
  return voice != nullptr && StreamKey{voice->id, voice->stream_id} == stream;
}

}  // namespace

void VoiceTable::AddBatch(const SlotBatch& batch, Slot earliest_slot, FrameFilter& filter) {
  const BatchHandle handle = batches_.AddBatch(batch);
  AddFrames(batch, handle, earliest_slot, filter);
  ApplyUpdates(batch, handle);
  batches_.ReleaseSamples(handle);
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

// In short loops, the cache misses of consecutive frames overlap.
void VoiceTable::AddFrames(const SlotBatch& batch, BatchHandle handle, Slot earliest_slot,
                           FrameFilter& filter) {
  added_.clear();
  for (const SlotBatch::Entry& entry : batch.entries) {
    if (!filter.SelectsPosition(entry.instance, entry.position)) continue;
    entry.frame->PrefetchHeader();
    added_.emplace_back(&entry, GetLinkedVoice(batch.shard, entry.speaker_index));
  }
  for (const auto& [entry, voice] : added_) {
    if (voice != nullptr) PrefetchObject(*voice);
  }
  for (const auto& [entry, voice] : added_) {
    if (voice != nullptr && !voice->frames.empty())
      PrefetchBytes(&voice->frames.back(), 4 * sizeof(ScheduledFrame));
  }
  for (const auto& [entry, voice] : added_) {
    const FrameContent& content = entry->frame->content;
    if (!filter.AdmitFrame(content)) continue;
    const bool is_linked = HasStream(voice, {content.speaker_id, content.stream_id});
    AddFrame(is_linked ? *voice : LinkVoice(batch.shard, *entry), *entry->frame, handle,
             earliest_slot);
  }
}

void VoiceTable::AddFrame(Voice& voice, const ReleasedFrame& released, BatchHandle handle,
                          Slot earliest_slot) {
  auto& frames = voice.frames;
  const FrameContent& content = released.content;
  const bool is_waiting = voice.due_count < frames.size();
  // A speaker's new shard does not know which frames its previous one has released.
  const std::optional<uint32_t> sequence =
      is_waiting ? frames.back().sequence : voice.last_sequence;
  if (sequence && SubtractSequences(content.sequence, *sequence) <= 0) return;
  const Slot previous_slot = is_waiting ? frames.back().due_slot : voice.last_due_slot;
  const Slot slot =
      std::max({content.due_slot, earliest_slot, previous_slot + kMinSlotsBetweenFrames});
  if (!is_waiting) waiting_.emplace_back(slot, &voice);
  next_due_slot_ = std::min(next_due_slot_, slot);
  SetEvidence(voice, &released.evidence, std::nullopt);
  if (frames.full()) frames.set_capacity(frames.capacity() + kHistorySize + 2);
  batches_.HoldSamples(handle);
  batches_.HoldFrames(handle);
  frames.push_back({.released = &released,
                    .due_slot = slot,
                    .batch = handle,
                    .sequence = content.sequence,
                    .duplicate_path = content.duplicate_path});
}

void VoiceTable::ApplyUpdates(const SlotBatch& batch, BatchHandle handle) {
  for (const auto& [update, speaker_index] : batch.updates) {
    const Voice* voice = GetLinkedVoice(batch.shard, speaker_index);
    if (voice == nullptr) continue;
    PrefetchObject(*voice);
    __builtin_prefetch(update);
  }
  for (const auto& [update, speaker_index] : batch.updates) {
    Voice* voice = GetLinkedVoice(batch.shard, speaker_index);
    if (voice == nullptr || !HasStream(voice, update->stream) || voice->frames.empty()) continue;
    SetEvidence(*voice, &update->evidence, handle);
    auto& frames = voice->frames;
    for (const auto& [sequence, path] : update->duplicate_paths) {
      const auto frame =
          std::ranges::find(frames.rbegin(), frames.rend(), sequence, &ScheduledFrame::sequence);
      if (frame != frames.rend()) frame->duplicate_path = path;
    }
  }
}

void VoiceTable::SetEvidence(Voice& voice, const PoseEvidence* evidence,
                             std::optional<BatchHandle> handle) {
  if (handle) batches_.HoldSamples(*handle);
  if (voice.evidence_batch) batches_.ReleaseSamples(*voice.evidence_batch);
  voice.evidence = evidence;
  voice.evidence_batch = handle;
}

void VoiceTable::TrimHistory(Voice& voice) {
  // A frame and its predecessor can share a mix.
  while (voice.due_count > 2 &&
         voice.frames[0].due_slot < slot_ - kFrameHistoryTimeout / kSlotDuration)
    PopOldestFrame(voice);
  for (; voice.old_count < voice.due_count; ++voice.old_count) {
    ScheduledFrame& frame = voice.frames[voice.old_count];
    if (frame.due_slot >= slot_ - kSampleHistorySlots) return;
    frame.decoded = nullptr;
    frame.own_decoded = nullptr;
    batches_.ReleaseSamples(frame.batch);
    if (voice.old_count + 1 < voice.due_count) continue;
    records_[voice.active_index].due_slot = kDistantFutureSlot;
    records_[voice.active_index].is_unheard = true;
  }
}

void VoiceTable::PopOldestFrame(Voice& voice) {
  const BatchHandle handle = voice.frames.front().batch;
  batches_.ReleaseFrames(handle);
  if (voice.old_count > 0) {
    --voice.old_count;
  } else {
    batches_.ReleaseSamples(handle);
  }
  voice.frames.pop_front();
  --voice.due_count;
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
    PrefetchObject(*voice);
    advanced_.push_back(voice);
  }
  for (const Voice* voice : advanced_) {
    PrefetchObject(voice->frames[voice->due_count]);
    if (voice->due_count == 0) continue;
    PrefetchObject(voice->frames.front());
    PrefetchBytes(&voice->frames[voice->old_count], 2 * sizeof(ScheduledFrame));
    PrefetchRecord(voice->active_index);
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
  TrimHistory(voice);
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
  ++voice.due_count;
  voice.last_sequence = frame.sequence;
  last_due_slots_[voice.list_index] = voice.last_due_slot = frame.due_slot;
  if (frame.decoded != nullptr) return UpdateRecord(voice);
  FrameRecord& record = records_[voice.active_index];
  record.is_unheard = std::exchange(record.due_slot, kDistantFutureSlot) == kDistantFutureSlot;
}

void VoiceTable::ActivateVoice(Voice& voice, const VerifiedPose& pose) {
  if (free_indices_.empty()) {
    free_indices_.push_back(records_.size());
    records_.emplace_back();
    sources_.emplace_back();
  }
  voice.active_index = free_indices_.back();
  free_indices_.pop_back();
  grid_.InsertItem(voice, pose.instance, pose.pose.position, voice.active_index);
  voice.list_index = active_.size();
  active_.push_back(&voice);
  last_due_slots_.emplace_back();
  // An imported listener's CrowdUpdate may name a speaker who was never decoded here.
  records_[voice.active_index] = {.voice = &voice, .speaker_id = voice.id};
}

void VoiceTable::DeactivateVoice(TimePoint now, Voice& voice) {
  grid_.RemoveItem(voice);
  active_.back()->list_index = voice.list_index;
  active_[voice.list_index] = active_.back();
  active_.pop_back();
  last_due_slots_[voice.list_index] = last_due_slots_.back();
  last_due_slots_.pop_back();
  free_indices_.push_back(voice.active_index);
  records_[voice.active_index].voice = nullptr;
  LogSpurt(now, voice);
  while (voice.due_count > 0) PopOldestFrame(voice);
  voice.frames.set_capacity(0);
  SetEvidence(voice, nullptr, std::nullopt);
  voice.own_evidence.reset();
}

void VoiceTable::LogSpurt(TimePoint now, Voice& voice) {
  const ScheduledFrame& frame = voice.GetLastDueFrame();
  voice.log_time = now;
  past_spurts_.push_back({&voice, frame.sequence, frame->capture_time, frame->pose, now});
}

void VoiceTable::UpdateRecord(const Voice& voice) {
  const ScheduledFrame& frame = voice.GetLastDueFrame();
  records_[voice.active_index] = MakeFrameRecord(voice, voice.due_count - 1, frame->pose);
  sources_[voice.active_index] = frame.decoded->GetSource();
}

void VoiceTable::RefreshPoses(TimePoint now, std::span<Voice* const> voices) {
  const TimePoint min_time = now + 2 * kFrameDuration - kStaleAge;
  for (const Voice* voice : voices) {
    if (records_[voice->active_index].pose.time < min_time) PrefetchObject(*voice->evidence);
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

void VoiceTable::TrimSilentVoices(TimePoint now) {
  const Slot end_slot =
      std::max(slot_ - kSampleHistorySlots / 4, CeilToSlot(now - kFrameHistoryTimeout));
  for (size_t index = active_.size(); index-- > 0;) {
    if (last_due_slots_[index] >= end_slot) continue;
    Voice& voice = *active_[index];
    if (IsSilentFor(voice, now, kFrameHistoryTimeout)) {
      DeactivateVoice(now, voice);
      continue;
    }
    TrimHistory(voice);
    if (!voice.evidence_batch || voice.old_count < voice.frames.size()) continue;
    voice.own_evidence = std::make_unique<PoseEvidence>(*voice.evidence);
    SetEvidence(voice, voice.own_evidence.get(), std::nullopt);
  }
}

void VoiceTable::ExpireVoices(TimePoint now) {
  if (now < next_trim_time_) return;
  next_trim_time_ = now + kTrimInterval;
  TrimSilentVoices(now);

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
    return true;
  });
}

}  // namespace localemix
