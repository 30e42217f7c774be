#include "speakers/speaker_shard.h"

#include <algorithm>

#include "speakers/pose_bounds.h"

namespace localemix {
namespace {

using InsertResult = JitterBuffer::InsertResult;

constexpr size_t kPrefetchCount = 16;  // Frames whose cache misses overlap.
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
  const std::span<ShardInput::Frame> entries = input.frames;
  for (size_t index = 0; index < entries.size(); ++index) {
    if (index % kPrefetchCount == 0 && entries.size() > 1)
      PrefetchSpeakers(entries.subspan(index, std::min(kPrefetchCount, entries.size() - index)));
    auto& [arrival, frame, payload] = entries[index];
    frame.payload = payload.GetBytes();
    Speaker* speaker = FindSpeaker(frame);
    if (frame.IsTeleportMarker()) {
      if (speaker == nullptr) continue;
      speaker->ApplyMarker(frame);
      MarkEvidence(*speaker);
      continue;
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
  }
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
  std::unique_ptr<Speaker>& speaker = speakers_[{frame.speaker_id, frame.stream_id}];
  speaker = std::make_unique<Speaker>();
  speaker->id = frame.speaker_id;
  speaker->stream_id = frame.stream_id;
  return *speaker;
}

void SpeakerShard::PrefetchSpeakers(std::span<const ShardInput::Frame> frames) const {
  BoundedVector<const Speaker*, kPrefetchCount> speakers;
  for (const ShardInput::Frame& entry : frames) {
    const Speaker* speaker = FindSpeaker(entry.frame);
    if (speaker == nullptr) continue;
    PrefetchObject(*speaker);
    speakers.push_back(speaker);
  }
  for (const Speaker* speaker : speakers) speaker->buffer.PrefetchNewestFrames();
}

void SpeakerShard::InsertFrame(const Runner& runner, Speaker& speaker, TimePoint arrival,
                               const VoiceFrame& frame, Slot earliest_slot) {
  if (!speaker.is_admitted) arbiter_.RequestAdmission(speaker, frame.capture_time);
  if (!speaker.is_admitted) {
    ++runner.counters.late_frames;
    return;
  }
  JitterBuffer& buffer = speaker.buffer;
  VoiceFrame corrected = frame;
  const Duration correction = speaker.clock.AddVote(arrival, frame);
  corrected.capture_time += correction;
  corrected.pose.time += correction;
  const std::optional<Duration> lateness = buffer.FindLateness(arrival, corrected);
  if (lateness) stall_margin_.AddSample(*lateness);
  const InsertResult result = buffer.InsertFrame(arrival, corrected);
  speaker.confirmations.AddFrame(arrival, frame);
  if (result == InsertResult::kNewRoute &&
      buffer.FindFrameIndex(frame.sequence) < buffer.GetReleasedCount())
    speaker.duplicate_paths.emplace_back(frame.sequence, EncodePath(frame.path));
  if (speaker.HasAgingPose(runner.now) || !speaker.duplicate_paths.empty()) MarkEvidence(speaker);
  if (result != InsertResult::kAccepted) {
    ++(result == InsertResult::kLate ? runner.counters.late_frames
                                     : runner.counters.duplicate_frames);
    return;
  }

  speaker.route_delay.AddFrame(arrival, corrected);
  speaker.UpdateDiscontinuity(corrected);
  if (speaker.best_delays != frame.best_delays) speaker.best_delays = frame.best_delays;
  const bool needs_hints = NeedsHints(speaker, frame);
  if (needs_hints) {
    speaker.hint_sequence = frame.sequence;
    buffer.SetSpareDelay(runner.uses_full_margins
                             ? SpareDelay{}
                             : runner.audiences.FindSpareDelay(frame, buffer.GetRequiredDelay(),
                                                               stall_margin_.GetMargin()));
  }
  if (speaker.next_due_slot == kDistantFutureSlot) waiting_.push_back(&speaker);
  // While the shard lags, a further frame does not concern the one that is long overdue.
  if (speaker.next_due_slot + kSlotsPerFrame >= FloorToSlot(arrival) || !lateness || needs_hints)
    ScheduleNextFrame(speaker, earliest_slot);
  OfferFrame(speaker);
}

void SpeakerShard::ScheduleNextFrame(Speaker& speaker, Slot earliest_slot) {
  speaker.next_due_slot = speaker.buffer.FindNextDueSlot(earliest_slot);
  next_due_slot_ = std::min(next_due_slot_, speaker.next_due_slot);
}

void SpeakerShard::MarkEvidence(Speaker& speaker) {
  if (speaker.buffer.GetReleasedCount() > 0 && !std::exchange(speaker.has_new_evidence, true))
    updated_.push_back(&speaker);
}

void SpeakerShard::ReleaseFrames(const Runner& runner, bool skips_samples) {
  const Slot slot = std::exchange(next_due_slot_, kDistantFutureSlot);
  released_.clear();
  for (Speaker* speaker : waiting_) {
    if (speaker->next_due_slot > slot) continue;
    PrefetchObject(*speaker);
    PrefetchObject(*speaker->FindWaitingFrame());
    released_.push_back(speaker);
  }
  if (batch_.frames.empty()) batch_.frames.reserve(released_.size());
  for (Speaker* speaker : released_) ReleaseFrame(runner, *speaker, slot, skips_samples);
  DecodeOfferedFrames(runner.decoder, slot);
  runner.decoder.Flush();

  const std::span frames = std::span(batch_.frames).last(released_.size());
  for (size_t index = 0; index < frames.size(); ++index) {
    Speaker& speaker = *released_[index];
    speaker.last_decoded = frames[index].decoded;
    speaker.buffer.SetQuiet(speaker.last_decoded &&
                            speaker.last_decoded->GetLevel() >= kQuietLevel);
    if (speaker.next_due_slot != kDistantFutureSlot) OfferFrame(speaker);
  }
  std::erase_if(waiting_, [&](const Speaker* speaker) {
    next_due_slot_ = std::min(next_due_slot_, speaker->next_due_slot);
    return speaker->next_due_slot == kDistantFutureSlot;
  });
}

void SpeakerShard::ReleaseFrame(const Runner& runner, Speaker& speaker, Slot slot,
                                bool skips_samples) {
  JitterBuffer& buffer = speaker.buffer;
  const BufferedFrame& frame = *speaker.FindWaitingFrame();
  ReleasedFrame& released = batch_.frames.emplace_back();
  const DecodedFrame* predecessor = speaker.FindPredecessor(frame);
  if (SharedFrame next = std::move(speaker.next_decoded); next && predecessor != nullptr) {
    released.decoded = std::move(next);
  } else if (speaker.needs_samples && !skips_samples) {
    released.decoded = runner.decoder.AddFrame(predecessor, frame.payload.GetBytes());
  }

  if (buffer.GetReleasedCount() == 0) active_.push_back(&speaker);
  const bool follows_frame = buffer.GetReleasedCount() > 0 && frame.spurt_index > 0;
  const VerifiedPose& previous = follows_frame ? buffer.GetLastReleased().pose : frame.pose;
  released.previous_position = ExtrapolatePosition(previous, frame.pose.time);
  released.previous_velocity = previous.pose.velocity;
  buffer.ReleaseNextFrame(slot);
  released.content = frame;
  released.best_delays = speaker.best_delays;
  released.evidence.shard = index_;
  speaker.WriteEvidence(runner.now, released.evidence);
  released.route_delay = released.evidence.route_delay;
  speaker.has_new_evidence = !speaker.duplicate_paths.empty();
  speaker.next_due_slot = buffer.FindNextDueSlot(slot + 1);
}

void SpeakerShard::OfferFrame(Speaker& speaker) {
  if (speaker.last_decoded && speaker.needs_samples) offers_.push_back(&speaker);
}

void SpeakerShard::DecodeOfferedFrames(FrameDecoder& decoder, Slot slot) {
  for (; !offers_.empty() && decoder.CountFreeLanes() > 0; offers_.pop_front()) {
    Speaker& speaker = *offers_.front();
    const BufferedFrame* frame = speaker.FindWaitingFrame();
    // `last_decoded` is outdated for the speakers of `slot`.
    if (frame == nullptr || speaker.next_decoded || speaker.buffer.GetLastDueSlot() == slot)
      continue;
    // No frame that arrives later can precede a direct successor.
    if (const DecodedFrame* predecessor = speaker.FindPredecessor(*frame))
      speaker.next_decoded = decoder.AddFrame(predecessor, frame->payload.GetBytes());
  }
}

SharedBatch SpeakerShard::TakeBatch(TimePoint now) {
  for (Speaker* speaker : updated_) {
    if (!std::exchange(speaker->has_new_evidence, false)) continue;
    EvidenceUpdate& update = batch_.updates.emplace_back();
    update.stream = {speaker->id, speaker->stream_id};
    update.evidence.shard = index_;
    speaker->WriteEvidence(now, update.evidence);
    update.duplicate_paths = std::exchange(speaker->duplicate_paths, {});
  }
  updated_.clear();
  if (batch_.frames.empty() && batch_.updates.empty()) return nullptr;
  return std::make_shared<const SlotBatch>(std::exchange(batch_, {}));
}

void SpeakerShard::ExpireSpeakers(TimePoint now) {
  const auto is_silent_for = [now](const Speaker& speaker, Duration timeout) {
    return speaker.next_due_slot == kDistantFutureSlot &&
           now - GetSlotTime(speaker.buffer.GetLastDueSlot()) > timeout;
  };

  if (now < next_free_time_ || !updated_.empty()) return;
  next_free_time_ = now + kFrameHistoryTimeout / kSweepsPerTimeout;
  std::erase_if(active_, [&](Speaker* speaker) {
    if (!is_silent_for(*speaker, kFrameHistoryTimeout)) return false;
    speaker->buffer.FreeHistory();
    speaker->last_decoded = nullptr;
    return true;
  });

  if (now < next_erase_time_) return;
  next_erase_time_ = now + kStreamTimeout / kSweepsPerTimeout;
  const auto is_expired = [&](const Speaker& speaker) {
    return is_silent_for(speaker, kStreamTimeout);
  };
  offers_.clear();
  arbiter_.RemoveSpeakers(is_expired);
  absl::erase_if(speakers_, [&](const auto& entry) { return is_expired(*entry.second); });
}

}  // namespace localemix
