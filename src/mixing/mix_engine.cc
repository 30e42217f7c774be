#include "mixing/mix_engine.h"

#include <algorithm>

#include "base/prefetch.h"
#include "mixing/audience.h"
#include "mixing/backlog_queue.h"
#include "mixing/batch_mixer.h"
#include "mixing/decode_queue.h"
#include "mixing/frame_inbox.h"
#include "mixing/handover.h"
#include "mixing/listener_scheduler.h"
#include "mixing/listener_transfer.h"

namespace localemix {
namespace {

using State = MixListener::State;

// A mixer that is behind must keep reading grants, or its leases expire while it catches up.
constexpr Slot kMaxSlotsPerPoll = kSlotsPerFrame / 2;
constexpr Slot kMaxCrowdSlotsPerPoll = 2;
constexpr size_t kMinCrowdSpeakers = 512;

bool IsValidFrame(TimePoint arrival, const VoiceFrame& frame) {
  return frame.payload.size() <= kMaxVoicePayloadSize && IsFinitePose(frame.pose) &&
         std::chrono::abs(arrival - frame.capture_time) < kMaxFrameAge;
}

}  // namespace

class MixEngine::Impl {
 public:
  Impl(const MixEngineConfig& config, MixOutput& output, SharedFrameCache& frame_cache)
      : context_{config, output}, decode_queue_(config, context_.speakers, frame_cache) {
    LOCALEMIX_CHECK(config.sample_rate == kSampleRate || config.sample_rate == kSampleRate / 2);
  }

  void SetWorldSettings(const WorldSettings& settings) {
    if (std::exchange(context_.world, settings).hearing_range == settings.hearing_range) return;
    const float cell_size = 2 * scheduler_.GetSearchRadius();
    context_.speakers.SetCellSize(cell_size);
    scheduler_.SetCellSize(cell_size);
  }

  void SetUtilization(TimePoint now, double utilization) {
    budget_.SetUtilization(now, utilization);
  }

  void SetSendDelay(Duration delay) { context_.send_delay = delay; }

  bool IsRefusing() const { return context_.limits.IsRefusing(); }
  const LoadLimits& GetLimits() const { return context_.limits; }
  double GetSpeed() const { return budget_.GetSpeed(); }

  MixEngineConfig GetEncoding() const {
    MixEngineConfig config = context_.config;
    if (context_.limits.is_economizing) config.complexity = 0;
    return config;
  }

  void InsertFrame(TimePoint arrival, const VoiceFrame& frame) {
    if (!IsValidFrame(arrival, frame)) {
      ++counters_.invalid_frames;
      return;
    }
    inbox_.AddFrame(arrival, frame);
    if (inbox_.IsFull()) BufferFrames();
  }

  void ObserveLogin(TimePoint now, PlayerId player_id, StreamId stream_id) {
    context_.speakers.ObserveLogin(now, player_id, stream_id);
  }

  void SetListener(ListenerIndex index, const ListenerSettings& settings) {
    if (index >= listeners_.size()) listeners_.resize(index + 1);
    if (!listeners_[index]) listeners_[index] = std::make_unique<MixListener>();
    MixListener& listener = *listeners_[index];
    listener.index = index;
    const bool has_new_volumes = settings.volumes != listener.settings.volumes;
    listener.SetSettings(settings, context_.slot);
    // The fade-in of an unmuted speaker starts with a frame that nobody may have needed so far.
    if (has_new_volumes && listener.state == State::kScheduled) RequestNearbyFrames(listener);
  }

  void SetListenerPose(ListenerIndex index, const VerifiedPose& pose) {
    if (!IsFinitePose(pose)) return;
    MixListener& listener = GetListener(index);
    listener.SetPose(pose);
    if (scheduler_.UpdatePosition(listener) && listener.state == State::kScheduled) {
      RequestNearbyFrames(listener);
    }
  }

