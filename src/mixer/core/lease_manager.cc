#include "mixer/core/lease_manager.h"

#include <algorithm>

#include "mixer/core/channel_service.h"
#include "mixer/core/sealed_resume_point.h"
#include "mixing/hearing_range.h"
#include "mixing/playing_pairs.h"

namespace localemix {
namespace {

// A frame's capture and both buffers take the rest of its waiting time.
constexpr Duration kMaxBacklog = kMaxFrameWait - 3 * kFrameDuration;
// A handover costs the event loops of both mixers time for each nearby speaker, so in a crowd the
// releases are paced.
constexpr Duration kReleaseIntervalPerCursor = 16us;
constexpr Duration kReleaseBurst = 20ms;
// The longest wait for a pause in speech, if the mixer must lose its listeners or a listener
// returns after an outage.
constexpr Duration kUrgentTimeout = 300ms;

// True for any other site if the cause of this mixer's isolation is packet loss.
bool IsAcrossPartition(const MixerView& view, NodeId mixer_id) {
  return view.partition_sites != 0 && std::ranges::count(view.partition_mixers, mixer_id) == 0;
}

std::optional<ReceivedStamp> FindStamp(const EmissionState& state, const LeaseExpiry& expiry) {
  for (const auto& [mixer_id, clock_id, stamp] : state.predecessor_stamps) {
    if (mixer_id == expiry.mixer_id && clock_id == expiry.clock_id) return stamp;
  }
  return std::nullopt;
}

// False after a join, a failover or an evacuation across a partition.
bool ContinuesPredecessor(const EmissionState& state) {
  return state.resume_token == state.token && !state.resume_point.is_evacuation;
}

// Playing the frames of an interruption delays the live ones by as much again. They are skipped,
// unless the listener's downlink alone takes every pair over the budget.
Duration GetMaxBacklog(const Attachment& attachment) {
  const bool is_over_budget = attachment.link.GetClock().GetRoundTrip() / 2 > kDelayBudget;
  return ContinuesPredecessor(attachment.emission) || is_over_budget ? kMaxBacklog : 0us;
}

// Both mixers of a handover check the capture times of this long before the release.
Duration GetOverlap(Duration max_frame_age) { return std::max(kWarmUpTime, max_frame_age); }

}  // namespace

void LeaseManager::ApplyGrant(Attachment& attachment, const Grant& grant) {
  EmissionState& state = attachment.emission;
  const bool is_new_token = grant.fencing_token > state.lease.GetToken();
  state.lease.ApplyGrant(grant);
  if (is_new_token) {
    state.predecessor_stamps.clear();
    for (const LeaseExpiry& expiry : grant.predecessors)
      requests_.AddRequest(StampQuery{attachment.connection_id, expiry});
  }
  if (is_new_token && !grant.is_conditional) {
    StopMixing(attachment);
    state.resume_point = {
        attachment.link.GetClock().ToLocalTime(grant.watermark.value_or(kDistantPast))};
    state.resume_token = 0;
  }
  if (is_new_token || (!state.is_mixing && state.lease.IsActive())) {
    attachments_.RequestService(attachment);
  }
}

void LeaseManager::ApplyRelease(Attachment& attachment, const Release& release) {
  EmissionState& state = attachment.emission;
  const uint32_t token = release.successor.fencing_token;
  if (release.successor.attachment_id != attachment.attachment_id || token <= state.token ||
      token < state.lease.GetToken() || state.is_mixing) {
    return;
  }
  // The watermark is on the client's clock. The client relays the release once that is known.
  if (!attachment.link.GetClock().IsSynchronized()) return;
  auto resume_point = OpenResumePoint(view_.peer_keys, release.sealed_resume_point);
  if (!resume_point) return;
  state.lease.ApplyRelease(token);
  state.resume_token = token;
  state.resume_point = std::move(*resume_point);
  for (TimePoint* time : {&state.resume_point.watermark, &state.resume_point.release_time})
    *time = attachment.link.GetClock().ToLocalTime(*time);
  attachments_.RequestService(attachment);
}

void LeaseManager::ApplyEvictionResult(Attachment& attachment, const EvictionResult& result) {
  EmissionState& state = attachment.emission;
  // A refused join has no earliest time.
  if (state.earliest_time == kDistantFuture) return;
  state.earliest_time = std::min(state.earliest_time, result.earliest_time);
  if (state.lease.IsActive()) attachments_.ScheduleService(attachment, state.earliest_time);
}

void LeaseManager::ApplyStamp(Attachment& attachment, const PredecessorStamp& stamp) {
  if (FindStamp(attachment.emission, {stamp.mixer_id, stamp.clock_id})) return;
  attachment.emission.predecessor_stamps.push_back(stamp);
  attachments_.RequestService(attachment);
}

void LeaseManager::ApplyCertificate(Attachment& attachment, const FinalCertificate& certificate) {
  EmissionState& state = attachment.emission;
  if (attachment.attachment_id == certificate.successor.attachment_id &&
      state.token == certificate.successor.fencing_token)
    state.completeness.ApplyFinalDuration(certificate.duration);
}

void LeaseManager::ApplyResults(const MigrationResults& results) {
  for (ReleasedListener& listener : released_listeners_) {
    if (!listener.target_core && listener.attachment_id == results.attachment_id &&
        listener.fencing_token == results.fencing_token)
      return listener.completeness.ApplyResults(results.results);
  }
  Attachment* attachment = attachments_.FindAttachment(results.connection_id);
  if (attachment != nullptr && attachment->attachment_id == results.attachment_id &&
      attachment->emission.token == results.fencing_token)
    attachment->emission.completeness.ApplyResults(results.results);
}

void LeaseManager::HandleTeleport(Attachment& attachment) const {
  if (attachment.role != AttachmentRole::kListener) return;
  EmissionState& state = attachment.emission;
  const TimePoint now = clock_.now;
  const TimePoint teleport_time = now - attachment.link.GetClock().GetRoundTrip() / 2;
  engine_.BeginTeleport(teleport_time, attachment.index);
  attachment.subscription.Restart();
  // The frames that were on their way to the old position are in no mix.
  state.completeness.Restart(now);
  state.teleport_time = now;
}

void LeaseManager::CheckPredecessorExpiry(Attachment& attachment) const {
  if (attachment.emission.lease.IsActive()) return;
  const TimePoint next_expiry =
      attachment.emission.lease.ExpirePredecessors(clock_.now, [&](const LeaseExpiry& expiry) {
        const std::optional<ReceivedStamp> stamp = FindStamp(attachment.emission, expiry);
        if (!stamp) requests_.AddRequest(StampQuery{attachment.connection_id, expiry});
        return stamp;
      });
  if (next_expiry != kDistantFuture) attachments_.ScheduleService(attachment, next_expiry);
}

void LeaseManager::UpdateMixing(Attachment& attachment) {
  EmissionState& state = attachment.emission;
  const TimePoint now = clock_.now;
  if (attachment.role != AttachmentRole::kListener) return;
  CheckPredecessorExpiry(attachment);
  if (attachment.IsAdmitted() && now >= state.earliest_time &&
      state.lease.CanEmit(now + kSendAllowance)) {
    const bool is_new_token = state.token != state.lease.GetToken();
    if (is_new_token) AdoptToken(attachment);
    if (!std::exchange(state.is_mixing, true)) {
      ++counters_.listener_count;
      if (is_new_token) {
        engine_.StartMixing(now, attachment.index, std::exchange(state.resume_point, {}),
                            GetMaxBacklog(attachment));
      } else {
        engine_.ResumeMixing(now, attachment.index, kMaxBacklog);
      }
    }
  } else {
    StopMixing(attachment);
  }
  if (state.is_mixing) UpdateCompleteness(attachment);
}

void LeaseManager::StopMixing(Attachment& attachment) {
  EmissionState& state = attachment.emission;
  if (!std::exchange(state.is_mixing, false)) return;
  --counters_.listener_count;
  engine_.PauseMixing(attachment.index);
}

void LeaseManager::AbandonLease(Attachment& attachment) {
  StopMixing(attachment);
  if (attachment.emission.lease.IsActive()) attachment.emission.lease.ReleaseToken();
}

void LeaseManager::AttemptRelease(Attachment& attachment) {
  EmissionState& state = attachment.emission;
  if (!state.successor || clock_.now < next_release_time_ || !IsReleaseDue(attachment)) return;
  const KeyEntry* key = view_.peer_keys.FindSigningKey(clock_.GetUnixTime());
  if (key == nullptr) return;

  StopMixing(attachment);
  state.lease.ReleaseToken();
  state.release_time = clock_.now;
  ResumePoint resume_point = engine_.StopMixing(clock_.now, attachment.index);
  resume_point.max_frame_age = state.completeness.GetMaxFrameAge();
  resume_point.is_evacuation = IsAcrossPartition(view_, state.successor->mixer_id);
  PaceRelease(resume_point.cursors.size());
  for (TimePoint* time : {&resume_point.watermark, &resume_point.release_time})
    *time =
        std::clamp(attachment.link.GetClock().ToRemoteTime(*time), kDistantPast, kDistantFuture);
  Release release{state.token, state.next_mix_sequence, *std::exchange(state.successor, {}),
                  SealResumePoint(*key, resume_point)};
  requests_.AddRequest(LeaseDispatch{release.successor.mixer_id, release});
  release.sealed_resume_point = MakeClientCopy(std::move(release.sealed_resume_point));
  attachment.link.QueueMessage(release);
  state.completeness.FinishMixing(clock_.now, clock_.now - GetOverlap(resume_point.max_frame_age));
  released_listeners_.push_back({attachment.attachment_id, state.token, release.successor,
                                 std::exchange(state.completeness, {})});
}

void LeaseManager::FinishHandovers() {
  for (ReleasedListener& listener : released_listeners_)
    CheckWindows(listener.completeness, kDistantFuture);
  std::erase_if(released_listeners_, [&](ReleasedListener& listener) {
    const Successor& successor = listener.successor;
    const std::optional<Duration> duration = listener.completeness.GetFinalDuration();
    if (listener.target_core) {
      exchange_.PostEvent(
          clock_.now, *listener.target_core,
          MigrationResults{listener.attachment_id, successor.connection_id, listener.fencing_token,
                           listener.completeness.TakeResults()});
    } else if (duration) {
      requests_.AddRequest(
          LeaseDispatch{successor.mixer_id, FinalCertificate{successor, *duration}});
    }
    return duration.has_value();
  });
}

bool LeaseManager::IsMigrationDue(const Attachment& attachment, TimePoint start_time,
                                  TimePoint deadline) const {
  const EmissionState& state = attachment.emission;
  const TimePoint now = clock_.now;
  // The target must have received the frames of the time that both cores check.
  const TimePoint warm_time = std::max(start_time, attachment.subscription.acknowledgement_time) +
                              kWarmUpTime + GetOverlap(state.completeness.GetMaxFrameAge());
  if (now < std::max(warm_time, next_release_time_) || !state.is_mixing || state.successor ||
      state.completeness.AwaitsResults())
    return false;
  return now >= std::min(deadline, engine_.GetLastVoiceTime(attachment.index));
}

std::shared_ptr<ListenerTransfer> LeaseManager::ExportListener(Attachment& attachment,
                                                               CoreIndex target) {
  EmissionState& state = attachment.emission;
  const TimePoint now = clock_.now;
  --counters_.listener_count;
  released_listeners_.push_back(
      {attachment.attachment_id,
       state.token,
       {.connection_id = attachment.connection_id},
       state.completeness.SplitAt(now, now - GetOverlap(state.completeness.GetMaxFrameAge())),
       target});
  return engine_.ExportListener(now, attachment.index);
}

void LeaseManager::ImportListener(Attachment& attachment, ListenerTransfer& listener) {
  ++counters_.listener_count;
  engine_.ImportListener(attachment.index, listener, kMaxBacklog);
}

void LeaseManager::PaceRelease(size_t cursor_count) {
  next_release_time_ = std::max(next_release_time_, clock_.now - kReleaseBurst) +
                       static_cast<int64_t>(cursor_count) * kReleaseIntervalPerCursor;
}

bool LeaseManager::IsReleaseDue(const Attachment& attachment) const {
  const MixerState& status = view_.state;
  if (attachment.planning.plan.evacuation == Evacuation::kAtOnce && !status.is_isolated)
    return false;
  if (!status.is_isolated && ChannelService::DelaysRelease(clock_.now, attachment)) return false;
  const SiteId own_site = view_.self.site;
  const Member* successor = view_.map.FindMember(attachment.emission.successor->mixer_id);
  if (successor == nullptr || successor->site == own_site || status.is_isolated) return true;
  // Speech in progress waits for the release, and then takes the successor's downlink.
  const SiteDelays& downlinks = attachment.report.site_delays;
  const Duration added_delay =
      FromCompactDelay(view_.site_delays.GetDelay(successor->site) +
                       downlinks.GetDelay(successor->site) - downlinks.GetDelay(own_site));
  // Margins and the wait for the successor's first mix add over a frame.
  Duration timeout = engine_.GetPlayingPairs(attachment.index)
                         .GetHandoverTimeout(clock_.now, added_delay + kFrameDuration * 5 / 4);
  const bool is_returning = successor->id == attachment.previous_holder &&
                            view_.roster.FindRecentOutage(clock_.now, successor->site);
  if (status.is_draining || status.IsOverloaded() || is_returning ||
      attachment.planning.has_failed_owner ||
      (view_.IsBusy() && attachment.planning.is_outside_shards))
    timeout = std::min(timeout, kUrgentTimeout);
  return clock_.now >= attachment.planning.redirect_time + timeout;
}

void LeaseManager::AdoptToken(Attachment& attachment) {
  EmissionState& state = attachment.emission;
  state.token = state.lease.GetToken();
  state.next_mix_sequence = 0;
  state.stream.encoder = {};
  state.last_emission_time = kDistantPast;
  state.successor.reset();
  // An offer that is still in flight must not match the next redirect.
  attachment.planning = {.plan = {.redirect_count = attachment.planning.plan.redirect_count},
                         .start_time = clock_.now};
  StartCompleteness(state);
  if (state.resume_token == state.token) {
    ++counters_.handovers;
    return;
  }
  ++(attachment.admission.is_joining ? counters_.joins : counters_.failovers);
  attachment.admission.is_joining = false;
}

void LeaseManager::StartCompleteness(EmissionState& state) const {
  const ResumePoint& point = state.resume_point;
  if (!ContinuesPredecessor(state) || point.release_time < clock_.now - kMaxBacklog) {
    state.completeness = ListenerCompleteness(std::max(clock_.now, point.watermark));
    return;
  }
  const TimePoint start = point.release_time - GetOverlap(point.max_frame_age);
  state.completeness = ListenerCompleteness(start);
  // The predecessor may have released before it learned of the teleport.
  if (const TimePoint time = std::max(state.teleport_time, evidence_start_); time > start)
    state.completeness.Restart(time);
  state.completeness.AwaitPredecessor(clock_.now);
  if (!point.is_evacuation) state.handover_time = clock_.now;
}

void LeaseManager::UpdateCompleteness(Attachment& attachment) {
  const VerifiedPose& pose = attachment.GetPose();
  const float radius = view_.GetHearingRange();
  ListenerCompleteness& completeness = attachment.emission.completeness;
  // The engine reports no frame to a listener who has moved beyond kMaxNoticeMargin.
  const std::chrono::duration<float> margin_time(kMaxNoticeMargin /
                                                 std::max(GetLength(pose.pose.velocity), 1.0F));
  completeness.AddPose(clock_.now, attachment.identity.player_id, pose, radius,
                       kDeliveryAllowance + std::chrono::floor<Duration>(margin_time),
                       attachment.silenced, attachment.state.voice.hear_mask);
  CheckWindows(completeness, engine_.GetMixedTime(attachment.index));
}

void LeaseManager::CheckWindows(ListenerCompleteness& completeness, TimePoint mixed_time) {
  const auto find_sources = [&](const CellBox& box) {
    // The snapshot may precede the listener's own subscription.
    sources_ = {view_.self.id};
    view_.subscriptions->AppendSources(box, sources_);
    return std::span<const NodeId>(sources_);
  };
  const auto find_tile_peers = [&](const CellBox& box) {
    sources_.clear();
    view_.subscriptions->AppendTilePeers(box, sources_);
    return std::span<const NodeId>(sources_);
  };
  completeness.CheckWindows(clock_.now, mixed_time, tracker_, find_sources, find_tile_peers);
}

}  // namespace localemix
