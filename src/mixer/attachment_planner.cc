#include "mixer/attachment_planner.h"

#include <algorithm>

namespace localemix {
namespace {

constexpr Duration kUpdateInterval = 240ms;
constexpr Duration kReviewInterval = 1s;
// Peers that vanish may be the start of this mixer's isolation, which needs the present standby.
constexpr Duration kStandbyReviewDelay = 400ms;
constexpr Duration kRelocateInterval = 4s;
// Time for the controller to pin a traveller who has crossed into another owner's shard.
constexpr Duration kShardDwellTime = 2s;
// A standby stays up to a fill of 1, so that a fluctuating capacity does not move it.
constexpr double kMaxFillForNewStandby = 0.75;

ListenerKey MakeListenerKey(const Attachment& attachment) {
  const VerifiedPose& pose = attachment.GetPose();
  return {attachment.identity.player_id, pose.instance, pose.pose.position,
          attachment.report.cohort};
}

}  // namespace

void AttachmentPlanner::UpdatePlan(Attachment& attachment) {
  PlanState& state = attachment.planning;
  const TimePoint now = context_.now;
  const bool has_new_roster = state.roster_version != context_.roster.GetVersion();
  const bool needs_evacuation =
      context_.status.is_isolated && state.plan.evacuation == Evacuation::kNone;
  const bool has_new_map =
      std::exchange(state.epoch, context_.status.epoch) != context_.status.epoch;
  if (now < state.update_time && !needs_evacuation && !has_new_map) return;
  state.update_time = now + kUpdateInterval;
  if (state.review_time > now) state.update_time = std::min(state.update_time, state.review_time);

  AttachmentPlan plan = state.plan;
  plan.fencing_token = attachment.emission.token;
  plan.is_muted = attachment.is_muted || attachment.state.is_muted;
  // An isolated mixer's view of the others is wrong, so it keeps the last good plan.
  const bool uses_map = context_.follower.IsCitable() && !context_.status.is_isolated;
  if (uses_map) {
    const SiteMask subscribed_sites = context_.router.GetSubscribedSites(attachment.GetPose());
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
    if (has_new_roster) UpdateDirectory(attachment);
    PlanRedirect(attachment, plan);
    if (context_.status.is_draining && !plan.redirect) {
      if (const auto* neighbor = SelectSiteMixer(attachment, context_.self->site)) {
        plan.redirect = *neighbor;
      }
    }
  }
  plan.evacuation = PlanShedding(plan) ? Evacuation::kWhenStandbyIsReady : Evacuation::kNone;
  if (context_.status.is_isolated) plan.redirect.reset();
  if (context_.status.is_isolated || (context_.status.is_draining && !plan.redirect)) {
    // A lease that began during isolation has no standby, so isolated mixers do not trade
    // listeners.
    plan.evacuation = context_.status.is_isolated && plan.standby ? Evacuation::kAtOnce
                                                                  : Evacuation::kWhenStandbyIsReady;
  }

  if (plan.redirect != state.plan.redirect || plan.evacuation != state.plan.evacuation) {
    ++plan.redirect_count;
    state.redirect_time = now;
    attachment.emission.successor.reset();
  }
  if (plan == state.plan) return;
  if (uses_map) plan.map = context_.CiteMap();
  state.plan = plan;
  attachment.link.QueueMessage(
      attachment.link.GetScope().TranslateAddresses(context_.GetMap().GetMembers(), plan));
}

void AttachmentPlanner::PlanRedirect(Attachment& attachment, AttachmentPlan& plan) const {
  Assignment assignment = context_.GetMap().FindAssignment(MakeListenerKey(attachment));
  if (const std::optional<SiteId> site = attachment.report.preferred_site) {
    const MixerEndpoint* preferred =
        *site == context_.self->site ? nullptr : SelectSiteMixer(attachment, *site);
    assignment = {preferred != nullptr ? preferred->id : kNoNode, true};
  }
  const Member* owner = context_.GetMap().FindMember(assignment.owner);
  plan.redirect.reset();
  plan.is_on_owner = owner == nullptr || owner->id == context_.self->id;
  attachment.planning.is_outside_shards =
      !plan.is_on_owner &&
      context_.GetMap().FindSiteMixer(MakeListenerKey(attachment), context_.self->site) !=
          context_.self->id;
  UpdateDwellEnd(attachment, plan.is_on_owner);
  if (plan.is_on_owner) return;

  const MixerEndpoint* target = context_.roster.FindMixer(owner->site, owner->id);
  // A redirect in progress may hold the owner's last reservation.
  const bool has_room = context_.capacity.GetPeers().HasRoom(owner->id) ||
                        (attachment.planning.plan.redirect && attachment.emission.successor);
  if (target != nullptr && has_room &&
      (assignment.is_override || context_.status.is_draining ||
       context_.now >= attachment.planning.dwell_end)) {
    plan.redirect = *target;
  }
}

// Only a listener who has left its locale dwells. Otherwise the map or its cohort has changed,
// or a join or a failover has brought it here.
void AttachmentPlanner::UpdateDwellEnd(Attachment& attachment, bool is_on_owner) const {
  PlanState& state = attachment.planning;
  const VerifiedPose& pose = attachment.GetPose();
  const Locale* locale =
      context_.GetMap().GetPlacement().FindLocale(pose.instance, pose.pose.position);
  const LocaleId locale_id = locale != nullptr ? locale->id : LocaleId{};
  if (is_on_owner) {
    state.owned_locale = locale_id;
    state.dwell_end = kDistantFuture;
  } else if (state.dwell_end == kDistantFuture) {
    const bool has_left = state.owned_locale != LocaleId{} && state.owned_locale != locale_id;
    state.dwell_end = context_.now + (has_left ? kShardDwellTime : 0us);
  }
}

void AttachmentPlanner::PlanStandby(const Attachment& attachment, AttachmentPlan& plan) const {
  const SiteId own_site = context_.self->site;
  const SiteMask candidates = context_.roster.GetAvailableSites();
  SiteDelays delays = attachment.report.site_delays;
  for (size_t index = 0; index < delays.delays.size(); ++index) {
    if ((candidates >> index & 1) == 0) delays.delays[index] = kUnreachable;
  }
  ApplyStandbyHint(attachment.planning.standby_hint, delays);
  // Without another site, another mixer of this one.
  const SiteId site = context_.GetMap()
                          .FindStandbySite(attachment.identity.player_id, delays, own_site)
                          .value_or(own_site);
  const MixerEndpoint* standby = SelectSiteMixer(attachment, site);
  PeerCapacities& peers = context_.capacity.GetPeers();
  if (plan.standby) peers.AddStandbys(plan.standby->id, -1);
  if (standby != nullptr && peers.GetStandbyFill(standby->id) > kMaxFillForNewStandby) {
    const MixerEndpoint* current =
        plan.standby ? context_.roster.FindMixer(plan.standby->site, plan.standby->id) : nullptr;
    if (const MixerEndpoint* other = FindStandbyWithRoom(delays)) standby = other;
    if (current != nullptr &&
        peers.GetStandbyFill(current->id) <=
            std::max(1.0, peers.GetStandbyFill(standby->id) / kMaxFillForNewStandby))
      standby = current;
  }
  if (standby != nullptr) peers.AddStandbys(standby->id, 1);
  plan.standby = standby != nullptr ? std::optional(*standby) : std::nullopt;
}

const MixerEndpoint* AttachmentPlanner::FindStandbyWithRoom(const SiteDelays& delays) const {
  const auto compute_rank = [&](const MixerEndpoint& mixer) {
    const double fill = context_.capacity.GetPeers().GetStandbyFill(mixer.id);
    return std::pair(std::max(fill, kMaxFillForNewStandby), delays.GetDelay(mixer.site));
  };
  const MixerEndpoint* best = nullptr;
  for (size_t index = 0; index < delays.delays.size(); ++index) {
    const auto site = static_cast<SiteId>(index);
    if (site == context_.self->site || delays.delays[index] == kUnreachable) continue;
    for (const MixerEndpoint& mixer : context_.roster.GetMixers(site)) {
      if (best == nullptr || compute_rank(mixer) < compute_rank(*best)) best = &mixer;
    }
  }
  return best;
}

bool AttachmentPlanner::PlanShedding(const AttachmentPlan& plan) const {
  CapacityManager& capacity = context_.capacity;
  if (!capacity.NeedsShedding() || plan.redirect || !plan.standby ||
      !capacity.GetPeers().HasRoom(plan.standby->id))
    return false;
  return plan.evacuation != Evacuation::kNone || capacity.AcquireSheddingQuota();
}

void AttachmentPlanner::PlanSecondUplinks(const Attachment& attachment,
                                          AttachmentPlan& plan) const {
  IngressRequest request{attachment.report.site_delays, context_.self->site,
                         attachment.planning.subscribed_sites, context_.roster.GetAvailableSites()};
  request.penalties = context_.GetMap().GetPlacement().GetPenalties(context_.self->site);
  for (const SecondUplink& uplink : plan.second_uplinks)
    request.current_sites |= ToSiteMask(uplink.mixer.site);
  plan.second_uplinks.clear();
  if (!UsesRouting(context_.GetMap().GetPolicy())) return;
  for (const IngressSite& ingress : ingress_selector_.SelectSites(request)) {
    if (const MixerEndpoint* mixer = SelectSiteMixer(attachment, ingress.site)) {
      plan.second_uplinks.push_back({*mixer, ingress.destinations});
    }
  }
}

void AttachmentPlanner::UpdateDirectory(Attachment& attachment) const {
  Directory directory;
  uint64_t digest = 0;
  const auto append_mixer = [&](auto& mixers, SiteId site, NodeId excluded) {
    const MixerEndpoint* mixer =
        context_.roster.PickMixer(site, attachment.identity.player_id, excluded);
    if (mixer == nullptr) return kNoNode;
    mixers.push_back(*mixer);
    digest = HashInteger(digest + ToInteger(mixer->id));
    return mixer->id;
  };
  for (size_t index = 0; index < kMaxSites; ++index) {
    const auto site = static_cast<SiteId>(index);
    append_mixer(directory.alternates, site, append_mixer(directory.mixers, site, kNoNode));
  }
  attachment.planning.roster_version = context_.roster.GetVersion();
  if (std::exchange(attachment.planning.directory_digest, digest) == digest) return;
  directory =
      attachment.link.GetScope().TranslateAddresses(context_.GetMap().GetMembers(), directory);
  // With many sites, only some alternates fit.
  while (GetSerializedSize(directory) >= kMaxControlSegmentSize) {
    auto& mixers = directory.alternates.empty() ? directory.mixers : directory.alternates;
    mixers.resize(mixers.size() - 1);
  }
  attachment.link.QueueMessage(directory);
}

const MixerEndpoint* AttachmentPlanner::SelectSiteMixer(const Attachment& attachment,
                                                        SiteId site) const {
  const MixerRoster& roster = context_.roster;
  const PlanState& state = attachment.planning;
  // In order of preference: a mixer that the client is attached to, the map's, any other.
  BoundedVector<NodeId, kMaxSecondUplinks + 2> candidates;
  if (context_.now < state.relocate_time) {
    if (state.plan.standby) candidates.push_back(state.plan.standby->id);
    for (const SecondUplink& uplink : state.plan.second_uplinks)
      candidates.push_back(uplink.mixer.id);
  }
  candidates.push_back(context_.GetMap().FindSiteMixer(MakeListenerKey(attachment), site));
  for (const NodeId id : candidates) {
    const MixerEndpoint* mixer = roster.FindMixer(site, id);
    if (mixer != nullptr && id != context_.self->id) return mixer;
  }
  return roster.PickMixer(site, attachment.identity.player_id, context_.self->id);
}

}  // namespace localemix