  void BeginTeleport(TimePoint teleport_time, ListenerIndex index) {
    MixListener& listener = GetListener(index);
    listener.is_teleporting = true;
    listener.departure_pose = listener.pose;
    listener.decode_radius.RemoveLimit();
    listener.previous_teleport_time = std::exchange(listener.teleport_time, teleport_time);
  }

  void PrefetchListener(ListenerIndex index) const {
    if (index >= listeners_.size() || !listeners_[index]) return;
    PrefetchObject(listeners_[index]->grid_handle);
    PrefetchObject(listeners_[index]->pose);
    PrefetchObject(listeners_[index]->odometer);
  }

  void RemoveListener(ListenerIndex index) {
    Deactivate(GetListener(index));
    listeners_[index].reset();
  }

  void StartMixing(TimePoint now, ListenerIndex index, const ResumePoint& resume_point,
                   Duration max_backlog) {
    MixListener& listener = GetListener(index);
    Deactivate(listener);
    listener.resume_filter = ResumeFilter(now, resume_point);
    listener.ImportFilters(resume_point);
    Activate(now, listener, max_backlog);
  }

  void PauseMixing(ListenerIndex index) {
    MixListener& listener = GetListener(index);
    if (listener.state != State::kStopped)
      listener.paused_slot = listener.GetPassedSlot(context_.slot);
    scheduler_.SetState(listener, State::kStopped);
    backlogs_.RemoveListener(listener);
    importer_.RemoveListener(listener);
  }

  void ResumeMixing(TimePoint now, ListenerIndex index, Duration max_backlog) {
    PauseMixing(index);
    Activate(now, GetListener(index), max_backlog);
  }

  ResumePoint StopMixing(TimePoint now, ListenerIndex index) {
    MixListener& listener = GetListener(index);
    BufferFrames();
    ResumePoint point = MakeResumePoint(context_, listener, now);
    Deactivate(listener);
    return point;
  }

  std::shared_ptr<ListenerTransfer> ExportListener(TimePoint now, ListenerIndex index) {
    MixListener& listener = GetListener(index);
    BufferFrames();
    auto transfer = std::make_shared<ListenerTransfer>(PrepareTransfer(context_, listener));
    transfer->is_mixing = listener.state != State::kStopped || backlogs_.RemoveListener(listener) ||
                          importer_.RemoveListener(listener);
    listener.resume_filter = ResumeFilter(now, MakeResumePoint(context_, listener, now));
    scheduler_.SetState(listener, State::kStopped);
    listener.paused_slot.reset();
    transfer->listener = std::move(listener);
    listeners_[index].reset();
    return transfer;
  }

  void ImportListener(ListenerIndex index, ListenerTransfer& transfer, Duration max_backlog) {
    SetListener(index, {});
    MixListener& listener = GetListener(index);
    Deactivate(listener);
    listener = std::move(transfer.listener);
    listener.index = index;
    importer_.AddListener(listener, transfer, max_backlog);
  }

  TimePoint GetMixedTime(ListenerIndex index) const {
    const MixListener& listener = GetListener(index);
    const Slot slot = listener.GetPassedSlot(context_.slot);
    if (listener.state == State::kStopped || slot < listener.postponed_slot) return kDistantPast;
    return GetSlotTime(slot);
  }

  std::optional<TimePoint> FindFrameBoundary(ListenerIndex index) const {
    const MixListener& listener = GetListener(index);
    const Slot end_slot = listener.length_policy.FindCommonFrameEnd();
    if (listener.state != State::kScheduled || end_slot <= listener.window.slot)
      return std::nullopt;
    return GetSlotTime(std::max(end_slot - listener.window.length, listener.window.slot) + 1);
  }

  const PlayingPairs& GetPlayingPairs(ListenerIndex index) const {
    return GetListener(index).playing_pairs;
  }

  TimePoint GetLastVoiceTime(ListenerIndex index) const {
    return std::max(GetSlotTime(GetListener(index).timeline_end), kDistantPast);
  }

