#include "mixing/mix_engine.h"

#include <algorithm>

#include "base/prefetch.h"
#include "mixing/audience_publisher.h"
#include "mixing/backlog_queue.h"
#include "mixing/batch_mixer.h"
#include "mixing/handover.h"
#include "mixing/listener_scheduler.h"
#include "mixing/listener_transfer.h"
#include "mixing/voice_decoder.h"

namespace localemix {
namespace {

using State = MixListener::State;

// A mixer that is behind must keep reading grants, or its leases expire while it catches up.
constexpr Slot kMaxSlotsPerPoll = kSlotsPerFrame / 2;
constexpr Slot kMaxCrowdSlotsPerPoll = 2;
constexpr size_t kMinCrowdSpeakers = 512;
// While another core publishes a slot that is due, the engine polls this often.
constexpr Duration kBatchPollInterval = kSlotDuration / 16;

}  // namespace

class MixEngine::Impl {
 public:
  Impl(const MixEngineConfig& config, MixOutput& output, ShardExchange& shards, ShardIndex core)
      : context_{config, output}, shards_(shards, core, config.codec, context_.layout) {
    LOCALEMIX_CHECK(config.sample_rate == kSampleRate || config.sample_rate == kSampleRate / 2);
  }

  void SetWorldSettings(const WorldSettings& settings) {
    if (std::exchange(context_.world, settings).hearing_range == settings.hearing_range) return;
    const float cell_size = 2 * scheduler_.GetSearchRadius();
    context_.voices.SetCellSize(cell_size);
    scheduler_.SetCellSize(cell_size);
    audience_.Invalidate();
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
    if (context_.limits.uses_long_mixes) config.complexity = 0;
    return config;
  }

  void InsertFrame(TimePoint arrival, const VoiceFrame& frame) {
    shards_.InsertFrame(arrival, frame);
  }

  void ObserveLogin(TimePoint now, PlayerId player_id, StreamId stream_id) {
    shards_.ObserveLogin(now, player_id, stream_id);
  }

  void SetListener(ListenerIndex index, const ListenerSettings& settings) {
    if (index >= listeners_.size()) listeners_.resize(index + 1);
    if (!listeners_[index]) listeners_[index] = std::make_unique<MixListener>();
    MixListener& listener = *listeners_[index];
    listener.index = index;
    const bool has_new_volumes = settings.volumes != listener.settings.volumes;
    if (std::chrono::abs(settings.playout_delay - listener.settings.playout_delay) > 1ms)
      audience_.Invalidate();
    listener.SetSettings(settings, context_.slot, context_.layout.sample_rate);
    // The fade-in of an unmuted speaker starts with a frame that nobody may have needed so far.
    if (has_new_volumes && listener.state == State::kScheduled) RequestNearbyFrames(listener);
  }

  void SetListenerPose(ListenerIndex index, const VerifiedPose& pose, Vector3 ear_offset) {
    if (!IsFinitePose(pose)) return;
    MixListener& listener = GetListener(index);
    if (!listener.HasPose() || !IsWithinDistance(listener.pose, pose, kMaxNoticeMargin))
      audience_.Invalidate();
    listener.SetPose(pose);
    listener.ear_offset = ear_offset;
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
    PrefetchBytes(listeners_[index].get(), MixListener::kScheduleSize);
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
    // No single slot tells which frames the mixes of aligned voices have passed.
    if (listener.state == State::kScheduled && !listener.window.aligned_voices.empty())
      listener.resume_filter =
          ResumeFilter(context_.now, MakeResumePoint(context_, listener, context_.now));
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
    ResumePoint point = MakeResumePoint(context_, listener, now);
    Deactivate(listener);
    return point;
  }

  std::shared_ptr<ListenerTransfer> ExportListener(TimePoint now, ListenerIndex index) {
    MixListener& listener = GetListener(index);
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
    if (listener.state == State::kStopped) return kDistantPast;
    return GetSlotTime(listener.GetPassedSlot(context_.slot));
  }

  const PlayingPairs& GetPlayingPairs(ListenerIndex index) const {
    return GetListener(index).playing_pairs;
  }

  TimePoint GetLastVoiceTime(ListenerIndex index) const {
    return std::max(GetSlotTime(GetListener(index).timeline_end), kDistantPast);
  }

