#include "mixing/listener_transfer.h"

#include <algorithm>

#include "mixing/omissions.h"

namespace localemix {
namespace {

using State = MixListener::State;

Slot GetLastMixSlot(const MixListener& listener) {
  return listener.window.slot - listener.window.width;
}

// Converts the listener's crowd state from the indices of `streams` to those of `voices`.
void ReindexCrowdAges(const VoiceTable& voices, std::span<const SpeakerCursor> streams,
                      MixListener& listener) {
  const auto find_index = [&](size_t old_index) -> std::optional<uint32_t> {
    const SpeakerCursor& stream = streams[old_index];
    const Voice* voice = voices.FindVoice(stream.speaker_id, stream.stream_id);
    if (voice == nullptr || voice->due_count == 0) return std::nullopt;
    return voice->active_index;
  };
  const CrowdAges old_ages = std::exchange(*listener.crowd_ages, {});
  listener.crowd_ages->Resize(RoundUp(voices.GetIndexCount(), kBlockColumns));
  old_ages.GetPresentSpeakers().VisitColumns([&](uint32_t old_index) {
    if (const auto index = find_index(old_index))
      listener.crowd_ages->SetAge(*index, old_ages.GetAge(old_index));
  });
  for (const auto& [old_index, age] : std::exchange(listener.crowd_undo_log, {})) {
    if (const auto index = find_index(old_index)) listener.crowd_undo_log.emplace_back(*index, age);
  }
}

}  // namespace

ListenerTransfer PrepareTransfer(const MixContext& context, const MixListener& listener) {
  ListenerTransfer transfer;
  if (listener.crowd_ages) {
    transfer.crowd_streams.resize(context.voices.GetIndexCount());
    for (const Voice* voice : context.voices.GetActiveVoices())
      transfer.crowd_streams[voice->active_index] = {voice->id, voice->stream_id};
  }
  if (listener.state != State::kScheduled || listener.window.is_first) return transfer;
  const auto add_voice = [&](const Voice& voice) {
    const Slot last_slot = listener.window.GetPassedSlot(voice.id);
    const size_t due_count = voice.CountFramesDueBy(last_slot);
    if (due_count == 0) return;
    const ScheduledFrame& frame = voice.frames[due_count - 1];
    if (last_slot - frame.due_slot >= 2 * kSlotsPerFrame) return;  // A frame and its tail.
    const ResumeFilter& filter = listener.resume_filter;
    transfer.last_frames.push_back(
        {{voice.id, voice.stream_id, frame.sequence},
         frame.due_slot,
         frame->capture_time > filter.GetHorizon() || filter.CountNewFrames(voice, frame) > 0});
  };
  context.voices.GetGrid().VisitItems(listener.pose.instance, listener.pose.pose.position,
                                      GetSearchRadius(context, listener), add_voice);
  return transfer;
}

void ListenerImporter::AddListener(MixListener& listener, ListenerTransfer& transfer,
                                   Duration max_backlog) {
  if (listener.crowd_ages) ReindexCrowdAges(context_.voices, transfer.crowd_streams, listener);
  if (!transfer.is_mixing) return;
  if (transfer.last_frames.empty()) {
    // This engine may have released a frame long before the exporting one would have.
    listener.timeline_end = kDistantPastSlot;
    return backlogs_.AddListener(listener, max_backlog);
  }
  imports_.push_back({&listener, std::move(transfer.last_frames), max_backlog, listener.volumes});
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
  const Backlog backlog =
      CollectBacklog(context_, listener, CeilToSlot(context_.now - entry.max_backlog));
  const auto is_skipped = [&](const std::pair<Voice*, size_t>& pending) {
    const auto& [voice, count] = pending;
    return voice->frames[voice->due_count - count].due_slot <=
           listener.window.GetPassedSlot(voice->id);
  };
  if (std::ranges::any_of(backlog.pending_frames, is_skipped)) {
    // The mixes restart early enough to hold the first frame.
    listener.timeline_end =
        std::min(listener.timeline_end, backlog.first_frame->due_slot + kSlotsPerFrame - 1);
    return backlogs_.AddListener(listener, entry.max_backlog);
  }
  for (const auto& [voice, count] : backlog.pending_frames)
    voice_decoder_.RequestFrames(*voice, count);
  ContinueFrames(entry);
  voice_decoder_.DecodeFrames();
  backlogs_.ContinueMixes(listener);
}

void ListenerImporter::ContinueFrames(const Import& entry) {
  for (const auto& [cursor, due_slot, is_playing] : entry.last_frames) {
    Voice* voice = context_.voices.FindVoice(cursor.speaker_id, cursor.stream_id);
    const auto index = voice != nullptr ? voice->FindDueFrame(cursor.sequence) : std::nullopt;
    // With a later due slot, the next mix would repeat a part of the frame.
    if (!index || !is_playing || voice->frames[*index].due_slot > due_slot) continue;
    entry.listener->resume_filter.AdmitFrame(*voice, cursor.sequence);
    voice_decoder_.RequestFrames(*voice, voice->due_count - *index);
  }
}

}  // namespace localemix
