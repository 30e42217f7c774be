#include "channels/channel_directory.h"

#include <algorithm>

namespace localemix {
namespace {

constexpr Duration kFormerHomeRetention = 2s;
// The interval of watermarks, the longest route and one retransmission.
constexpr Duration kWatermarkTimeout = 1250ms;

}  // namespace

MixerIds SelectChannelHomes(ChannelId channel_id, std::span<const ChannelPeers::Mixer> mixers) {
  const uint64_t seed = HashInteger(ToInteger(channel_id));
  // The highest score of each site, with its mixer.
  std::array<std::pair<uint64_t, NodeId>, kMaxSites> winners{};
  std::pair<uint64_t, NodeId> runner_up{};  // Of any site.
  for (const ChannelPeers::Mixer& mixer : mixers) {
    std::pair candidate(HashInteger(seed + ToInteger(mixer.id)), mixer.id);
    if (candidate > winners[ToInteger(mixer.site)])
      std::swap(candidate, winners[ToInteger(mixer.site)]);
    runner_up = std::max(runner_up, candidate);
  }
  std::ranges::partial_sort(winners, winners.begin() + 2, std::greater());
  MixerIds homes{winners[0].second, (winners[1].second != kNoNode ? winners[1] : runner_up).second};
  std::erase(homes, kNoNode);
  return homes;
}

void ChannelDirectory::ApplyChange(TimePoint now, const RoleChange& change) {
  const auto [entry, is_new] = channels_.try_emplace(change.channel_id);
  Channel& channel = entry->second;
  ChannelRoles roles = 0;
  for (int index = 0; index < kChannelRoleCount; ++index) {
    channel.role_counts[index] += (change.new_roles >> index & 1) - (change.old_roles >> index & 1);
    if (channel.role_counts[index] > 0) roles |= 1 << index;
  }
  const ChannelRoles previous_roles = std::exchange(channel.roles, roles);
  if ((previous_roles & kSubscriberRole) == 0) channel.roster_time = now;
  for (Home& home : channel.homes) {
    if (!home.IsCurrent() || roles == previous_roles) continue;
    if ((previous_roles & kSubscriberRole) == 0) home.has_answered = false;
    peers_.QueueRecord(home.id, ChannelRegistration{change.channel_id, roles});
  }
  if ((change.new_roles & ~change.old_roles & kSourceRole) != 0)
    observer_.HandleSites({change.channel_id, channel.sites});
  if (roles == 0) {
    channels_.erase(entry);
  } else if (is_new) {
    SelectHomes(now, change.channel_id, channel);
  }
}

void ChannelDirectory::ApplyRoster(TimePoint now, NodeId home_id, ChannelRoster roster) {
  const auto entry = channels_.find(roster.channel_id);
  if (entry == channels_.end()) return;
  for (Home& home : entry->second.homes) {
    if (home.id != home_id || !home.IsCurrent()) continue;
    home = {home_id, true, kDistantFuture, std::move(roster.subscribers),
            std::move(roster.sources)};
    return MergeRosters(now, roster.channel_id, entry->second);
  }
}

void ChannelDirectory::ResetHome(TimePoint now, NodeId home_id) {
  for (const ChannelId channel_id : ListChannels()) {
    Channel& channel = channels_[channel_id];
    const auto home = std::ranges::find_if(
        channel.homes, [&](const Home& entry) { return entry.id == home_id && entry.IsCurrent(); });
    if (home == channel.homes.end()) continue;
    home->expiry_time = now + kFormerHomeRetention;
    channel.homes.push_back({home_id});
    peers_.QueueRecord(home_id, ChannelRegistration{channel_id, channel.roles});
  }
}

void ChannelDirectory::SelectAllHomes(TimePoint now) {
  for (const ChannelId channel_id : ListChannels())
    SelectHomes(now, channel_id, channels_[channel_id]);
}

bool ChannelDirectory::IsSubscribed(ChannelId channel_id) const {
  const auto entry = channels_.find(channel_id);
  return entry != channels_.end() && (entry->second.roles & kSubscriberRole) != 0;
}

void ChannelDirectory::AppendSubscribers(ChannelId channel_id, std::vector<NodeId>& mixers) const {
  const auto entry = channels_.find(channel_id);
  if (entry == channels_.end()) return;
  const size_t previous_count = mixers.size();
  for (const NodeId id : entry->second.subscribers) {
    if (std::ranges::count(std::span(mixers).first(previous_count), id) == 0) mixers.push_back(id);
  }
}

void ChannelDirectory::RequestWatermarks() {
  for (const auto& [channel_id, channel] : channels_) {
    // Not only a source, because a former one stays in the roster of a former home.
    for (const NodeId id : channel.subscribers) peers_.RequestWatermark(id);
  }
}

void ChannelDirectory::CheckEvidence(TimePoint now, std::vector<ChannelGap>& gaps) {
  const size_t previous_count = gaps.size();
  std::vector<ChannelId> changed_ids;
  for (auto& [channel_id, channel] : channels_) {
    if (std::erase_if(channel.homes, [&](const Home& home) { return now >= home.expiry_time; }) > 0)
      changed_ids.push_back(channel_id);
    if ((channel.roles & kSubscriberRole) == 0) continue;

    for (const Home& home : channel.homes) {
      if (home.IsCurrent() && home.has_answered)
        channel.roster_time =
            std::max(channel.roster_time, std::min(now, peers_.GetWatermarkTime(home.id)));
    }
    TimePoint evidence_time = channel.roster_time;
    for (const Source& source : channel.sources) {
      evidence_time =
          std::min(evidence_time, std::max(source.start_time, peers_.GetWatermarkTime(source.id)));
    }
    if (now <= evidence_time + kWatermarkTimeout) continue;
    gaps.push_back({channel_id, {std::max(channel.gap_end, evidence_time - kMaxRunDelay), now}});
    channel.gap_end = now;
  }
  std::ranges::sort(std::span(gaps).subspan(previous_count), {}, &ChannelGap::channel_id);
  std::ranges::sort(changed_ids);
  for (const ChannelId channel_id : changed_ids)
    MergeRosters(now, channel_id, channels_[channel_id]);
}

void ChannelDirectory::SelectHomes(TimePoint now, ChannelId channel_id, Channel& channel) {
  MixerIds new_ids = SelectChannelHomes(channel_id, peers_.GetAvailableMixers());
  for (Home& home : channel.homes) {
    if (!home.IsCurrent()) continue;
    if (const auto position = std::ranges::find(new_ids, home.id); position != new_ids.end()) {
      new_ids.erase(position);
    } else {
      home.expiry_time = now + kFormerHomeRetention;
      peers_.QueueRecord(home.id, ChannelRegistration{channel_id});
    }
  }
  for (const NodeId id : new_ids) {
    channel.homes.push_back({id});
    peers_.QueueRecord(id, ChannelRegistration{channel_id, channel.roles});
  }
}

void ChannelDirectory::MergeRosters(TimePoint now, ChannelId channel_id, Channel& channel) {
  const auto unite_lists = [&](MixerIds Home::*list) {
    MixerIds result;
    for (const Home& home : channel.homes)
      std::ranges::set_union(std::exchange(result, {}), home.*list, std::back_inserter(result));
    return result;
  };
  const MixerIds old_subscribers =
      std::exchange(channel.subscribers, unite_lists(&Home::subscribers));
  const SiteMask old_sites = std::exchange(channel.sites, 0);
  for (const NodeId id : channel.subscribers) {
    channel.sites |= peers_.GetSiteMask(id);
    if (!std::ranges::binary_search(old_subscribers, id))
      observer_.HandleNewSubscriber(channel_id, id);
  }
  if (channel.sites != old_sites && (channel.roles & kSourceRole) != 0)
    observer_.HandleSites({channel_id, channel.sites});
  const auto old_sources = std::exchange(channel.sources, {});
  for (const NodeId id : unite_lists(&Home::sources)) {
    const auto old = std::ranges::lower_bound(old_sources, id, {}, &Source::id);
    channel.sources.push_back(old != old_sources.end() && old->id == id ? *old : Source{id, now});
  }
}

// In ascending order, so that simulations repeat.
std::vector<ChannelId> ChannelDirectory::ListChannels() const {
  std::vector<ChannelId> ids;
  for (const auto& [id, channel] : channels_) ids.push_back(id);
  std::ranges::sort(ids);
  return ids;
}

}  // namespace localemix