  TimePoint Poll(TimePoint now) {
    context_.now = now;
    if (scheduler_.TakeMembershipChange()) audience_.Invalidate();
    audience_.PublishIfDue(listeners_, scheduler_.IsSelective());
    shards_.BufferFrames(now, context_.slot, IsRefusing());
    ReceiveBatches();
    const Duration lag = now - std::min(now, GetSlotTime(FindNextSlot()));
    const auto [limits, skip] = budget_.PlanSlots(now, lag, CountWork());
    context_.limits = limits;
    voice_decoder_.DecodeFrames();
    if (!backlogs_.IsEmpty()) {
      ReleaseFrames(context_.slot, /*skips_samples=*/false);  // For the newest evidence.
      backlogs_.MixBacklogs();
    }
    if (skip > 0us) {
      const Slot last_skipped_slot = FloorToSlot(now - lag + skip) - 1;
      if (IsRefusing() && skip <= kMaxCrowdSkip) {
        SkipMixes(last_skipped_slot);
      } else {
        SkipSlots(last_skipped_slot);
      }
    }
    const Slot due_slot = std::min(FloorToSlot(now), FindPollEnd());
    const Slot ready_slot = ReleaseFrames(due_slot, /*skips_samples=*/false);
    const Slot last_slot = std::min(ready_slot, FindPollEnd());
    for (Slot slot = FindMixSlot(); slot <= last_slot; slot = FindMixSlot()) MixSlot(slot);
    context_.slot = last_slot;
    importer_.StartListeners();
    context_.voices.ExpireVoices(now);
    if (!backlogs_.IsEmpty()) return now;
    if (ready_slot < due_slot) return now + kBatchPollInterval;
    return std::clamp(GetSlotTime(FindNextSlot()), now, kDistantFuture);
  }

  MixEngineCounters GetCounters() const {
    const FrameCounters& frames = shards_.GetCounters();
    MixEngineCounters counters{.decoded_frames = frames.decoded_frames,
                               .late_frames = frames.late_frames,
                               .duplicate_frames = frames.duplicate_frames,
                               .invalid_frames = frames.invalid_frames};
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
            .crowd_pair_slots = counters.crowd_pair_slots,
            .half_rate_slots = counters.half_rate_slots};
  }

  void ReceiveBatches() {
    shards_.ReceiveBatches([&](SharedBatch& batch) { batches_.push_back(std::move(batch)); });
    context_.voices.AddBatches(batches_, context_.slot + 1, context_.output);
    batches_.clear();
    context_.lagging_shards = shards_.GetLaggingShards();
  }

  // Returns the last slot up to `last_slot` whose frames the engine has.
  Slot ReleaseFrames(Slot last_slot, bool skips_samples) {
    const Slot ready_slot = shards_.ReleaseFrames(last_slot, skips_samples);
    ReceiveBatches();
    return ready_slot;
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
    context_.voices.GetGrid().VisitItems(
        listener.pose.instance, listener.pose.pose.position,
        context_.world.hearing_range + 2 * ListenerScheduler::kGridTolerance, [&](Voice& voice) {
          const ScheduledFrame& frame = voice.GetLastDueFrame();
          if (frame.decoded == nullptr && frame.due_slot + 2 * kSlotsPerFrame > context_.slot &&
              voice.id != listener.settings.player_id &&
              !listener.decode_radius.ExcludesFrame(listener.pose, frame))
            voice_decoder_.RequestFrames(voice, 1);
        });
  }

  // The first slot in which a received frame or a mix is due.
  Slot FindMixSlot() const {
    return std::min(context_.voices.GetNextDueSlot(), scheduler_.FindNextSlot());
  }
  Slot FindNextSlot() const { return std::min(FindMixSlot(), shards_.FindNextDueSlot()); }
  Slot FindPollEnd() const {
    return FindNextSlot() + (HasCrowd() ? kMaxCrowdSlotsPerPoll : kMaxSlotsPerPoll) - 1;
  }

  bool HasCrowd() const { return context_.voices.GetActiveVoices().size() >= kMinCrowdSpeakers; }

