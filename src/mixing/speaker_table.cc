#include "mixing/speaker_table.h"

#include "base/prefetch.h"
#include "mixing/hearing_range.h"

namespace localemix {
namespace {

constexpr Duration kHistoryTimeout = 600ms;
// Most pauses between talk spurts are shorter, so a spurt starts with a known delay.
constexpr Duration kSpeakerTimeout = 60s;
static_assert(kSpeakerTimeout > kMaxFrameAge);
constexpr int kSweepsPerTimeout = 4;

VoiceFrame CorrectTimes(CaptureClock& clock, TimePoint arrival, VoiceFrame frame) {
  const Duration correction = clock.AddVote(arrival, frame);
  frame.capture_time += correction;
  frame.pose.time += correction;
  return frame;
}

// Call after the speaker's buffer has accepted `frame`.
void UpdateDiscontinuity(Speaker& speaker, const VoiceFrame& frame) {
  const auto& frames = speaker.buffer.GetFrames();
  if (frames.size() < 2) return;
  const VerifiedPose& from = frames[frames.size() - 2].pose;
  const VerifiedPose& to = frames.back().pose;
  if (frames.back().sequence == frame.sequence && to.time >= from.time &&
      to.max_speed == from.max_speed &&
      IsWithinDistance(from, to, GetMaxTravel(from, to.time - from.time)))
    return;
  speaker.discontinuity_time =
      std::max({speaker.discontinuity_time, from.time, to.time, frame.pose.time});
}

// Whether the speed limit allows the move from `pose` to `later`. A departure time is rounded up,
// so it can follow the first pose at the destination.
bool IsConnected(const VerifiedPose& pose, const VerifiedPose& later) {
  return IsWithinDistance(pose, later, GetMaxTravel(pose, later.time - pose.time + kFrameDuration));
}

// As Speaker::FindLaterPose, among the poses of frames.
const VerifiedPose& FindBufferedPose(const Speaker& speaker, const VerifiedPose& pose,
                                     TimePoint min_time) {
  const JitterBuffer& buffer = speaker.buffer;
  const bool has_departed = pose.time < speaker.departure_time;
  const VerifiedPose& newest = buffer.GetFrames().back().pose;
  if (!has_departed && newest.time <= min_time) return newest;
  // While a crowd's mixes lag, every scene asks for every speaker, so this reads few frames.
  if (!has_departed && pose.time > speaker.discontinuity_time) {
    const auto& frames = buffer.GetFrames();
    const size_t later_count = (newest.time - min_time) / kFrameDuration + 1;  // An estimate.
    size_t index = frames.size() - std::min(later_count, frames.size());
    while (frames[index].pose.time < min_time) ++index;
    while (index > 0 && frames[index - 1].pose.time >= min_time) --index;
    return frames[index].pose;
  }
  const VerifiedPose* later = &pose;
  for (const BufferedFrame& frame : buffer.GetFrames()) {
    if (frame.pose.time <= later->time) continue;
    const bool is_connected = IsConnected(pose, frame.pose);
    // The marker of a teleport may be lost.
    if (!has_departed && !is_connected) return newest;
    if (later->time < min_time && is_connected &&
        (!has_departed || frame.pose.time < speaker.departure_time))
      later = &frame.pose;
  }
  return *later;
}

}  // namespace

const VerifiedPose& Speaker::FindLaterPose(const VerifiedPose& pose, TimePoint min_time) const {
  const VerifiedPose& later = FindBufferedPose(*this, pose, min_time);
  const bool is_confirmed =
      later.time < min_time && later.time < confirmed_pose.time &&
      (later.time >= departure_time || confirmed_pose.time < departure_time) &&
      IsConnected(later, confirmed_pose);
  return is_confirmed ? confirmed_pose : later;
}

void Speaker::PrefetchNextFrame() const {
  constexpr size_t kHeaderSize = sizeof(BufferedFrame) - sizeof(BufferedFrame::payload);
  const size_t index = buffer.GetReleasedCount();
  if (index == buffer.GetFrames().size()) return;
  PrefetchBytes(&buffer.GetFrames()[index], kHeaderSize);
  if (index > 0) PrefetchBytes(&buffer.GetLastReleased(), kHeaderSize);
  decoder.PrefetchFrames();
}

std::optional<uint32_t> Speaker::FindConfirmedPath(const BufferedFrame& frame,
                                                   const VerifiedPose& pose, TimePoint now) const {
  if (pose.time < departure_time) return std::nullopt;
  // The marker of a teleport may be lost.
  if (pose.time < confirmed_pose.time && !IsConnected(pose, confirmed_pose)) return std::nullopt;
  if (confirmations.IsConfirmed(frame.path, now)) return frame.path;
  if (frame.duplicate_path != 0 && confirmations.IsConfirmed(frame.duplicate_path, now))
    return frame.duplicate_path;
  return std::nullopt;
}

std::pair<Speaker*, JitterBuffer::InsertResult> SpeakerTable::InsertFrame(TimePoint arrival,
                                                                          const VoiceFrame& frame,
                                                                          Slot earliest_slot) {
  Speaker& speaker = FindOrAddSpeaker(frame);
  if (!speaker.is_admitted) arbiter_.RequestAdmission(speaker, frame.capture_time);
  if (!speaker.is_admitted) return {&speaker, JitterBuffer::InsertResult::kLate};
  const VoiceFrame corrected = CorrectTimes(speaker.clock, arrival, frame);
  const std::optional<Duration> lateness = speaker.buffer.FindLateness(arrival, corrected);
  if (lateness) stall_margin_.AddSample(*lateness);
  const JitterBuffer::InsertResult result = speaker.buffer.InsertFrame(arrival, corrected);
  speaker.confirmations.AddFrame(arrival, frame);
  if (result == JitterBuffer::InsertResult::kAccepted) {
    speaker.route_delay.AddFrame(arrival, corrected);
    UpdateDiscontinuity(speaker, corrected);
    if (speaker.best_delays != frame.best_delays) speaker.best_delays = frame.best_delays;
    if (speaker.next_due_slot == kDistantFutureSlot) waiting_.push_back(&speaker);
    // While the engine lags, a further frame does not concern the one that is long overdue.
    if (speaker.next_due_slot + kSlotsPerFrame >= FloorToSlot(arrival) || !lateness)
      ScheduleNextFrame(speaker, earliest_slot);
  }
  return {&speaker, result};
}

void SpeakerTable::LogSpurt(TimePoint now, Speaker& speaker, const BufferedFrame& last_frame) {
  speaker.log_time = now;
  past_spurts_.push_back({&speaker, last_frame, now});
}

Speaker& SpeakerTable::FindOrAddSpeaker(const VoiceFrame& frame) {
  std::unique_ptr<Speaker>& speaker = speakers_[{frame.speaker_id, frame.stream_id}];
  if (!speaker) {
    speaker = std::make_unique<Speaker>();
    speaker->id = frame.speaker_id;
    speaker->stream_id = frame.stream_id;
  }
  return *speaker;
}

void SpeakerTable::ApplyTeleportMarker(const VoiceFrame& marker) {
  const auto entry = speakers_.find({marker.speaker_id, marker.stream_id});
  if (entry == speakers_.end()) return;
  if (marker.confirmed_sites != 0) {
    VerifiedPose& pose = entry->second->confirmed_pose;
    if (marker.pose.time > pose.time) pose = marker.pose;
    return entry->second->confirmations.AddConfirmation(marker);
  }
  // Each of the speaker's attachments sends a marker, and a standby's has an older pose.
  TimePoint& departure_time = entry->second->departure_time;
  departure_time = std::max(departure_time, marker.pose.time + kFrameDuration);
}

Speaker* SpeakerTable::FindSpeaker(PlayerId id, StreamId stream_id) const {
  const auto entry = speakers_.find({id, stream_id});
  return entry == speakers_.end() ? nullptr : entry->second.get();
}

std::span<Speaker* const> SpeakerTable::ReleaseFrames(Slot slot) {
  released_.clear();
  if (slot < next_due_slot_) return released_;
  next_due_slot_ = kDistantFutureSlot;
  for (const Speaker* speaker : waiting_) {
    if (speaker->next_due_slot > slot) continue;
    PrefetchObject(*speaker);
    speaker->PrefetchNextFrame();
    if (speaker->buffer.GetReleasedCount() > 0) PrefetchObject(records_[speaker->active_index]);
  }
  std::erase_if(waiting_, [&](Speaker* speaker) {
    if (speaker->next_due_slot <= slot) ReleaseFrame(*speaker, slot);
    next_due_slot_ = std::min(next_due_slot_, speaker->next_due_slot);
    return speaker->next_due_slot == kDistantFutureSlot;
  });
  return released_;
}

void SpeakerTable::RescheduleFrames(Speaker& speaker, size_t frame_index, Slot due_slot,
                                    Slot released_slot) {
  JitterBuffer& buffer = speaker.buffer;
  buffer.RewindTo(frame_index, due_slot);
  if (buffer.GetReleasedCount() > 0) {
    speaker.decoder = {};
    speaker.decoder.CountReleasedFrame();
    records_[speaker.active_index].due_slot = kDistantFutureSlot;
  }
  const auto& frames = buffer.GetFrames();
  for (size_t index = buffer.GetReleasedCount(); index < frames.size(); ++index) {
    const Slot distance = SubtractSequences(frames[index].sequence, frames[frame_index].sequence);
    const Slot slot = due_slot + distance * kSlotsPerFrame;
    if (slot > released_slot) break;
    ReleaseFrame(speaker, slot);
  }
  std::erase(waiting_, &speaker);
  ScheduleNextFrame(speaker, released_slot + 1);
  if (speaker.next_due_slot != kDistantFutureSlot) waiting_.push_back(&speaker);
}

void SpeakerTable::ScheduleNextFrame(Speaker& speaker, Slot earliest_slot) {
  speaker.next_due_slot = speaker.buffer.FindNextDueSlot(earliest_slot);
  next_due_slot_ = std::min(next_due_slot_, speaker.next_due_slot);
}

void SpeakerTable::ReleaseFrame(Speaker& speaker, Slot slot) {
  JitterBuffer& buffer = speaker.buffer;
  const BufferedFrame& frame = buffer.GetFrames()[buffer.GetReleasedCount()];
  const VerifiedPose& pose = frame.pose;
  if (buffer.GetReleasedCount() == 0) {
    speaker.active_index = AllocateActiveIndex();
    grid_.InsertItem(speaker, pose.instance, pose.pose.position, speaker.active_index);
    active_.push_back(&speaker);
    records_[speaker.active_index].speaker = &speaker;
    // An imported listener's CrowdUpdate may name a speaker who was never decoded here.
    records_[speaker.active_index].speaker_id = speaker.id;
  } else {
    grid_.MoveItem(speaker, pose.instance, pose.pose.position);
    if (frame.sequence - buffer.GetLastReleased().sequence > frame.spurt_index)
      LogSpurt(GetSlotTime(slot), speaker, buffer.GetLastReleased());
  }
  buffer.ReleaseNextFrame(slot);
  speaker.decoder.CountReleasedFrame();
  FrameRecord& record = records_[speaker.active_index];
  record.is_unheard = std::exchange(record.due_slot, kDistantFutureSlot) == kDistantFutureSlot;
  speaker.next_due_slot = buffer.FindNextDueSlot(slot + 1);
  released_.push_back(&speaker);
}

void SpeakerTable::UpdateRecord(Speaker& speaker) {
  const JitterBuffer& buffer = speaker.buffer;
  FrameRecord& record = records_[speaker.active_index];
  record = MakeFrameRecord(speaker, buffer.GetReleasedCount() - 1, buffer.GetLastReleased().pose);
  speaker.buffer.SetQuiet(record.level >= kQuietLevel);
  sources_[speaker.active_index] =
      speaker.decoder.FindFrame(buffer, buffer.GetReleasedCount() - 1)->GetSource();
}

void SpeakerTable::RefreshPoses(TimePoint now, std::span<Speaker* const> speakers) {
  const TimePoint min_time = now + 2 * kFrameDuration - kStaleAge;
  for (const Speaker* speaker : speakers) {
    const Duration distance = min_time - records_[speaker->active_index].pose.time;
    if (distance <= 0us) continue;
    const auto& frames = speaker->buffer.GetFrames();
    const size_t estimate = speaker->buffer.GetReleasedCount() + distance / kFrameDuration;
    for (const size_t index : {estimate - 1, estimate, frames.size()})
      PrefetchObject(frames[std::min(index, frames.size() - 1)].pose);
  }
  for (const Speaker* speaker : speakers) RefreshPose(min_time, *speaker);
}

void SpeakerTable::RefreshPose(TimePoint min_time, const Speaker& speaker) {
  FrameRecord& record = records_[speaker.active_index];
  if (!speaker.decoder.IsUpToDate() || record.pose.time >= min_time ||
      record.pose.time <= std::max(speaker.discontinuity_time, speaker.departure_time))
    return;
  const VerifiedPose& pose = speaker.FindLaterPose(record.pose, min_time);
  // The pose must turn stale before SegmentResolver would find the frame expired.
  if (pose.time + kStaleAge - record.capture_time <= kMaxMixerWait)
    record = MakeFrameRecord(speaker, speaker.buffer.GetReleasedCount() - 1, pose);
}

uint32_t SpeakerTable::AllocateActiveIndex() {
  if (free_indices_.empty()) {
    records_.emplace_back();
    sources_.emplace_back();
    return records_.size() - 1;
  }
  const uint32_t index = free_indices_.back();
  free_indices_.pop_back();
  return index;
}

void SpeakerTable::ExpireSpeakers(TimePoint now) {
  const auto is_silent_for = [now](const Speaker& speaker, Duration timeout) {
    return speaker.next_due_slot == kDistantFutureSlot &&
           now - GetSlotTime(speaker.buffer.GetLastDueSlot()) > timeout;
  };

  if (now < next_free_time_) return;
  next_free_time_ = now + kHistoryTimeout / kSweepsPerTimeout;
  std::erase_if(active_, [&](Speaker* speaker) {
    if (!is_silent_for(*speaker, kHistoryTimeout)) return false;
    grid_.RemoveItem(*speaker);
    free_indices_.push_back(speaker->active_index);
    records_[speaker->active_index].speaker = nullptr;
    LogSpurt(now, *speaker, speaker->buffer.GetLastReleased());
    speaker->buffer.FreeHistory();
    speaker->decoder = {};
    return true;
  });

  std::erase_if(past_spurts_,
                [&](const PastSpurt& spurt) { return now - spurt.log_time > kAccountingPeriod; });
  if (now < next_erase_time_) return;
  next_erase_time_ = now + kSpeakerTimeout / kSweepsPerTimeout;
  const auto is_expired = [&](const Speaker& speaker) {
    return is_silent_for(speaker, kSpeakerTimeout) && now - speaker.log_time > kSpeakerTimeout;
  };
  arbiter_.RemoveSpeakers(is_expired);
  absl::erase_if(speakers_, [&](const auto& entry) { return is_expired(*entry.second); });
}

}  // namespace localemix
