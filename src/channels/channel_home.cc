#include "channels/channel_home.h"

#include <algorithm>

namespace localemix {
namespace {

uint64_t DigestMixers(uint64_t digest, const MixerIds& mixers) {
  for (const NodeId id : mixers) digest = HashInteger(digest + ToInteger(id));
  return digest;
}

}  // namespace

void ChannelHome::ApplyRegistration(NodeId mixer, const ChannelRegistration& registration) {
  Registrants& registrants = channels_[registration.channel_id];
  auto position = std::ranges::lower_bound(registrants, mixer, {}, &Registrant::id);
  if (position != registrants.end() && position->id == mixer)
    position = registrants.erase(position);
  if (registration.roles != 0) registrants.insert(position, {mixer, registration.roles});
  changed_channels_.push_back(registration.channel_id);
}

void ChannelHome::EraseMixer(NodeId mixer) {
  for (auto& [channel_id, registrants] : channels_) {
    if (std::erase_if(registrants, [&](const Registrant& entry) { return entry.id == mixer; }) > 0)
      changed_channels_.push_back(channel_id);
  }
}

void ChannelHome::ReviewAllChannels() {
  for (const auto& [channel_id, registrants] : channels_) changed_channels_.push_back(channel_id);
}

void ChannelHome::QueueChangedRosters() {
  std::ranges::sort(changed_channels_);
  const auto end = std::unique(changed_channels_.begin(), changed_channels_.end());
  for (const ChannelId channel_id : std::span(changed_channels_.begin(), end)) {
    const auto entry = channels_.find(channel_id);
    QueueRosters(channel_id, entry->second);
    if (entry->second.empty()) channels_.erase(entry);
  }
  changed_channels_.clear();
}

void ChannelHome::RequestWatermarks() {
  for (const auto& [channel_id, registrants] : channels_) {
    for (const Registrant& registrant : registrants) {
      if ((registrant.roles & kSubscriberRole) != 0) peers_.RequestWatermark(registrant.id);
    }
  }
}

void ChannelHome::QueueRosters(ChannelId channel_id, Registrants& registrants) {
  ChannelRoster full_roster{channel_id};
  for (const Registrant& registrant : registrants) {
    if (peers_.IsAbsent(registrant.id)) continue;
    if ((registrant.roles & kSubscriberRole) != 0) full_roster.subscribers.push_back(registrant.id);
    if ((registrant.roles & kSourceRole) != 0) full_roster.sources.push_back(registrant.id);
  }
  const uint64_t subscriber_digest = DigestMixers(1, full_roster.subscribers);
  const uint64_t source_digest = DigestMixers(2, full_roster.sources);
  for (Registrant& registrant : registrants) {
    const bool is_ingress = (registrant.roles & kIngressRole) != 0;
    const bool is_subscriber = (registrant.roles & kSubscriberRole) != 0;
    const uint64_t digest =
        (is_ingress ? subscriber_digest : 0) + (is_subscriber ? source_digest : 0);
    if (peers_.IsAbsent(registrant.id) || std::exchange(registrant.roster_digest, digest) == digest)
      continue;
    peers_.QueueRecord(registrant.id,
                       ChannelRoster{channel_id, is_ingress ? full_roster.subscribers : MixerIds{},
                                     is_subscriber ? full_roster.sources : MixerIds{}});
  }
}

}  // namespace localemix