  TimePoint Poll(TimePoint now) {
    BufferFrames();
    context_.now = now;
    const Duration lag = now - std::min(now, GetSlotTime(FindNextSlot()));
    const auto [limits, skip] = budget_.PlanSlots(now, lag, CountWork());
    context_.limits = limits;
    decode_queue_.DecodeFrames();
    if (!backlogs_.IsEmpty()) backlogs_.MixBacklogs();
    if (skip > 0us) {
      const Slot last_skipped_slot = FloorToSlot(now - lag + skip) - 1;
      if (IsRefusing() && skip <= kMaxLosslessStall) {
        SkipMixes(last_skipped_slot);
      } else {
        SkipSlots(last_skipped_slot);
      }
    }
    const Slot last_slot =
        std::min(FloorToSlot(now),
                 FindNextSlot() + (HasCrowd() ? kMaxCrowdSlotsPerPoll : kMaxSlotsPerPoll) - 1);
    for (Slot slot = FindNextSlot(); slot <= last_slot; slot = FindNextSlot()) MixSlot(slot);
    context_.slot = last_slot;
    importer_.StartListeners();
    context_.speakers.ExpireSpeakers(now);
    if (!backlogs_.IsEmpty()) return now;
    return std::clamp(GetSlotTime(FindNextSlot()), now, kDistantFuture);
  }

  MixEngineCounters GetCounters() const {
    MixEngineCounters counters = counters_;
    decode_queue_.AddCounters(counters);
    batch_mixer_.AddCounters(counters);
    return counters;
  }

 private:
  MixListener& GetListener(ListenerIndex index) const {
    LOCALEMIX_CHECK(index < listeners_.size() && listeners_[index]);
    return *listeners_[index];
  }

  MixWork CountWork() const {
    MixEngineCounters counters;
    batch_mixer_.AddCounters(counters);
    return {.mixed_pair_slots = counters.mixed_pair_slots,
            .refused_pair_slots = counters.refused_pair_slots,
            .crowd_slots = counters.crowd_slots,
            .crowd_pair_slots = counters.crowd_pair_slots};
  }

  void BufferFrames() {
    for (const FrameInbox::Entry& entry : inbox_.TakeFrames(context_.speakers))
      BufferFrame(entry.arrival, entry.frame);
  }

  void BufferFrame(TimePoint arrival, const VoiceFrame& frame) {
    using InsertResult = JitterBuffer::InsertResult;
    if (frame.IsTeleportMarker()) return context_.speakers.ApplyTeleportMarker(frame);
    const auto [speaker, result] = context_.speakers.InsertFrame(arrival, frame, context_.slot + 1);
    if (result == InsertResult::kAccepted && speaker->buffer.NeedsSpareDelay()) {
      // Thin margins cause changes of delay, and each of those costs time for every listener.
      const SpareDelay spare = IsRefusing() ? SpareDelay{} : FindSpareDelay(scheduler_, *speaker);
      context_.speakers.SetSpareDelay(*speaker, spare, context_.slot + 1);
    }
    if (result == InsertResult::kAccepted) return decode_queue_.OfferFrame(*speaker);
    ++(result == InsertResult::kDuplicate ? counters_.duplicate_frames : counters_.late_frames);
  }

  void Activate(TimePoint now, MixListener& listener, Duration max_backlog) {
    if (listener.paused_slot && GetSlotTime(*listener.paused_slot) < now - max_backlog) {
      // The jitter buffers no longer hold all frames of the pause.
      context_.output.ReportOmission(listener.index, {kDistantPast, now - max_backlog},
                                     NoticeReason::kIncomplete);
    }
    if (max_backlog > Duration{}) return backlogs_.AddListener(listener, max_backlog);
    listener.listening_since = now;
    scheduler_.SetState(listener, State::kSilent);
  }

  void Deactivate(MixListener& listener) {
    PauseMixing(listener.index);
    listener.paused_slot.reset();
    listener.crowd_ages = {};
  }

