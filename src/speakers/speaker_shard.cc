#include "speakers/speaker_shard.h"

#include <algorithm>

#include "speakers/pose_bounds.h"

namespace localemix {
namespace {

using InsertResult = JitterBuffer::InsertResult;

// With the payload and the arrays of the evidence.
constexpr size_t kUsualReleaseSize = sizeof(ReleasedFrame) + 192;
constexpr int kSweepsPerTimeout = 4;
// Listeners come and go during a spurt, so its hints are renewed after this many frames.
constexpr int kFramesPerHint = 16;

bool NeedsHints(const Speaker& speaker, const VoiceFrame& frame) {
  return !speaker.hint_sequence || SubtractSequences(frame.sequence, *speaker.hint_sequence) >
                                       std::min<int>(frame.spurt_index, kFramesPerHint);
}

// The jitter buffer must cover the usual wait for another thread, but not a stall.
TimePoint AddHandoffWait(TimePoint arrival, TimePoint handoff_time, VoiceFrame& frame) {
  const Duration wait = std::clamp<Duration>(handoff_time - arrival, 0us, kFrameDuration);
  frame.hold_time += wait;
  return arrival + wait;
}

}  // namespace

void SpeakerShard::ApplyInput(const Runner& runner, ShardInput& input, ShardIndex home_core,
                              Slot earliest_slot) {
  store_.RecycleGroups();
  const std::span<ShardInput::Frame> entries = input.frames;
  BoundedVector<Speaker*, kGroupSize> speakers;
  PrefetchBytes(input.payloads.data(), std::min(input.payloads.size(), kGroupSize * 128));
  input.VisitFrames([&](size_t index, ShardInput::Frame& entry) {
    if (index % kGroupSize == 0)
      speakers = FindSpeakers(entries.subspan(index, std::min(kGroupSize, entries.size() - index)));
    auto& [arrival, frame] = entry;
    Speaker* speaker = speakers[index % kGroupSize];
    if (speaker == nullptr) speaker = FindSpeaker(frame);  // An earlier frame may have added it.
    if (frame.IsTeleportMarker()) {
      if (speaker == nullptr) return;
      speaker->ApplyMarker(frame);
      return MarkEvidence(*speaker);
    }
    if (speaker == nullptr) speaker = &AddSpeaker(frame);
    if (NeedsHints(*speaker, frame)) {
      const ShardMask cores = runner.audiences.FindHearingCores(frame.speaker_id, frame.pose);
      speaker->needs_samples = runner.audiences.NeedsSamples(cores);
      speaker->has_foreign_audience = (cores & ~ToShardMask(home_core)) != 0;
    }
    // Another core may have mixed the current slot already, so its frames are due in the next one.
    const TimePoint handoff_time = speaker->has_foreign_audience ? runner.now
                                   : input.source != home_core   ? input.post_time
                                                                 : arrival;
    InsertFrame(runner, *speaker, AddHandoffWait(arrival, handoff_time, frame), frame,
                earliest_slot);
  });
  // The frames of a player's other streams are treated as after a teleport.
  for (const auto& [time, stream] : input.logins) {
    Speaker* speaker = arbiter_.FindAdmittedSpeaker(stream.first);
    if (speaker == nullptr || speaker->stream_id == stream.second) continue;
    speaker->departure_time = std::max(speaker->departure_time, time);
    MarkEvidence(*speaker);
  }
}

Speaker* SpeakerShard::FindSpeaker(const VoiceFrame& frame) const {
  const auto entry = speakers_.find({frame.speaker_id, frame.stream_id});
  return entry == speakers_.end() ? nullptr : entry->second.get();
}

Speaker& SpeakerShard::AddSpeaker(const VoiceFrame& frame) {
  auto speaker = std::make_unique<Speaker>();
  speaker->id = frame.speaker_id;
  speaker->stream_id = frame.stream_id;
  speaker->index = free_indices_.empty() ? speakers_.size() : free_indices_.back();
  if (!free_indices_.empty()) free_indices_.pop_back();
  return *(speakers_[{frame.speaker_id, frame.stream_id}] = std::move(speaker));
}

BoundedVector<Speaker*, SpeakerShard::kGroupSize> SpeakerShard::FindSpeakers(
    std::span<const ShardInput::Frame> frames) const {
  PrefetchBytes(frames.data(), frames.size_bytes());
  for (const ShardInput::Frame& entry : frames)
    speakers_.prefetch({entry.frame.speaker_id, entry.frame.stream_id});
  BoundedVector<Speaker*, kGroupSize> speakers;
  for (const ShardInput::Frame& entry : frames) speakers.push_back(FindSpeaker(entry.frame));
  size_t audio_count = 0;
  for (size_t index = 0; index < frames.size(); ++index) {
    if (speakers[index] != nullptr) speakers[index]->PrefetchState();
    if (!frames[index].frame.IsTeleportMarker()) store_.PrefetchFrame(audio_count++);
  }
  for (const Speaker* speaker : speakers) {
    if (speaker != nullptr) speaker->buffer.PrefetchFrames();
  }
  return speakers;
}

void SpeakerShard::InsertFrame(const Runner& runner, Speaker& speaker, TimePoint arrival,
                               VoiceFrame& frame, Slot earliest_slot) {
  // Most frames from other mixers omit these two fields.
  if (!frame.best_delays.delays.empty()) speaker.best_delays = frame.best_delays;
  if (frame.issued_at != UnixTime{}) speaker.issued_at = frame.issued_at;
  frame.issued_at = speaker.issued_at;
  if (!speaker.is_admitted) arbiter_.RequestAdmission(speaker, frame.capture_time);
  if (!speaker.is_admitted) {
    ++runner.counters.late_frames;
    return;
  }
  JitterBuffer& buffer = speaker.buffer;
  const Duration correction = speaker.clock.AddVote(arrival, frame);
  frame.capture_time += correction;
  frame.pose.time += correction;
  const std::optional<Duration> lateness = buffer.FindLateness(arrival, frame);
  if (lateness) stall_margin_.AddSample(*lateness);
  const InsertResult result = buffer.InsertFrame(arrival, frame, store_);
  speaker.confirmations.AddFrame(arrival, frame);
  if (result == InsertResult::kNewRoute)
    batch_.duplicates.push_back(
        {speaker.index, speaker.stream_id, frame.sequence, EncodePath(frame.path)});
  if (speaker.HasAgingPose(runner.now)) MarkEvidence(speaker);
  if (result != InsertResult::kAccepted) {
    ++(result == InsertResult::kLate ? runner.counters.late_frames
                                     : runner.counters.duplicate_frames);
    return;
  }

  speaker.route_delay.AddFrame(arrival, frame);
  const bool needs_hints = NeedsHints(speaker, frame);
  if (needs_hints) {
    speaker.hint_sequence = frame.sequence;
    buffer.SetSpareDelay(runner.uses_full_margins
                             ? SpareDelay{}
                             : runner.audiences.FindSpareDelay(frame, speaker.best_delays,
                                                               buffer.GetRequiredDelay(),
                                                               stall_margin_.GetMargin()));
  }
  // While the shard lags, a further frame does not concern the one that is long overdue.
  if (speaker.next_due_slot + kSlotsPerFrame >= FloorToSlot(arrival) || !lateness || needs_hints)
    schedule_.SetDueSlot(speaker, buffer.FindNextDueSlot(earliest_slot));
}

void SpeakerShard::MarkEvidence(Speaker& speaker) {
  if (speaker.buffer.HasHistory() && !std::exchange(speaker.has_new_evidence, true))
    updated_.push_back(&speaker);
}

void SpeakerShard::ReleaseFrames(const Runner& runner, bool skips_samples) {
  const Slot slot = schedule_.GetFirstSlot();
  const std::span entries = schedule_.TakeFirstSlot();
  for (size_t start = 0; start < entries.size(); start += kGroupSize) {
    const std::span group = entries.subspan(start, std::min(kGroupSize, entries.size() - start));
    for (const ReleaseSchedule::Entry& entry : group) entry.speaker->PrefetchState();
    for (const ReleaseSchedule::Entry& entry : group) entry.speaker->PrefetchRelease();
    store_.GetArena().PrefetchStorage(group.size() * kUsualReleaseSize);
    for (const ReleaseSchedule::Entry& entry : group)
      ReleaseFrame(runner, *entry.speaker, slot, skips_samples);
  }
  FillDecoderLanes(runner.decoder);
  runner.decoder.Flush();

  // The decoder has needed the predecessors until now.
  const std::span released = std::span(batch_.entries).last(entries.size());
  for (size_t index = 0; index < released.size(); ++index) {
    Speaker& speaker = *entries[index].speaker;
    JitterBuffer& buffer = speaker.buffer;
    speaker.last_decoded = released[index].frame->decoded;
    const Slot next_slot = buffer.FindNextDueSlot(slot + 1);
    if (next_slot != kDistantFutureSlot) schedule_.SetDueSlot(speaker, next_slot);
    buffer.SetQuiet(speaker.last_decoded && speaker.last_decoded->GetLevel() >= kQuietLevel);
  }
}

void SpeakerShard::ReleaseFrame(const Runner& runner, Speaker& speaker, Slot slot,
                                bool skips_samples) {
  DecodedReference samples = std::exchange(speaker.next_decoded, nullptr);
  const DecodedFrame* predecessor = speaker.FindPredecessor(speaker.GetNextFrame());
  if (!speaker.buffer.HasHistory()) active_.push_back(&speaker);
  ReleasedFrame& frame = speaker.buffer.ReleaseNextFrame(slot, store_);
  // A full buffer may have dropped the frame that was decoded early.
  if (predecessor == nullptr) samples = nullptr;
  if (!samples && speaker.needs_samples && !skips_samples)
    samples = runner.decoder.AddFrame(store_.GetSamplePool(), predecessor, frame.content.payload);
  frame.decoded = samples.get();
  store_.KeepSamples(std::move(samples));
  frame.best_delays = speaker.best_delays;
  frame.evidence.shard = batch_.shard;
  speaker.WriteEvidence(runner.now, store_.GetArena(), frame.evidence);
  frame.route_delay = frame.evidence.route_delay;
  speaker.has_new_evidence = false;
  const VerifiedPose& pose = frame.content.pose;
  batch_.entries.push_back({&frame, speaker.index, pose.instance, pose.pose.position});
}

void SpeakerShard::FillDecoderLanes(FrameDecoder& decoder) {
  early_decodes_.clear();
  schedule_.TakeEarlyDecodes(decoder.CountFreeLanes(), early_decodes_);
  for (const Speaker* speaker : early_decodes_) speaker->PrefetchState();
  for (const Speaker* speaker : early_decodes_) speaker->PrefetchRelease();
  for (Speaker* speaker : early_decodes_) {
    if (!speaker->CanDecodeEarly()) continue;
    speaker->next_decoded = decoder.AddFrame(store_.GetSamplePool(), speaker->last_decoded.get(),
                                             speaker->GetNextFrame().payload);
  }
}

SharedBatch SpeakerShard::TakeBatch(TimePoint now) {
  for (Speaker* speaker : updated_) {
    if (!std::exchange(speaker->has_new_evidence, false)) continue;
    auto* evidence = new (store_.GetArena().Allocate<PoseEvidence>()) PoseEvidence;
    evidence->shard = batch_.shard;
    speaker->WriteEvidence(now, store_.GetArena(), *evidence);
    batch_.updates.push_back({evidence, speaker->index, speaker->stream_id});
  }
  updated_.clear();
  if (batch_.entries.empty() && batch_.updates.empty() && batch_.duplicates.empty()) return nullptr;
  auto batch = std::make_shared<SlotBatch>(batch_);
  store_.SetOwners(now, *batch);
  batch_.entries.clear();
  batch_.updates.clear();
  batch_.duplicates.clear();
  return batch;
}

void SpeakerShard::ExpireSpeakers(TimePoint now) {
  const auto is_silent_for = [now](const Speaker& speaker, Duration timeout) {
    return speaker.next_due_slot == kDistantFutureSlot &&
           now - GetSlotTime(speaker.buffer.GetLastRelease().due_slot) > timeout;
  };

  if (now < next_free_time_ || !updated_.empty()) return;
  next_free_time_ = now + kFrameHistoryTimeout / kSweepsPerTimeout;
  std::erase_if(active_, [&](Speaker* speaker) {
    if (!is_silent_for(*speaker, kFrameHistoryTimeout)) return false;
    speaker->buffer.ClearHistory();
    speaker->last_decoded = nullptr;
    return true;
  });
  store_.RecycleGroups();
  store_.FreeSurplus();

  if (now < next_erase_time_) return;
  next_erase_time_ = now + kStreamTimeout / kSweepsPerTimeout;
  const auto is_expired = [&](const Speaker& speaker) {
    return is_silent_for(speaker, kStreamTimeout);
  };
  arbiter_.RemoveSpeakers(is_expired);
  absl::erase_if(speakers_, [&](const auto& entry) {
    if (!is_expired(*entry.second)) return false;
    free_indices_.push_back(entry.second->index);
    return true;
  });
}

}  // namespace localemix
