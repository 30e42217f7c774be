#include "mixing/voice_table.h"

#include <boost/smart_ptr/make_local_shared.hpp>

#include "base/prefetch.h"

namespace localemix {
namespace {

// The due frames that a voice keeps. They hold the backlog of a handover.
constexpr size_t kHistorySize = 30;
// Older frames are freed even if the voice has few, because each keeps its whole batch alive.
constexpr Duration kMaxHistoryAge = 2 * kFrameHistoryTimeout;
constexpr int kSweepsPerTimeout = 4;
// What a core reads of nearly every frame.
constexpr size_t kHeaderSize = offsetof(ReleasedFrame, content) + offsetof(FrameContent, payload);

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

void PopOldestFrame(Voice& voice) {
  voice.frames.pop_front();
  --voice.due_count;
}

}  // namespace

void VoiceTable::AddBatch(SharedBatch batch, Slot earliest_slot, FrameFilter filter) {
  const SlotBatch* contents = batch.get();
  const BatchReference<SlotBatch> reference(boost::make_local_shared<SharedBatch>(std::move(batch)),
                                            contents);
  // In short loops, the cache misses of consecutive frames overlap.
  for (const ReleasedFrame& frame : contents->frames) PrefetchBytes(&frame, kHeaderSize);
  for (const ReleasedFrame& frame : contents->frames)
    voices_.prefetch({frame.content.speaker_id, frame.content.stream_id});
  added_.clear();
  for (const ReleasedFrame& frame : contents->frames) {
    if (!filter(frame.content)) continue;
    added_.emplace_back(&frame, &FindOrAddVoice(frame.content));
    PrefetchObject(*added_.back().second);
  }
  for (const auto& [frame, voice] : added_) {
    if (!voice->frames.empty()) PrefetchBytes(&voice->frames.back(), 2 * sizeof(ScheduledFrame));
  }
  for (const auto& [frame, voice] : added_) AddFrame(*voice, {reference, frame}, earliest_slot);
  for (const EvidenceUpdate& update : contents->updates) ApplyUpdate(reference, update);
}

Voice& VoiceTable::FindOrAddVoice(const FrameContent& content) {
  std::unique_ptr<Voice>& voice = voices_[{content.speaker_id, content.stream_id}];
  if (!voice) {
    voice = std::make_unique<Voice>();
    voice->id = content.speaker_id;
    voice->stream_id = content.stream_id;
  }
  return *voice;
}

void VoiceTable::AddFrame(Voice& voice, BatchReference<ReleasedFrame> released,
                          Slot earliest_slot) {
  auto& frames = voice.frames;
  const FrameContent& content = released->content;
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
  voice.evidence = {released, &released->evidence};
  if (frames.full()) frames.set_capacity(frames.capacity() + kHistorySize + 2);
  frames.push_back({.released = std::move(released),
                    .due_slot = slot,
                    .sequence = content.sequence,
                    .duplicate_path = content.duplicate_path});
}

void VoiceTable::ApplyUpdate(const BatchReference<SlotBatch>& batch,
                             const EvidenceUpdate& update) const {
  Voice* voice = FindVoice(update.stream.first, update.stream.second);
  if (voice == nullptr || voice->frames.empty()) return;
  voice->evidence = {batch, &update.evidence};
  for (const auto& [sequence, path] : update.duplicate_paths) {
    const auto frame = std::ranges::find(voice->frames, sequence, &ScheduledFrame::sequence);
    if (frame != voice->frames.end()) frame->duplicate_path = path;
  }
}

Voice* VoiceTable::FindVoice(PlayerId id, StreamId stream_id) const {
  const auto entry = voices_.find({id, stream_id});
  return entry == voices_.end() ? nullptr : entry->second.get();
}

std::span<Voice* const> VoiceTable::AdvanceToSlot(Slot slot) {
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
    PrefetchRecord(voice->active_index);
  }
  for (const Voice* voice : advanced_)
    PrefetchBytes(voice->frames[voice->due_count].released.get(), kHeaderSize);
  for (const Voice* voice : advanced_)
    __builtin_prefetch(voice->frames[voice->due_count].released->decoded.get());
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
  const DecodedFrame* decoded = frame.released->decoded.get();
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
  voice.last_due_slot = frame.due_slot;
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
  active_.push_back(&voice);
  // An imported listener's CrowdUpdate may name a speaker who was never decoded here.
  records_[voice.active_index] = {.voice = &voice, .speaker_id = voice.id};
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

void VoiceTable::ExpireVoices(TimePoint now) {
  const auto is_silent_for = [now](const Voice& voice, Duration timeout) {
    return voice.due_count == voice.frames.size() &&
           now - GetSlotTime(voice.last_due_slot) > timeout;
  };

  if (now < next_free_time_) return;
  next_free_time_ = now + kFrameHistoryTimeout / kSweepsPerTimeout;
  std::erase_if(active_, [&](Voice* voice) {
    // A frame and its predecessor can share a mix.
    while (voice->due_count > 2 && now - GetSlotTime(voice->frames[0].due_slot) > kMaxHistoryAge)
      PopOldestFrame(*voice);
    if (!is_silent_for(*voice, kFrameHistoryTimeout)) return false;
    grid_.RemoveItem(*voice);
    free_indices_.push_back(voice->active_index);
    records_[voice->active_index].voice = nullptr;
    LogSpurt(now, *voice);
    voice->frames.set_capacity(0);
    voice->due_count = 0;
    voice->evidence.reset();
    return true;
  });

  std::erase_if(past_spurts_,
                [&](const PastSpurt& spurt) { return now - spurt.log_time > kAccountingPeriod; });
  if (now < next_erase_time_) return;
  next_erase_time_ = now + kStreamTimeout / kSweepsPerTimeout;
  absl::erase_if(voices_, [&](const auto& entry) {
    const Voice& voice = *entry.second;
    return is_silent_for(voice, kStreamTimeout) && now - voice.log_time > kStreamTimeout;
  });
}

}  // namespace localemix