  // Requests the frames that nobody was near when they fell due, and that `listener` now may be.
  void RequestNearbyFrames(const MixListener& listener) {
    if (last_unheard_slot_ <= listener.window.slot - listener.window.width) return;
    context_.speakers.GetGrid().VisitItems(
        listener.pose.instance, listener.pose.pose.position,
        context_.world.hearing_range + 2 * ListenerScheduler::kGridTolerance,
        [&](Speaker& speaker) {
          if (speaker.decoder.IsUpToDate() || speaker.id == listener.settings.player_id) return;
          if (!listener.decode_radius.ExcludesFrame(listener.pose,
                                                    speaker.buffer.GetLastReleased()))
            decode_queue_.RequestFrames(speaker, 1);
        });
  }

  Slot FindNextSlot() const {
    return std::min(context_.speakers.GetNextDueSlot(), scheduler_.FindNextSlot());
  }

  bool HasCrowd() const {
    return context_.speakers.GetActiveSpeakers().size() >= kMinCrowdSpeakers;
  }

  // Advances to `slot`, and releases and decodes its frames.
  void ReleaseFrames(Slot slot) {
    context_.slot = slot;
    const std::span released = context_.speakers.ReleaseFrames(slot);
    // In short loops, the cache misses of consecutive speakers overlap.
    for (const Speaker* speaker : released) {
      context_.output.ReportRelease(speaker->id, speaker->stream_id,
                                    speaker->buffer.GetLastReleased().sequence);
    }
    for (Speaker* speaker : released) {
      if (scheduler_.WakeListeners(*speaker)) {
        decode_queue_.RequestFrames(*speaker, 1);
      } else {
        last_unheard_slot_ = slot;
      }
    }
    decode_queue_.DecodeFrames();
    if (IsRefusing()) context_.speakers.RefreshPoses(context_.GetSendTime(), released);
  }

  void MixSlot(Slot slot) {
    ReleaseFrames(slot);
    batch_mixer_.MixListeners(scheduler_.SortDueListeners());
    scheduler_.FinishSlot();
  }

  // Discards the mixes up to `last_slot`. Unlike SkipSlots, this keeps the delay of every pair, so
  // that the next mixes need no CrowdUpdate.
  void SkipMixes(Slot last_slot) {
    const Slot first_slot = context_.slot;
    for (Slot slot = FindNextSlot(); slot <= last_slot; slot = FindNextSlot()) {
      ReleaseFrames(slot);
      scheduler_.SkipSlot();
    }
    context_.slot = last_slot;
    ReportSkippedMixes(first_slot);
  }

  // The scheduled listeners lack their mixes after `slot`.
  void ReportSkippedMixes(Slot slot) {
    const TimePoint release_time = GetSlotTime(context_.slot);
    const TimePoint oldest_capture_time =
        std::min(FindOldestCaptureAfter(context_.speakers, slot - kSlotsPerFrame), release_time);
    for (const auto& listener : listeners_) {
      if (!listener || listener->state != State::kScheduled) continue;
      context_.output.ReportOmission(listener->index, {oldest_capture_time, release_time},
                                     NoticeReason::kIncomplete);
    }
  }

  // Discards the frames due by `last_slot`, and the mixes that were scheduled for earlier ones.
  void SkipSlots(Slot last_slot) {
    SpeakerTable& speakers = context_.speakers;
    ReportSkippedMixes(context_.slot);
    while (speakers.GetNextDueSlot() <= last_slot)
      speakers.ReleaseFrames(speakers.GetNextDueSlot());
    for (const auto& listener : listeners_) {
      if (listener && listener->state == State::kScheduled)
        scheduler_.SetState(*listener, State::kSilent);
    }
    context_.slot = last_slot;
  }

