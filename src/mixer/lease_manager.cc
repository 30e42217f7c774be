#include "mixer/lease_manager.h"

#include <algorithm>

#include "mixer/sealed_resume_point.h"
#include "mixing/hearing_range.h"
#include "mixing/playing_pairs.h"

namespace localemix {
namespace {

// Mixing stops this long before the lease ends, so that a mix that was begun can still leave.
constexpr Duration kSendAllowance = 5ms;
// A frame's capture and both buffers take the rest of its waiting time.
constexpr Duration kMaxBacklog = kMaxFrameWait - 3 * kFrameDuration;
// A handover costs the event loops of both mixers time for each nearby speaker, so in a crowd the
// releases are paced.
constexpr Duration kReleaseIntervalPerCursor = 16us;
constexpr Duration kReleaseBurst = 20ms;
// A mixer that must lose its listeners waits only this long for a pause in their speech.
constexpr Duration kUrgentTimeout = 300ms;

// True for any other site if the cause of this mixer's isolation is packet loss.
bool IsAcrossPartition(const MixerContext& context, NodeId mixer_id) {
  const Member* mixer = context.GetMap().FindMember(mixer_id);
  return context.network.IsIsolated() &&
         (mixer == nullptr || !context.network.IsReachable(mixer_id) ||
          (context.network.GetPartitionSites() & ToSiteMask(mixer->site)) == 0);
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
Duration GetOverlap(const ResumePoint& point) { return std::max(kWarmUpTime, point.max_frame_age); }

}  // namespace

LeaseManager::LeaseManager(MixerContext& context) : context_(context) {
  context.network.SetHandler(PeerChannel::kLease, [this](TimePoint, NodeId, ByteView message) {
    LeaseMessage decoded;
    if (Deserialize(message, decoded))
      std::visit([this](const auto& alternative) { ReceiveMessage(alternative); }, decoded);
  });
}

void LeaseManager::ReceiveMessage(const Release& release) {
  Attachment* attachment = context_.attachments.FindAttachment(release.successor.connection_id);
  if (attachment != nullptr) ApplyRelease(*attachment, release);
}

void LeaseManager::ReceiveMessage(const FinalCertificate& certificate) const {
  const Successor& successor = certificate.successor;
  Attachment* attachment = context_.attachments.FindAttachment(successor.connection_id);
  if (attachment != nullptr && attachment->attachment_id == successor.attachment_id &&
      attachment->emission.token == successor.fencing_token)
    attachment->emission.completeness.ApplyFinalDuration(certificate.duration);
}

void LeaseManager::ApplyGrant(Attachment& attachment, const Grant& grant) {
  EmissionState& state = attachment.emission;
  const bool is_new_token = grant.fencing_token > state.lease.GetToken();
  state.lease.ApplyGrant(grant);
  if (is_new_token && !grant.is_conditional) {
    StopMixing(attachment);
    state.resume_point = {
        attachment.link.GetClock().ToLocalTime(grant.watermark.value_or(kDistantPast))};
    state.resume_token = 0;
  }
  if (is_new_token || (!state.is_mixing && state.lease.IsActive())) {
    context_.attachments.ScheduleService(attachment, context_.now);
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
  auto resume_point = OpenResumePoint(context_.config.peer_keys, release.sealed_resume_point);
  if (!resume_point) return;
  state.lease.ApplyRelease(token);
  state.resume_token = token;
  state.resume_point = std::move(*resume_point);
  for (TimePoint* time : {&state.resume_point.watermark, &state.resume_point.release_time})
    *time = attachment.link.GetClock().ToLocalTime(*time);
  context_.attachments.ScheduleService(attachment, context_.now);
}

void LeaseManager::HandleTeleport(Attachment& attachment) const {
  if (attachment.role != AttachmentRole::kListener) return;
  EmissionState& state = attachment.emission;
  const TimePoint now = context_.now;
  const TimePoint teleport_time = now - attachment.link.GetClock().GetRoundTrip() / 2;
  context_.engine.BeginTeleport(teleport_time, attachment.index);
  state.subscribed_time = kDistantFuture;
  // The frames that were on their way to the old position are in no mix.
  state.completeness.Restart(now);
  state.teleport_time = now;
}

void LeaseManager::CheckPredecessorExpiry(Attachment& attachment) const {
  const TimePoint next_expiry =
      attachment.emission.lease.ExpirePredecessors(context_.now, [this](const LeaseExpiry& expiry) {
        return context_.network.FindStamp(expiry.mixer_id, expiry.clock_id);
      });
  if (next_expiry != kDistantFuture) context_.attachments.ScheduleService(attachment, next_expiry);
}

void LeaseManager::UpdateMixing(Attachment& attachment) {
  EmissionState& state = attachment.emission;
  const TimePoint now = context_.now;
  if (attachment.role != AttachmentRole::kListener) return;
  CheckPredecessorExpiry(attachment);
  if (attachment.IsAdmitted() && now >= state.earliest_time &&
      state.lease.CanEmit(now + kSendAllowance)) {
    const bool is_new_token = state.token != state.lease.GetToken();
    if (is_new_token) AdoptToken(attachment);
    if (!std::exchange(state.is_mixing, true)) {
      ++context_.status.listener_count;
      if (is_new_token) {
        context_.engine.StartMixing(now, attachment.index, std::exchange(state.resume_point, {}),
                                    GetMaxBacklog(attachment));
      } else {
        context_.engine.ResumeMixing(now, attachment.index, kMaxBacklog);
      }
    }
  } else {
    StopMixing(attachment);
  }
  if (state.subscribed_time == kDistantFuture && context_.router.IsSubscribed(attachment.index))
    state.subscribed_time = now;
  if (state.is_mixing) UpdateCompleteness(attachment);
}

TimePoint LeaseManager::GetStopTime(const Attachment& attachment) {
  const EmissionState& state = attachment.emission;
  return state.is_mixing ? state.lease.GetExpiry() - kSendAllowance : kDistantFuture;
}

void LeaseManager::StopMixing(Attachment& attachment) {
  EmissionState& state = attachment.emission;
  if (!std::exchange(state.is_mixing, false)) return;
  --context_.status.listener_count;
  context_.engine.PauseMixing(attachment.index);
  context_.workers.WaitForJob(state.last_job, 0);
}

void LeaseManager::AbandonLease(Attachment& attachment) {
  StopMixing(attachment);
  if (attachment.emission.lease.IsActive()) attachment.emission.lease.ReleaseToken();
}

void LeaseManager::AttemptRelease(Attachment& attachment) {
  EmissionState& state = attachment.emission;
  if (!state.successor || context_.now < next_release_time_ || !IsReleaseDue(attachment)) return;
  const KeyEntry* key = context_.config.peer_keys.FindSigningKey(context_.GetUnixTime());
  if (key == nullptr) return;
  // The successor continues with whole frames.
  if (const auto time = context_.engine.FindFrameBoundary(attachment.index); time > context_.now)
    return context_.attachments.ScheduleService(attachment, *time);

  StopMixing(attachment);
  state.lease.ReleaseToken();
  state.release_time = context_.now;
  ResumePoint resume_point = context_.engine.StopMixing(context_.now, attachment.index);
  resume_point.max_frame_age = state.completeness.GetMaxFrameAge();
  resume_point.is_evacuation = IsAcrossPartition(context_, state.successor->mixer_id);
  next_release_time_ = std::max(next_release_time_, context_.now - kReleaseBurst) +
                       std::ssize(resume_point.cursors) * kReleaseIntervalPerCursor;
  for (TimePoint* time : {&resume_point.watermark, &resume_point.release_time})
    *time =
        std::clamp(attachment.link.GetClock().ToRemoteTime(*time), kDistantPast, kDistantFuture);
  Release release{state.token, state.next_mix_sequence, *std::exchange(state.successor, {}),
                  SealResumePoint(*key, resume_point)};
  if (context_.network.IsReachable(release.successor.mixer_id)) {
    context_.network.SendReliableMessage(release.successor.mixer_id, PeerChannel::kLease,
                                         Serialize(LeaseMessage(release)));
  }
  release.sealed_resume_point = MakeClientCopy(std::move(release.sealed_resume_point));
  attachment.link.QueueMessage(release);
  state.completeness.FinishMixing(context_.now, context_.now - GetOverlap(resume_point));
  released_listeners_.push_back({release.successor, std::exchange(state.completeness, {})});
}

void LeaseManager::FinishHandovers() {
  for (ReleasedListener& listener : released_listeners_)
    CheckWindows(listener.completeness, kDistantFuture);
  std::erase_if(released_listeners_, [&](const ReleasedListener& listener) {
    const std::optional<Duration> duration = listener.completeness.GetFinalDuration();
    if (!duration) return false;
    const LeaseMessage message = FinalCertificate{listener.successor, *duration};
    context_.network.SendReliableMessage(listener.successor.mixer_id, PeerChannel::kLease,
                                         Serialize(message));
    return true;
  });
}

bool LeaseManager::IsReleaseDue(const Attachment& attachment) const {
  const MixerStatus& status = context_.status;
  const SiteId own_site = context_.self->site;
  const Member* successor = context_.GetMap().FindMember(attachment.emission.successor->mixer_id);
  if (successor == nullptr || successor->site == own_site || status.is_isolated) return true;
  // Speech in progress waits for the release, and then takes the successor's downlink.
  const SiteDelays& downlinks = attachment.report.site_delays;
  const Duration added_delay = FromCompactDelay(
      context_.network.GetSiteMatrix()[ToInteger(own_site)].GetDelay(successor->site) +
      downlinks.GetDelay(successor->site) - downlinks.GetDelay(own_site));
  // Margins and the wait for the successor's first mix add over a frame.
  Duration timeout = context_.engine.GetPlayingPairs(attachment.index)
                         .GetHandoverTimeout(context_.now, added_delay + kFrameDuration * 5 / 4);
  if (status.is_draining || status.is_overloaded ||
      (context_.IsBusy() && attachment.planning.is_outside_shards))
    timeout = std::min(timeout, kUrgentTimeout);
  return context_.now >= attachment.planning.redirect_time + timeout;
}

void LeaseManager::AdoptToken(Attachment& attachment) {
  EmissionState& state = attachment.emission;
  state.token = state.lease.GetToken();
  state.next_mix_sequence = 0;
  context_.workers.WaitForJob(state.last_job, 0);
  state.stream.encoder = {};
  state.last_emission_time = kDistantPast;
  state.successor.reset();
  // An offer that is still in flight must not match the next redirect.
  attachment.planning = {.plan = {.redirect_count = attachment.planning.plan.redirect_count}};
  attachment.report_time = kDistantPast;
  StartCompleteness(state);
  if (state.resume_token == state.token) {
    ++context_.status.handovers;
    return;
  }
  ++(attachment.is_joining ? context_.status.joins : context_.status.failovers);
  context_.FinishJoining(attachment);
}

void LeaseManager::StartCompleteness(EmissionState& state) const {
  const ResumePoint& point = state.resume_point;
  if (!ContinuesPredecessor(state) || point.release_time < context_.now - kMaxBacklog) {
    state.completeness = ListenerCompleteness(std::max(context_.now, point.watermark));
    return;
  }
  const TimePoint start = point.release_time - GetOverlap(point);
  state.completeness = ListenerCompleteness(start);
  // The predecessor may have released before it learned of the teleport.
  if (state.teleport_time > start) state.completeness.Restart(state.teleport_time);
  state.completeness.AwaitPredecessor(context_.now);
  if (!point.is_evacuation) state.handover_time = context_.now;
}

void LeaseManager::UpdateCompleteness(Attachment& attachment) const {
  const VerifiedPose& pose = attachment.GetPose();
  const float radius = context_.GetMap().GetWorldSettings().hearing_range;
  ListenerCompleteness& completeness = attachment.emission.completeness;
  // The engine reports no frame to a listener who has moved beyond kMaxNoticeMargin.
  const std::chrono::duration<float> margin_time(kMaxNoticeMargin /
                                                 std::max(GetLength(pose.pose.velocity), 1.0F));
  completeness.AddPose(context_.now, attachment.identity.player_id, pose, radius,
                       kDeliveryAllowance + std::chrono::floor<Duration>(margin_time));
  CheckWindows(completeness, context_.engine.GetMixedTime(attachment.index));
}

void LeaseManager::CheckWindows(ListenerCompleteness& completeness, TimePoint mixed_time) const {
  completeness.CheckWindows(context_.now, mixed_time, context_.tracker,
                            [&](const CellBox& box) { return context_.router.FindSources(box); });
}

}  // namespace localemix
