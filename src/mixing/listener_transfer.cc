#include "mixing/listener_transfer.h"

#include <algorithm>

#include "mixing/omissions.h"

namespace localemix {
namespace {

using State = MixListener::State;

Slot GetLastMixSlot(const MixListener& listener) {
  return listener.window.slot - listener.window.width;
}

// Converts the listener's crowd state from the indices of `streams` to those of `speakers`.
void ReindexCrowdAges(const SpeakerTable& speakers, std::span<const SpeakerCursor> streams,
                      MixListener& listener) {
  const auto find_index = [&](size_t old_index) -> std::optional<uint32_t> {
    const SpeakerCursor& stream = streams[old_index];
    const Speaker* speaker = speakers.FindSpeaker(stream.speaker_id, stream.stream_id);
    if (speaker == nullptr || speaker->buffer.GetReleasedCount() == 0) return std::nullopt;
    return speaker->active_index;
  };
  const std::vector old_ages = std::exchange(
      *listener.crowd_ages, std::vector(speakers.GetIndexCount(), CrowdUpdate::kAbsentAge));
  for (size_t old_index = 0; old_index < old_ages.size(); ++old_index) {
    if (old_ages[old_index] == CrowdUpdate::kAbsentAge) continue;
    if (const auto index = find_index(old_index))
      (*listener.crowd_ages)[*index] = old_ages[old_index];
  }
  for (const auto& [old_index, age] : std::exchange(listener.crowd_undo_log, {})) {
    if (const auto index = find_index(old_index)) listener.crowd_undo_log.emplace_back(*index, age);
  }
}

}  // namespace

ListenerTransfer PrepareTransfer(const MixContext& context, const MixListener& listener) {
  ListenerTransfer transfer;
  if (listener.crowd_ages) {
    transfer.crowd_streams.resize(context.speakers.GetIndexCount());
    for (const Speaker* speaker : context.speakers.GetActiveSpeakers())
      transfer.crowd_streams[speaker->active_index] = {speaker->id, speaker->stream_id};
  }
  if (listener.state != State::kScheduled || listener.window.is_first) return transfer;
  const Slot last_slot = GetLastMixSlot(listener);
  const auto add_voice = [&](const Speaker& speaker) {
    const size_t due_count = speaker.buffer.CountFramesDueBy(last_slot);
    if (due_count == 0) return;
    const BufferedFrame& frame = speaker.buffer.GetFrames()[due_count - 1];
    if (last_slot - frame.due_slot >= 2 * kSlotsPerFrame) return;  // A frame and its tail.
    const ResumeFilter& filter = listener.resume_filter;
    transfer.voices.push_back(
        {{speaker.id, speaker.stream_id, frame.sequence},
         frame.due_slot,
         frame.capture_time > filter.GetHorizon() || filter.CountNewFrames(speaker, frame) > 0});
  };
  context.speakers.GetGrid().VisitItems(listener.pose.instance, listener.pose.pose.position,
                                        GetSearchRadius(context, listener), add_voice);
  return transfer;
}

void ListenerImporter::AddListener(MixListener& listener, ListenerTransfer& transfer,
                                   Duration max_backlog) {
  if (listener.crowd_ages) ReindexCrowdAges(context_.speakers, transfer.crowd_streams, listener);
  if (!transfer.is_mixing) return;
  if (transfer.voices.empty()) {
    // This engine may have released a frame long before the exporting one would have.
    listener.timeline_end = kDistantPastSlot;
    return backlogs_.AddListener(listener, max_backlog);
  }
  imports_.push_back({&listener, std::move(transfer.voices), max_backlog, listener.volumes});
}

void ListenerImporter::StartListeners() {
  std::erase_if(imports_, [&](const Import& entry) {
    if (GetLastMixSlot(*entry.listener) > context_.slot) return false;
    StartListener(entry);
    return true;
  });
}

void ListenerImporter::StartListener(const Import& entry) {
  MixListener& listener = *entry.listener;
  if (GetSlotTime(listener.window.slot) < context_.now - entry.max_backlog)
    return backlogs_.AddListener(listener, entry.max_backlog);
  listener.volumes = entry.volumes;
  listener.volumes.SetTargets(listener.settings.volumes, listener.window.slot);
  AdoptDueSlots(entry);
  const Slot last_slot = GetLastMixSlot(listener);
  const Backlog backlog =
      CollectBacklog(context_, listener, CeilToSlot(context_.now - entry.max_backlog));
  if (!backlog.IsEmpty() && backlog.first_frame->due_slot <= last_slot) {
    // The window would skip that frame, so the mixes restart early enough to hold it.
    listener.timeline_end =
        std::min(listener.timeline_end, backlog.first_frame->due_slot + kSlotsPerFrame - 1);
    return backlogs_.AddListener(listener, entry.max_backlog);
  }
  for (const auto& [speaker, count] : backlog.undecoded_frames)
    decode_queue_.RequestFrames(*speaker, count);
  ContinueFrames(entry);
  decode_queue_.DecodeFrames();
  backlogs_.ContinueMixes(listener);
}

void ListenerImporter::AdoptDueSlots(const Import& entry) {
  // The listeners for whom a due slot decides whether they have heard a frame near this one.
  const auto is_near = [&](const MixListener& other, const VerifiedPose& pose, float radius) {
    return IsWithinDistance(other.pose, pose, radius) ||
           (other.teleport_time > context_.now - kAccountingPeriod &&
            IsWithinDistance(other.departure_pose, pose, radius));
  };
  std::vector<const MixListener*> neighbors;
  for (const auto& other : listeners_) {
    if (other && (other->state != State::kStopped || other->paused_slot) &&
        is_near(*other, entry.listener->pose, 2 * context_.GetSearchRadius()))
      neighbors.push_back(other.get());
  }
  for (const ListenerTransfer::Voice& voice : entry.voices) {
    const SpeakerCursor& cursor = voice.cursor;
    Speaker* speaker = context_.speakers.FindSpeaker(cursor.speaker_id, cursor.stream_id);
    const auto index = speaker ? speaker->buffer.FindFrameIndex(cursor.sequence) : std::nullopt;
    if (!index) continue;
    const JitterBuffer& buffer = speaker->buffer;
    const BufferedFrame& frame = buffer.GetFrames()[*index];
    const auto hears_frame = [&](const MixListener* other) {
      return other->settings.player_id != speaker->id &&
             is_near(*other, frame.pose, context_.GetSearchRadius());
    };
    // After either player's teleport, `neighbors` lacks the listeners of this frame.
    if (!IsWithinDistance(entry.listener->pose, frame.pose, context_.GetSearchRadius())) continue;
    // The later frames move too, and may already have been heard at the speaker's destination.
    if (frame.pose.time < speaker->departure_time) continue;
    if (frame.due_slot == voice.due_slot || std::ranges::any_of(neighbors, hears_frame)) continue;
    const size_t released_count = buffer.GetReleasedCount();
    context_.speakers.RescheduleFrames(*speaker, *index, voice.due_slot, context_.slot);
    for (size_t next = released_count; next < buffer.GetReleasedCount(); ++next) {
      context_.output.ReportRelease(speaker->id, speaker->stream_id,
                                    buffer.GetFrames()[next].sequence);
    }
    if (released_count <= buffer.GetReleasedCount()) continue;
    const Slot distance = buffer.GetFrames()[released_count - 1].sequence - cursor.sequence;
    entry.listener->postponed_slot =
        std::max(entry.listener->postponed_slot, voice.due_slot + distance * kSlotsPerFrame);
  }
}

void ListenerImporter::ContinueFrames(const Import& entry) {
  for (const ListenerTransfer::Voice& voice : entry.voices) {
    const SpeakerCursor& cursor = voice.cursor;
    Speaker* speaker = context_.speakers.FindSpeaker(cursor.speaker_id, cursor.stream_id);
    const auto index = speaker ? speaker->buffer.FindFrameIndex(cursor.sequence) : std::nullopt;
    if (!index || !voice.is_playing) continue;
    // With a later due slot, the next mix would repeat a part of the frame.
    if (speaker->buffer.GetFrames()[*index].due_slot > voice.due_slot) continue;
    entry.listener->resume_filter.AdmitFrame(*speaker, cursor.sequence);
    decode_queue_.RequestFrames(*speaker, speaker->buffer.GetReleasedCount() - *index);
  }
}

}  // namespace localemix