  MixContext context_;
  std::vector<std::unique_ptr<MixListener>> listeners_;  // By ListenerIndex.
  ListenerScheduler scheduler_{context_};
  DecodeQueue decode_queue_;
  BatchMixer batch_mixer_{context_};
  FrameInbox inbox_;
  SlotBudget budget_;
  BacklogQueue backlogs_{context_, scheduler_, decode_queue_, batch_mixer_};
  ListenerImporter importer_{context_, listeners_, decode_queue_, backlogs_};
  Slot last_unheard_slot_ = kDistantPastSlot;  // The last in which a frame was not decoded.
  MixEngineCounters counters_;
};

MixEngine::MixEngine(const MixEngineConfig& config, MixOutput& output,
                     SharedFrameCache& frame_cache)
    : impl_(std::make_unique<Impl>(config, output, frame_cache)) {}

MixEngine::~MixEngine() = default;

void MixEngine::SetWorldSettings(const WorldSettings& settings) {
  impl_->SetWorldSettings(settings);
}

void MixEngine::SetUtilization(TimePoint now, double utilization) {
  impl_->SetUtilization(now, utilization);
}

void MixEngine::SetSendDelay(Duration delay) { impl_->SetSendDelay(delay); }

MixEngineConfig MixEngine::GetEncoding() const { return impl_->GetEncoding(); }

bool MixEngine::IsRefusing() const { return impl_->IsRefusing(); }

const LoadLimits& MixEngine::GetLimits() const { return impl_->GetLimits(); }

double MixEngine::GetSpeed() const { return impl_->GetSpeed(); }

void MixEngine::InsertFrame(TimePoint arrival, const VoiceFrame& frame) {
  impl_->InsertFrame(arrival, frame);
}

void MixEngine::ObserveLogin(TimePoint now, PlayerId player_id, StreamId stream_id) {
  impl_->ObserveLogin(now, player_id, stream_id);
}

void MixEngine::SetListener(ListenerIndex listener, const ListenerSettings& settings) {
  impl_->SetListener(listener, settings);
}

void MixEngine::SetListenerPose(ListenerIndex listener, const VerifiedPose& pose) {
  impl_->SetListenerPose(listener, pose);
}

void MixEngine::BeginTeleport(TimePoint teleport_time, ListenerIndex listener) {
  impl_->BeginTeleport(teleport_time, listener);
}

void MixEngine::PrefetchListener(ListenerIndex listener) const {
  impl_->PrefetchListener(listener);
}

void MixEngine::RemoveListener(ListenerIndex listener) { impl_->RemoveListener(listener); }

void MixEngine::StartMixing(TimePoint now, ListenerIndex listener, const ResumePoint& resume_point,
                            Duration max_backlog) {
  impl_->StartMixing(now, listener, resume_point, max_backlog);
}

ResumePoint MixEngine::StopMixing(TimePoint now, ListenerIndex listener) {
  return impl_->StopMixing(now, listener);
}

void MixEngine::PauseMixing(ListenerIndex listener) { impl_->PauseMixing(listener); }

void MixEngine::ResumeMixing(TimePoint now, ListenerIndex listener, Duration max_backlog) {
  impl_->ResumeMixing(now, listener, max_backlog);
}

std::shared_ptr<ListenerTransfer> MixEngine::ExportListener(TimePoint now, ListenerIndex listener) {
  return impl_->ExportListener(now, listener);
}

void MixEngine::ImportListener(ListenerIndex listener, ListenerTransfer& transfer,
                               Duration max_backlog) {
  impl_->ImportListener(listener, transfer, max_backlog);
}

TimePoint MixEngine::GetMixedTime(ListenerIndex listener) const {
  return impl_->GetMixedTime(listener);
}

TimePoint MixEngine::GetLastVoiceTime(ListenerIndex listener) const {
  return impl_->GetLastVoiceTime(listener);
}

std::optional<TimePoint> MixEngine::FindFrameBoundary(ListenerIndex listener) const {
  return impl_->FindFrameBoundary(listener);
}

const PlayingPairs& MixEngine::GetPlayingPairs(ListenerIndex listener) const {
  return impl_->GetPlayingPairs(listener);
}

TimePoint MixEngine::Poll(TimePoint now) { return impl_->Poll(now); }

MixEngineCounters MixEngine::GetCounters() const { return impl_->GetCounters(); }

}  // namespace localemix