  // Lets the frames of `slot` fall due, and decodes those that need it. Returns their voices.
  std::span<Voice* const> AdvanceToSlot(Slot slot) {
    context_.slot = slot;
    const std::span voices = context_.voices.AdvanceToSlot(slot);
    // In short loops, the cache misses of consecutive voices overlap.
    for (const Voice* voice : voices)
      context_.output.ReportRelease(voice->id, voice->stream_id, *voice->last_sequence);
    for (Voice* voice : voices) {
      scheduler_.WakeListeners(*voice);
      if (voice->GetLastDueFrame().decoded != nullptr) continue;
      if (scheduler_.NeedsSamples(*voice)) {
        voice_decoder_.RequestFrames(*voice, 1);
      } else {
        last_unheard_slot_ = slot;
      }
    }
    voice_decoder_.DecodeFrames();
    return voices;
  }

  void MixSlot(Slot slot) {
    const std::span voices = AdvanceToSlot(slot);
    if (IsRefusing() || HasCrowd()) {
      // An engine that lags may be slower than real time. The newest pose is also the cheapest.
      const Duration lag = std::max(context_.now - GetSlotTime(slot) - kFrameDuration, 0us);
      context_.voices.RefreshPoses(context_.GetSendTime() + 2 * lag, voices);
    }
    batch_mixer_.MixListeners(scheduler_.SortDueListeners());
    scheduler_.FinishSlot();
  }

  // Discards the mixes up to `last_slot`. Unlike SkipSlots, this keeps the delay of every pair, so
  // that the next mixes need no CrowdUpdate.
  void SkipMixes(Slot last_slot) {
    const Slot first_slot = context_.slot;
    ReleaseFrames(last_slot, /*skips_samples=*/false);
    for (Slot slot = FindMixSlot(); slot <= last_slot; slot = FindMixSlot()) {
      AdvanceToSlot(slot);
      scheduler_.SkipSlot();
    }
    context_.slot = last_slot;
    ReportSkippedMixes(first_slot);
  }

  // The scheduled listeners lack their mixes after `slot`.
  void ReportSkippedMixes(Slot slot) {
    const TimePoint release_time = GetSlotTime(context_.slot);
    const TimePoint oldest_capture_time =
        std::min(FindOldestCaptureAfter(context_.voices, slot - kSlotsPerFrame), release_time);
    for (const auto& listener : listeners_) {
      if (!listener || listener->state != State::kScheduled) continue;
      context_.output.ReportOmission(listener->index, {oldest_capture_time, release_time},
                                     NoticeReason::kIncomplete);
    }
  }

  // Discards the frames due by `last_slot`, and the mixes that were scheduled for earlier ones.
  void SkipSlots(Slot last_slot) {
    VoiceTable& voices = context_.voices;
    ReportSkippedMixes(context_.slot);
    ReleaseFrames(last_slot, /*skips_samples=*/true);
    while (voices.GetNextDueSlot() <= last_slot) voices.AdvanceToSlot(voices.GetNextDueSlot());
    for (const auto& listener : listeners_) {
      if (listener && listener->state == State::kScheduled)
        scheduler_.SetState(*listener, State::kSilent);
    }
    context_.slot = last_slot;
  }

  MixContext context_;
  std::vector<std::unique_ptr<MixListener>> listeners_;  // By ListenerIndex.
  ListenerScheduler scheduler_{context_};
  ShardRunner shards_;
  std::vector<SharedBatch> batches_;  // Empty outside ReceiveBatches.
  AudiencePublisher audience_{context_, shards_};
  VoiceDecoder voice_decoder_{context_.voices, shards_.GetDecoder()};
  BatchMixer batch_mixer_{context_};
  SlotBudget budget_;
  BacklogQueue backlogs_{context_, scheduler_, voice_decoder_, batch_mixer_};
  ListenerImporter importer_{context_, voice_decoder_, backlogs_};
  Slot last_unheard_slot_ = kDistantPastSlot;  // The last in which a frame was not decoded.
};

MixEngine::MixEngine(const MixEngineConfig& config, MixOutput& output, ShardExchange& shards,
                     uint8_t core)
    : impl_(std::make_unique<Impl>(config, output, shards, core)) {}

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

void MixEngine::SetListenerPose(ListenerIndex listener, const VerifiedPose& pose,
                                Vector3 ear_offset) {
  impl_->SetListenerPose(listener, pose, ear_offset);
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

const PlayingPairs& MixEngine::GetPlayingPairs(ListenerIndex listener) const {
  return impl_->GetPlayingPairs(listener);
}

TimePoint MixEngine::Poll(TimePoint now) { return impl_->Poll(now); }

MixEngineCounters MixEngine::GetCounters() const { return impl_->GetCounters(); }

}  // namespace localemix
