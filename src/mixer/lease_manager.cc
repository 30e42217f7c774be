#include "mixer/lease_manager.h"

#include <algorithm>

#include "mixer/sealed_resume_point.h"
#include "mixing/hearing_range.h"

namespace localemix {
namespace {

// Mixing stops this long before the lease ends, so that a mix that was begun can still leave.
constexpr Duration kSendAllowance = 5ms;
constexpr Duration kMaxBacklog = 350ms;
// A handover costs the event loops of both mixers time for each nearby speaker, so in a crowd the
// releases are paced.
constexpr Duration kReleaseIntervalPerCursor = 16us;
constexpr Duration kReleaseBurst = 20ms;
// A handover between sites delays the speech that it interrupts, so it waits for silence.
constexpr Duration kMinSilence = 40ms;
constexpr Duration kSilenceTimeout = 10s;
// The same while the listener hears a feasible pair over budget, or did in the last kMissMemory.
constexpr Duration kMissSilenceTimeout = 2s;
constexpr Duration kMissMemory = 100ms;
// For this long after a join, a teleport or a route change, the listener is probably far from its
// best site, and waiting would cost more than it saves.
constexpr Duration kUrgentPeriod = 6s;
constexpr Duration kUrgentSilenceTimeout = 300ms;
// Reaches back to the capture of the frames that are on their way to this mixer.
constexpr Duration kIncompleteLookBack = 600ms;
// If a subscription takes longer, the engine reports each speaker who is still missing.
constexpr Duration kSubscriptionTimeout = 500ms;

}  // namespace

LeaseManager::LeaseManager(MixerContext& context) : context_(context) {
  context.network.SetHandler(PeerChannel::kLease, [this](TimePoint, NodeId, ByteView message) {
    Release release;
    if (!Deserialize(message, release)) return;
    Attachment* attachment = context_.attachments.FindAttachment(release.successor.connection_id);
    if (attachment != nullptr) ApplyRelease(*attachment, release);
  });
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
  state.resume_point.watermark =
      attachment.link.GetClock().ToLocalTime(state.resume_point.watermark);
  context_.attachments.ScheduleService(attachment, context_.now);
}

void LeaseManager::HandleTeleport(Attachment& attachment) const {
  if (attachment.role != AttachmentRole::kListener) return;
  EmissionState& state = attachment.emission;
  const TimePoint now = context_.now;
  const TimePoint teleport_time = now - attachment.link.GetClock().GetRoundTrip() / 2;
  context_.engine.BeginTeleport(teleport_time, attachment.index);
  state.subscribed_time = kDistantFuture;
  state.arrival = {now, teleport_time};
  // Covers the frames that were on their way to the old position.
  const TimePoint start = now - kIncompleteLookBack;
  attachment.notices.AddNotice(
      {NoticeReason::kIncomplete, start, std::max(teleport_time - kDeliveryAllowance, start)});
}

void LeaseManager::UpdateMixing(Attachment& attachment) {
  EmissionState& state = attachment.emission;
  const TimePoint now = context_.now;
  if (attachment.role != AttachmentRole::kListener) return;
  if (attachment.IsAdmitted() && now >= state.earliest_time &&
      state.lease.CanEmit(now + kSendAllowance)) {
    const bool is_new_token = state.token != state.lease.GetToken();
    if (is_new_token) AdoptToken(attachment);
    if (!std::exchange(state.is_mixing, true)) {
      ++context_.status.listener_count;
      if (is_new_token) {
        context_.engine.StartMixing(now, attachment.index, std::exchange(state.resume_point, {}),
                                    state.resume_token == state.token ? kMaxBacklog : 0us);
      } else {
        context_.engine.ResumeMixing(now, attachment.index, kMaxBacklog);
      }
    }
  } else {
    StopMixing(attachment);
  }
  ReportWithheldMix(attachment);
  TrackSubscription(attachment);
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
  attachment.emission.arrival.reset();
  if (attachment.emission.lease.IsActive()) attachment.emission.lease.ReleaseToken();
}

void LeaseManager::AttemptRelease(Attachment& attachment) {
  EmissionState& state = attachment.emission;
  if (!state.successor || context_.now < next_release_time_ || !IsReleaseDue(attachment)) return;
  const KeyEntry* key = context_.config.peer_keys.FindSigningKey(context_.GetUnixTime());
  if (key == nullptr) return;

  StopMixing(attachment);
  state.lease.ReleaseToken();
  state.release_time = context_.now;
  ResumePoint resume_point = context_.engine.StopMixing(context_.now, attachment.index);
  next_release_time_ = std::max(next_release_time_, context_.now - kReleaseBurst) +
                       std::ssize(resume_point.cursors) * kReleaseIntervalPerCursor;
  TimePoint& watermark = resume_point.watermark;
  watermark =
      std::clamp(attachment.link.GetClock().ToRemoteTime(watermark), kDistantPast, kDistantFuture);
  Release release{state.token, state.next_mix_sequence, *std::exchange(state.successor, {}),
                  SealResumePoint(*key, resume_point)};
  if (context_.network.IsReachable(release.successor.mixer_id)) {
    context_.network.SendReliableMessage(release.successor.mixer_id, PeerChannel::kLease,
                                         Serialize(release));
  }
  if (GetSerializedSize(MixerMessage(release)) > kMaxControlSegmentSize) {
    release.sealed_resume_point.clear();
  }
  attachment.link.QueueMessage(release);
}

void LeaseManager::ReportWithheldMix(Attachment& attachment) const {
  EmissionState& state = attachment.emission;
  if (!context_.workers.HasFinished(state.last_job) || !state.stream.has_withheld_mix) return;
  const TimePoint mix_time =
      std::min(context_.engine.GetLastVoiceTime(attachment.index), context_.now);
  // After a longer stall the client has probably failed over, so the notice waits for a renewal.
  if (!state.is_mixing && context_.now > mix_time + kMaxBacklog) return;
  state.stream.has_withheld_mix = false;
  attachment.notices.AddNotice(
      {NoticeReason::kIncomplete, mix_time - kIncompleteLookBack, mix_time});
}

bool LeaseManager::IsReleaseDue(const Attachment& attachment) const {
  const TimePoint now = context_.now;
  const MixerStatus& status = context_.status;
  const std::optional<MixerEndpoint>& redirect = attachment.planning.plan.redirect;
  if ((redirect && redirect->site == context_.self->site) || status.is_isolated ||
      now >= context_.engine.GetLastVoiceTime(attachment.index) + kMinSilence) {
    return true;
  }
  const bool is_urgent =
      status.is_draining || status.is_overloaded ||
      (context_.IsBusy() && attachment.planning.is_outside_shards) ||
      context_.GetUnixTime() < attachment.state.version + kUrgentPeriod ||
      now < std::max(context_.route_change_time, attachment.route_change_time) + kUrgentPeriod;
  const Duration timeout = now < context_.engine.GetLastMissTime(attachment.index) + kMissMemory
                               ? kMissSilenceTimeout
                               : kSilenceTimeout;
  return now >= attachment.planning.redirect_time + (is_urgent ? kUrgentSilenceTimeout : timeout);
}

void LeaseManager::AdoptToken(Attachment& attachment) {
  EmissionState& state = attachment.emission;
  state.token = state.lease.GetToken();
  state.next_mix_sequence = 0;
  context_.workers.WaitForJob(state.last_job, 0);
  state.stream.encoder = {};
  state.stream.has_withheld_mix = false;
  state.last_emission_time = kDistantPast;
  state.successor.reset();
  // An offer that is still in flight must not match the next redirect.
  attachment.planning = {.plan = {.redirect_count = attachment.planning.plan.redirect_count}};
  attachment.report_time = kDistantPast;
  if (state.resume_token == state.token) {
    ++context_.status.handovers;
    return;
  }
  ++(attachment.is_joining ? context_.status.joins : context_.status.failovers);
  if (attachment.is_joining) state.arrival = {context_.now, context_.now};
  context_.FinishJoining(attachment);
}

void LeaseManager::TrackSubscription(Attachment& attachment) {
  EmissionState& state = attachment.emission;
  if (state.subscribed_time == kDistantFuture && context_.router.IsSubscribed(attachment.index)) {
    state.subscribed_time = context_.now;
  }
  if (!state.arrival) return;
  Arrival& arrival = *state.arrival;
  const bool has_timed_out = context_.now >= arrival.time + kSubscriptionTimeout;
  // A successor still reports a teleport that just precedes its handover.
  if (!state.is_mixing && !has_timed_out) return;
  if (state.lease.IsActive()) {
    attachment.notices.AddNotice({NoticeReason::kIncomplete,
                                  std::exchange(arrival.reported_until, context_.now),
                                  context_.now});
  }
  if (state.subscribed_time == kDistantFuture && !has_timed_out) return;
  context_.engine.EndTeleport(context_.now, attachment.index);
  state.arrival.reset();
}

}  // namespace localemix
