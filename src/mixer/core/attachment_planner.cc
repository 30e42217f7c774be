#include "mixer/core/attachment_planner.h"

#include <algorithm>

#include "map/digest.h"
#include "mixer/core/reserve_mixers.h"
#include "mixing/playing_pairs.h"
#include "protocol/cohort.h"

namespace localemix {
namespace {

constexpr Duration kUpdateInterval = 240ms;
constexpr Duration kReviewInterval = 1s;
// Peers that vanish may be the start of this mixer's isolation, which needs the present standby.
constexpr Duration kStandbyReviewDelay = 400ms;
constexpr Duration kRelocateInterval = 4s;
// A traveller may soon cross back from another owner's shard.
constexpr Duration kShardDwellTime = 2s;
// Time for a report, two slow solves and a commit, after which the map shows whether a listener
// whose locale or cohort has changed should really change its site.
constexpr Duration kSiteDwellTime = 4s;
// A traveller who leaves a tile sooner is not handed to its mixer.
constexpr Duration kMinTileStayTime = 5s;
constexpr Duration kHandoverOfferTimeout = 4s;
constexpr size_t kMinCrowdVoiceCount = 24;
constexpr Duration kVoiceHoldTime = 100ms;
// A standby stays up to a fill of 1, so that a fluctuating capacity does not move it.
constexpr double kMaxFillForNewStandby = 0.9;

ListenerKey MakeListenerKey(const Attachment& attachment) {
  const VerifiedPose& pose = attachment.GetPose();
  return {attachment.identity.player_id, pose.instance, pose.pose.position,
          attachment.report.cohort};
}

bool IsPassingThrough(const VerifiedPose& pose) {
  const Vector3 destination = pose.pose.position + pose.pose.velocity * ToSeconds(kMinTileStayTime);
  return IsValidPosition(destination) &&
         GetLocaleId(pose.instance, destination, kTileLevel) !=
             GetLocaleId(pose.instance, pose.pose.position, kTileLevel);
}

// Whether its cohort has changed by so little that the noise of its measured delays may be the
// cause.
bool HasMarginalCohort(const Attachment& attachment) {
  constexpr int kMaxNoise = ToCompactDelay(20ms);
  const auto& [delays, cohort, previous] = std::tie(
      attachment.report.site_delays, attachment.report.cohort, attachment.planning.owned_cohort);
  return cohort != previous && delays.GetDelay(previous) < delays.GetDelay(cohort) + kMaxNoise;
}

// The client may be unable to reach the target of a redirect, so a drain alternates between that
// and the standby until the client offers a successor.
void PauseUnansweredRedirect(TimePoint now, Attachment& attachment, AttachmentPlan& plan) {
  PlanState& state = attachment.planning;
  const bool has_offer = attachment.emission.successor.has_value();
  const bool needs_pause = state.plan.redirect
                               ? !has_offer && now >= state.redirect_time + kHandoverOfferTimeout
                               : has_offer && now < state.redirect_pause_end;
  if (needs_pause) state.redirect_pause_end = now + kHandoverOfferTimeout;
  if (now < state.redirect_pause_end) plan.redirect.reset();
}

}  // namespace

void AttachmentPlanner::CountPlans(const AttachmentTable& attachments) {
  for (auto& [mixer_id, count] : standby_counts_) count = 0;
  sites_ = {};
  for (size_t index = 0; index < sites_.size(); ++index) {
    for (const MixerEndpoint& mixer : view_.roster.GetMixers(static_cast<SiteId>(index)))
      sites_[index].free_count += view_.peer_capacities.CountFree(mixer.id);
  }
  uint32_t leaving_count = 0;
  double listener_count = 0;
  attachments.ForEachAttachment([&](const Attachment& attachment) {
    if (!attachment.emission.is_mixing) return;
    const AttachmentPlan& plan = attachment.planning.plan;
    if (plan.standby) CountStandbys(*plan.standby, 1);
    leaving_count += plan.evacuation != Evacuation::kNone ? 1 : 0;
    ++listener_count;
  });
  ledger_.ReplaceLeavingCount(std::exchange(leaving_count_, leaving_count), leaving_count);
  listener_scale_ =
      std::max(static_cast<double>(view_.listener_count) / std::max(listener_count, 1.0), 1.0);
}

void AttachmentPlanner::UpdatePlan(Attachment& attachment) {
  PlanState& state = attachment.planning;
  const TimePoint now = clock_.now;
  const bool has_new_roster = state.roster_version != view_.roster.GetVersion();
  // The client prepares its standby while this mixer confirms its isolation.
  const bool is_isolated =
      view_.state.is_isolated || (view_.is_isolation_suspected && state.plan.standby);
  const bool has_new_isolation_state =
      state.plan.evacuation == (is_isolated ? Evacuation::kNone : Evacuation::kAtOnce);
  const bool is_citable = view_.is_map_citable && view_.state.epoch == citable_epoch_;
  const bool has_new_map =
      is_citable && std::exchange(state.epoch, citable_epoch_) != citable_epoch_;
  // The client sends no voice until it learns of the end of a moderator's mute.
  const bool is_muted_by_moderator = attachment.admission.is_muted;
  if (now < state.update_time && !has_new_isolation_state && !has_new_map &&
      is_muted_by_moderator == state.plan.is_muted_by_moderator)
    return;
  state.update_time = now + kUpdateInterval;
  if (state.review_time > now) state.update_time = std::min(state.update_time, state.review_time);

  AttachmentPlan plan = state.plan;
  plan.fencing_token = attachment.emission.token;
  plan.is_muted = is_muted_by_moderator || attachment.state.is_muted;
  plan.is_muted_by_moderator = is_muted_by_moderator;
  // An isolated mixer's view of the others is wrong, so it keeps the last good plan.
  const bool uses_map = is_citable && !is_isolated;
  const uint64_t members_digest = view_.map.GetMembersDigest();
  const bool has_new_members =
      uses_map && std::exchange(state.translated_members_digest, members_digest) != members_digest;
  if (uses_map) {
    const SiteMask subscribed_sites =
        view_.subscriptions->GetSubscribedSites(attachment.GetPose()) |
        (attachment.channels ? attachment.channels->GetAudienceSites() : 0);
    if (now >= state.review_time || has_new_roster ||
        (subscribed_sites & ~state.subscribed_sites) != 0) {
      state.review_time = now + kReviewInterval;
      state.subscribed_sites = subscribed_sites;
      if (has_new_roster && plan.standby) {
        state.review_time = now + kStandbyReviewDelay;
      } else {
        PlanStandby(attachment, plan);
      }
      PlanSecondUplinks(attachment, plan);
      if (now >= state.relocate_time) state.relocate_time = now + kRelocateInterval;
    }
    if (has_new_roster || has_new_members) UpdateDirectory(attachment, false);
    PlanRedirect(attachment, plan);
    if (view_.state.is_draining && !plan.redirect) {
      if (const auto* neighbor = SelectSiteMixer(attachment, view_.self.site)) {
        plan.redirect = *neighbor;
      }
    }
    if (view_.state.is_draining) PauseUnansweredRedirect(now, attachment, plan);
  } else if (view_.state.is_isolated || state.directory_digest == 0) {
    UpdateDirectory(attachment, true);
  }
  if (is_citable) SendReserveMixers(now, view_, attachment);
  plan.is_draining = view_.state.is_draining;
  plan.evacuation = PlanShedding(plan) ? Evacuation::kWhenStandbyIsReady : Evacuation::kNone;
  if (is_isolated) plan.redirect.reset();
  // The map that starts a drain becomes citable a moment later, and then names a neighbour.
  const bool awaits_map = !is_citable && now - kUpdateInterval < view_.drain_start;
  if (is_isolated || (view_.state.is_draining && !plan.redirect && !awaits_map)) {
    // A lease that began during isolation has no standby, so isolated mixers do not trade
    // listeners.
    plan.evacuation =
        is_isolated && plan.standby ? Evacuation::kAtOnce : Evacuation::kWhenStandbyIsReady;
  }

  if (plan.redirect != state.plan.redirect || plan.evacuation != state.plan.evacuation) {
    ++plan.redirect_count;
    state.redirect_time = now;
    attachment.emission.successor.reset();
  }
  const auto translate_plan = [&] {
    return attachment.link.GetScope().TranslateAddresses(view_.map.GetMembers(), plan);
  };
  if (plan == state.plan &&
      (!has_new_members || ComputeDigest(translate_plan()) == state.translated_plan_digest))
    return;
  if (uses_map) plan.map = view_.CiteMap(clock_.now);
  state.plan = plan;
  const AttachmentPlan translated = translate_plan();
  state.translated_plan_digest = ComputeDigest(translated);
  attachment.link.QueueMessage(translated);
}

void AttachmentPlanner::ReportListener(Attachment& attachment) {
  if (clock_.now < attachment.planning.report_time || attachment.report.site_delays.delays.empty())
    return;
  attachment.planning.report_time = clock_.now + GetReportInterval(view_.map.GetMembers().size());
  const VerifiedPose& pose = attachment.GetPose();
  ListenerReport report{
      .player_id = attachment.identity.player_id,
      .instance = pose.instance,
      .position = pose.pose.position,
      .velocity = pose.pose.velocity,
      .cohort = attachment.report.cohort,
      .site_delays = attachment.report.site_delays,
      .is_hearing_voice = clock_.now < engine_.GetLastVoiceTime(attachment.index) + kVoiceHoldTime,
      .over_budget_count = attachment.report.over_budget_count,
      .standby_hint = attachment.planning.standby_hint,
      .overhead = ToCompactDelay(engine_.GetPlayingPairs(attachment.index).GetOverhead())};
  for (const SecondUplink& uplink : attachment.planning.plan.second_uplinks)
    report.second_uplink_sites |= ToSiteMask(uplink.mixer.site);
  requests_.AddRequest(report);
}

Assignment AttachmentPlanner::FindAssignment(const Attachment& attachment) const {
  const MixerRoster& roster = view_.roster;
  ListenerKey key = MakeListenerKey(attachment);
  if (!roster.HasRecentOutage(clock_.now) || view_.map.GetPolicy() != Policy::kDeadline)
    return view_.map.FindAssignment(key);

  const SiteId home = ChooseCohort(attachment.report.site_delays, key.cohort);
  const MixerEndpoint* mixer = roster.FindMixer(home, view_.self.id);
  // A failover can precede this mixer's detection of the outage.
  if (const auto outage_start = roster.FindRecentOutage(clock_.now, home);
      mixer == nullptr && outage_start &&
      attachment.planning.start_time > *outage_start - kMaxLeaseDuration) {
    mixer = roster.FindMixer(home, attachment.previous_holder);
    if (mixer == nullptr) mixer = SelectSiteMixer(attachment, home);
  }
  if (mixer == nullptr) return view_.map.FindAssignment(key);

  key.cohort = home;
  const bool is_mapped = view_.map.GetPlacement().FindSiteShard(key, home) != nullptr;
  return is_mapped ? view_.map.FindAssignment(key) : Assignment{mixer->id, true};
}

NodeId AttachmentPlanner::FindSubstitute(const Attachment& attachment, NodeId owner_id) const {
  const Member* owner = view_.map.FindMember(owner_id);
  if (owner == nullptr || !view_.roster.HasFailed(owner_id)) return kNoNode;
  return view_.map.FindSiteMixer(MakeListenerKey(attachment), owner->site, [&](NodeId id) {
    return view_.roster.FindMixer(owner->site, id) != nullptr;
  });
}

void AttachmentPlanner::PlanRedirect(Attachment& attachment, AttachmentPlan& plan) const {
  Assignment assignment = FindAssignment(attachment);
  if (const std::optional<SiteId> site = attachment.report.preferred_site) {
    const MixerEndpoint* preferred =
        *site == view_.self.site ? nullptr : SelectSiteMixer(attachment, *site);
    assignment = {preferred != nullptr ? preferred->id : kNoNode, true};
  }
  const NodeId substitute = FindSubstitute(attachment, assignment.owner);
  attachment.planning.has_failed_owner = substitute != kNoNode;
  if (substitute != kNoNode) assignment = {substitute, true};
  const Member* owner = view_.map.FindMember(assignment.owner);
  plan.redirect.reset();
  plan.is_on_owner = owner == nullptr || owner->id == view_.self.id;
  attachment.planning.is_outside_shards =
      !plan.is_on_owner &&
      view_.map.FindSiteMixer(MakeListenerKey(attachment), view_.self.site) != view_.self.id;
  UpdateDwellEnd(attachment, plan.is_on_owner ? nullptr : owner);
  if (plan.is_on_owner) return;

  const MixerEndpoint* target = view_.roster.FindMixer(owner->site, owner->id);
  if (target == nullptr) return;
  const bool is_started = attachment.planning.plan.redirect.has_value();
  // A redirect in progress may hold the owner's last reservation.
  if (!(is_started && attachment.emission.successor) &&
      !HasRoom(*owner,
               is_started || view_.state.is_draining ? 0 : GetContendedRoom(owner->capacity)))
    return;
  // The voices of a crowd would load this mixer far more than the handover does.
  const bool is_in_crowd = owner->site == view_.self.site && HearsCrowd(attachment);
  const bool is_due =
      assignment.is_override || is_in_crowd || clock_.now >= attachment.planning.dwell_end;
  const bool is_passing = owner->site == view_.self.site && substitute == kNoNode && !is_in_crowd &&
                          IsPassingThrough(attachment.GetPose());
  if (view_.state.is_draining ||
      (is_due && (is_started || (!is_passing && ledger_.AcquireMoveQuota()))))
    plan.redirect = *target;
}

bool AttachmentPlanner::HearsCrowd(const Attachment& attachment) const {
  return engine_.GetPlayingPairs(attachment.index).GetVoiceCount() >= kMinCrowdVoiceCount;
}

bool AttachmentPlanner::HasRoom(const Member& owner, uint32_t margin) const {
  // The owner has the listener's voices already, so the move lowers the total load.
  const bool is_consolidation = ledger_.IsShortageClusterWide() ||
                                (owner.site == view_.self.site && view_.state.IsOverloaded());
  return view_.peer_capacities.CountFree(owner.id) > margin &&
         view_.peer_capacities.GetLevel(owner.id) <
             (is_consolidation ? OverloadLevel::kBacklogged : OverloadLevel::kSaturated);
}

// Only a listener whose locale or cohort has changed dwells. Otherwise the map has changed, or a
// join or a failover has brought it here.
void AttachmentPlanner::UpdateDwellEnd(Attachment& attachment, const Member* other_owner) const {
  PlanState& state = attachment.planning;
  const VerifiedPose& pose = attachment.GetPose();
  const Locale* locale = view_.map.GetPlacement().FindLocale(pose.instance, pose.pose.position);
  const LocaleId locale_id = locale != nullptr ? locale->id : LocaleId{};
  if (other_owner == nullptr) {
    state.owned_locale = locale_id;
    state.owned_cohort = attachment.report.cohort;
    state.dwell_end = kDistantFuture;
  } else if (state.dwell_end == kDistantFuture) {
    const bool has_new_cohort =
        HasMarginalCohort(attachment) && !view_.roster.HasRecentOutage(clock_.now);
    const bool has_new_key =
        state.owned_locale != LocaleId{} && (state.owned_locale != locale_id || has_new_cohort);
    const Duration dwell_time =
        other_owner->site == view_.self.site ? kShardDwellTime : kSiteDwellTime;
    state.dwell_end = clock_.now + (has_new_key ? dwell_time : 0us);
  }
}

void AttachmentPlanner::PlanStandby(const Attachment& attachment, AttachmentPlan& plan) {
  const SiteId own_site = view_.self.site;
  const SiteMask candidates = view_.roster.GetAvailableSites();
  SiteDelays delays = attachment.report.site_delays;
  for (size_t index = 0; index < delays.delays.size(); ++index) {
    if ((candidates >> index & 1) == 0) delays.delays[index] = kUnreachable;
  }
  ApplyStandbyHint(attachment.planning.standby_hint, delays);
  // Without another site, another mixer of this one.
  const SiteId site =
      view_.map.FindStandbySite(attachment.identity.player_id, delays, own_site).value_or(own_site);
  const MixerEndpoint* standby = SelectSiteMixer(attachment, site);
  if (plan.standby) CountStandbys(*plan.standby, -1);
  // On any other mixer, one listener of a crowd would cost nearly as much as all of them.
  if (standby != nullptr && !HearsCrowd(attachment) &&
      GetStandbyFill(*standby) > kMaxFillForNewStandby) {
    const MixerEndpoint* current =
        plan.standby ? view_.roster.FindMixer(plan.standby->site, plan.standby->id) : nullptr;
    if (const MixerEndpoint* other = FindStandbyWithRoom(delays)) {
      const auto has_room = [&](NodeId id) {
        const MixerEndpoint* mixer = view_.roster.FindMixer(other->site, id);
        return mixer != nullptr && GetStandbyFill(*mixer) <= kMaxFillForNewStandby;
      };
      const MixerEndpoint* owner = view_.roster.FindMixer(
          other->site, view_.map.FindSiteMixer(MakeListenerKey(attachment), other->site, has_room));
      standby = owner != nullptr ? owner : other;
    }
    if (current != nullptr &&
        GetStandbyFill(*current) <= std::max(1.0, GetStandbyFill(*standby) / kMaxFillForNewStandby))
      standby = current;
  }
  if (standby != nullptr) CountStandbys(*standby, 1);
  plan.standby = standby != nullptr ? std::optional(*standby) : std::nullopt;
}

void AttachmentPlanner::CountStandbys(const MixerEndpoint& mixer, int change) {
  standby_counts_[mixer.id] += change;
  sites_[ToInteger(mixer.site)].standby_count += change;
}

double AttachmentPlanner::GetStandbyFill(const MixerEndpoint& mixer) const {
  // The half keeps the fills of full mixers comparable, so that they share the excess evenly.
  const auto compute_fill = [&](int standby_count, double free_count) {
    return (standby_count * listener_scale_ + 1) / (free_count + 0.5);
  };
  const auto entry = standby_counts_.find(mixer.id);
  const SiteStandbys& site = sites_[ToInteger(mixer.site)];
  // The mixers of this site share the other site, but their territories lead to different mixers.
  return std::max(compute_fill(entry != standby_counts_.end() ? entry->second : 0,
                               view_.peer_capacities.CountFree(mixer.id)),
                  compute_fill(site.standby_count, site.free_count) *
                      static_cast<double>(view_.site_mixer_count));
}

const MixerEndpoint* AttachmentPlanner::FindStandbyWithRoom(const SiteDelays& delays) const {
  const auto compute_rank = [&](const MixerEndpoint& mixer) {
    const double fill = GetStandbyFill(mixer);
    return std::pair(std::max(fill, kMaxFillForNewStandby), delays.GetDelay(mixer.site));
  };
  const MixerEndpoint* best = nullptr;
  for (size_t index = 0; index < delays.delays.size(); ++index) {
    const auto site = static_cast<SiteId>(index);
    if (site == view_.self.site || delays.delays[index] == kUnreachable) continue;
    for (const MixerEndpoint& mixer : view_.roster.GetMixers(site)) {
      if (best == nullptr || compute_rank(mixer) < compute_rank(*best)) best = &mixer;
    }
  }
  return best;
}

bool AttachmentPlanner::PlanShedding(const AttachmentPlan& plan) {
  // Handovers cost time themselves, so a mixer that keeps up sheds nobody.
  if (!view_.state.IsOverloaded() || plan.redirect || !plan.standby ||
      !view_.peer_capacities.HasRoom(plan.standby->id))
    return false;
  if (plan.evacuation != Evacuation::kNone) return true;
  if (!ledger_.AcquireSheddingQuota()) return false;
  ++leaving_count_;
  return ledger_.AcquireMoveQuota();
}

void AttachmentPlanner::PlanSecondUplinks(const Attachment& attachment,
                                          AttachmentPlan& plan) const {
  IngressRequest request{attachment.report.site_delays, view_.self.site,
                         attachment.planning.subscribed_sites, view_.roster.GetAvailableSites()};
  request.penalties = view_.map.GetPlacement().GetPenalties(view_.self.site);
  for (const SecondUplink& uplink : plan.second_uplinks)
    request.current_sites |= ToSiteMask(uplink.mixer.site);
  plan.second_uplinks.clear();
  if (!UsesRouting(view_.map.GetPolicy()) ||
      view_.state.overload_level >= OverloadLevel::kThrottled)
    return;
  for (const IngressSite& ingress : view_.ingress_selector.SelectSites(request)) {
    const MixerEndpoint* mixer = SelectSiteMixer(attachment, ingress.site);
    if (mixer != nullptr && view_.peer_capacities.GetLevel(mixer->id) < OverloadLevel::kThrottled) {
      plan.second_uplinks.push_back({*mixer, ingress.destinations});
    }
  }
}

void AttachmentPlanner::UpdateDirectory(Attachment& attachment, bool is_partial) const {
  const MixerRoster& roster = view_.roster;
  const PlayerId player_id = attachment.identity.player_id;
  Directory directory{.is_partial = is_partial};
  for (size_t index = 0; index < kMaxSites; ++index) {
    const auto site = static_cast<SiteId>(index);
    const MixerEndpoint* first = roster.PickMixer(site, player_id, kNoNode);
    const MixerEndpoint* second =
        first != nullptr ? roster.PickMixer(site, player_id, first->id) : nullptr;
    if (second == nullptr) second = roster.PickDrainingMixer(site, player_id);
    if (second == nullptr && is_partial) second = roster.PickUnreachableMixer(site, player_id);
    if (first != nullptr) directory.mixers.push_back(*first);
    if (second != nullptr) directory.alternates.push_back(*second);
  }
  if (!is_partial) attachment.planning.roster_version = roster.GetVersion();
  directory = attachment.link.GetScope().TranslateAddresses(view_.map.GetMembers(), directory);
  const uint64_t digest = ComputeDigest(directory);
  if (std::exchange(attachment.planning.directory_digest, digest) == digest) return;
  // With many sites, only some alternates fit.
  while (GetSerializedSize(MixerMessage{directory}) > kMaxControlSegmentSize) {
    auto& mixers = directory.alternates.empty() ? directory.mixers : directory.alternates;
    mixers.resize(mixers.size() - 1);
  }
  attachment.link.QueueMessage(directory);
}

const MixerEndpoint* AttachmentPlanner::SelectSiteMixer(const Attachment& attachment,
                                                        SiteId site) const {
  const MixerRoster& roster = view_.roster;
  const PlanState& state = attachment.planning;
  const auto is_eligible = [&](NodeId id) {
    return id != view_.self.id && roster.FindMixer(site, id) != nullptr;
  };
  // A mixer that the client is attached to comes first.
  if (clock_.now < state.relocate_time || IsPassingThrough(attachment.GetPose())) {
    if (state.plan.standby && is_eligible(state.plan.standby->id))
      return roster.FindMixer(site, state.plan.standby->id);
    for (const SecondUplink& uplink : state.plan.second_uplinks) {
      if (is_eligible(uplink.mixer.id)) return roster.FindMixer(site, uplink.mixer.id);
    }
  }
  return roster.FindMixer(site,
                          view_.map.FindSiteMixer(MakeListenerKey(attachment), site, is_eligible));
}

}  // namespace localemix
