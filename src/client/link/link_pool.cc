#include "client/link/link_pool.h"

#include <algorithm>
#include <tuple>

#include "client/client_timing.h"

namespace localemix {

MixerLink* LinkPool::FindLink(ConnectionId connection_id) const {
  for (const Entry& entry : entries_) {
    if (entry.connection_id == connection_id) return entry.link.get();
  }
  return nullptr;
}

MixerLink* LinkPool::FindLink(const Address& address) const {
  for (const Entry& entry : entries_) {
    if (entry.link->GetMixer().address == address) return entry.link.get();
  }
  return nullptr;
}

MixerLink* LinkPool::FindIngressLink(TimePoint now, const MixerEndpoint& mixer) const {
  MixerLink* planned = nullptr;
  MixerLink* substitute = nullptr;
  for (const Entry& entry : entries_) {
    MixerLink& link = *entry.link;
    if (link.GetMixer().site != mixer.site || !link.IsAttached()) continue;
    const bool is_warm =
        now >= entry.open_time + link.GetRoundTrip() + kClientTiming.max_backbone_round_trip;
    if (link.GetMixer().id == mixer.id) {
      if (is_warm) return &link;
      planned = &link;
    } else if (is_warm && link.IsResponsive(now)) {
      substitute = &link;
    }
  }
  return substitute != nullptr ? substitute : planned;
}

bool LinkPool::CanOpenLink(TimePoint now, const Address& address) const {
  return std::none_of(backoffs_.begin(), backoffs_.end(), [&](const Backoff& backoff) {
    return backoff.address == address && now < backoff.retry_time;
  });
}

MixerLink* LinkPool::OpenLink(TimePoint now, const MixerEndpoint& mixer, LinkPriority priority) {
  for (Entry& entry : entries_) {
    if (entry.link->GetMixer().address != mixer.address) continue;
    entry.priority = std::max(entry.priority, priority);
    return entry.link.get();
  }
  if (!CanOpenLink(now, mixer.address)) return nullptr;
  if (entries_.size() == kMaxClientLinks) {
    refused_priority_ = std::max(refused_priority_, priority);
    return nullptr;
  }
  auto link = std::make_unique<MixerLink>(now, session_, mixer, prober_.EstimateRoundTrip(mixer));
  entries_.push_back({link->GetConnectionId(), std::move(link), std::nullopt, now, now});
  entries_.back().priority = priority;
  return entries_.back().link.get();
}

void LinkPool::CloseLink(TimePoint now, MixerLink& link, TimePoint retry_time) {
  if (link.IsAttached()) link.SendClosingPackets(now);
  RemoveLink(now, link, retry_time);
}

void LinkPool::RemoveLink(TimePoint now, const MixerLink& link, TimePoint retry_time) {
  backoffs_.push_back({link.GetMixer().address, retry_time});
  std::erase_if(backoffs_, [&](const Backoff& backoff) { return backoff.retry_time <= now; });
  std::erase_if(entries_, [&](const Entry& entry) { return entry.link.get() == &link; });
}

void LinkPool::ClearBackoff(const Address& address) {
  std::erase_if(backoffs_, [&](const Backoff& backoff) { return backoff.address == address; });
}

void LinkPool::CloseAllLinks(TimePoint now) {
  while (!entries_.empty()) CloseLink(now, *entries_.back().link, now);
}

void LinkPool::CloseUnresponsiveLinks(TimePoint now, const MixerLink* excluded) {
  for (size_t index = entries_.size(); index-- > 0;) {
    MixerLink& link = *entries_[index].link;
    if (&link != excluded && link.IsAttached() && !link.IsResponsive(now) &&
        session_.evidence.ConfirmsFailure(now, link.GetUnansweredTime(), link.GetRoundTrip()))
      CloseLink(now, link, now);
  }
}

void LinkPool::RequestRole(const MixerLink& link, AttachmentRole role) {
  for (Entry& entry : entries_) {
    if (entry.link.get() != &link) continue;
    entry.requested_role = std::max(entry.requested_role.value_or(role), role);
    entry.priority =
        std::max(entry.priority, role == AttachmentRole::kIngress ? LinkPriority::kVoiceRoute
                                                                  : LinkPriority::kLease);
  }
}

void LinkPool::RequestPolling(const MixerLink& link) {
  for (Entry& entry : entries_) entry.is_polling_requested |= entry.link.get() == &link;
}

void LinkPool::BroadcastVolume(const SpeakerVolume& change) {
  for (Entry& entry : entries_) {
    if (entry.link->IsAttached()) entry.pending_volumes[change.speaker_id] = change;
  }
}

void LinkPool::QueuePendingVolumes(TimePoint now) {
  // About 70 full packets a second, well within the mixer's limit.
  constexpr Duration kIntervalPerVolume = 250us;
  constexpr size_t kMaxBacklogSize = 128;
  for (Entry& entry : entries_) {
    if (entry.pending_volumes.empty() || now < entry.next_volume_time ||
        entry.link->GetControlChannel().GetBacklogSize() > kMaxBacklogSize)
      continue;
    // Removals come first, because the mixer limits the numbers of volumes and of filters.
    for (const int rank : {0, 1, 2}) {
      for (const auto& [speaker_id, volume] : entry.pending_volumes) {
        if (!volume.IsDefault() + volume.HasFilter() == rank) entry.link->QueueMessage(volume);
      }
    }
    entry.next_volume_time = now + std::ssize(entry.pending_volumes) * kIntervalPerVolume;
    entry.pending_volumes.clear();
  }
}

bool LinkPool::HasTimedOut(TimePoint now, const MixerLink& link) const {
  const Duration overdue_time = link.GetOverdueTime(now);
  return overdue_time > kClientTiming.shared_link_timeout ||
         (overdue_time > kClientTiming.link_timeout &&
          session_.evidence.ConfirmsFailure(
              now, link.GetUnansweredTime() + kClientTiming.link_timeout / 2, link.GetRoundTrip()));
}

bool LinkPool::EvictLink(TimePoint now, LinkPriority priority) {
  const auto compute_rank = [&](const Entry& entry) {
    const bool is_responsive = entry.link->IsResponsive(now);
    // The last mixes of a former holder may be in flight.
    const bool may_emit = entry.requested_role == AttachmentRole::kListener ||
                          now < entry.listener_time + kClientTiming.max_backbone_round_trip;
    const bool yields =
        !may_emit && (entry.priority < priority || (priority == LinkPriority::kLease &&
                                                    entry.link->IsAttached() && !is_responsive));
    return std::tuple(!yields, entry.priority, is_responsive, entry.request_time);
  };
  const auto entry = std::ranges::min_element(entries_, {}, compute_rank);
  if (std::get<0>(compute_rank(*entry))) return false;
  CloseLink(now, *entry->link,
            entry->link->IsResponsive(now) ? now : now + kClientTiming.retry_interval);
  return true;
}

bool LinkPool::ApplyRoles(TimePoint now) {
  const LinkPriority refused_priority = std::exchange(refused_priority_, LinkPriority::kUnused);
  const bool has_evicted = refused_priority != LinkPriority::kUnused &&
                           entries_.size() == kMaxClientLinks && EvictLink(now, refused_priority);
  for (size_t index = entries_.size(); index-- > 0;) {
    Entry& entry = entries_[index];
    if (entry.requested_role) entry.request_time = now;
    entry.link->SetRole(now, entry.requested_role.value_or(AttachmentRole::kIngress));
    entry.link->SetPolling(now, std::exchange(entry.is_polling_requested, false) ||
                                    entry.requested_role == AttachmentRole::kListener);
    const bool is_listener =
        std::exchange(entry.requested_role, std::nullopt) == AttachmentRole::kListener;
    if (is_listener) entry.listener_time = now;
    entry.priority = LinkPriority::kUnused;
    if (HasTimedOut(now, *entry.link)) {
      // A holder would take closing packets for the player's leave, and log no uplink gap.
      if (!is_listener && entry.link->IsAttached()) entry.link->SendClosingPackets(now);
      RemoveLink(now, *entry.link, now + kClientTiming.retry_interval);
    } else if (now - entry.request_time > kClientTiming.linger_time) {
      CloseLink(now, *entry.link, now);
    }
  }
  return has_evicted;
}

}  // namespace localemix
