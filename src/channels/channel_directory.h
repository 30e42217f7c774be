#pragma once

#include "channels/channel_peers.h"

namespace localemix {

// Registers the channels of this mixer's attachments with their homes, and so knows the other
// mixers of each. A channel has two homes in different sites, chosen by rendezvous hash among the
// available mixers, so one failure interrupts nothing.
class ChannelDirectory {
 public:
  class Observer {
   public:
    virtual ~Observer() = default;
    virtual void HandleNewSubscriber(ChannelId channel_id, NodeId subscriber) = 0;
    // For a source: after a change, and for each new speaker.
    virtual void HandleSites(const ChannelSites& sites) = 0;
  };

  ChannelDirectory(ChannelPeers& peers, Observer& observer) : peers_(peers), observer_(observer) {}

  void ApplyChange(TimePoint now, const RoleChange& change);
  void ApplyRoster(TimePoint now, NodeId home, ChannelRoster roster);
  // Registers again with a home that has forgotten this mixer.
  void ResetHome(TimePoint now, NodeId home);
  // Call when ChannelPeers::GetAvailableMixers has changed.
  void SelectAllHomes(TimePoint now);

  bool IsEmpty() const { return channels_.empty(); }
  bool IsSubscribed(ChannelId channel_id) const;
  // Adds the subscribers that `mixers` lacks. It knows them only if this mixer is an ingress.
  void AppendSubscribers(ChannelId channel_id, std::vector<NodeId>& mixers) const;

  void RequestWatermarks();
  // Appends the time for which a subscribed channel's evidence is overdue. Call a few times a
  // second.
  void CheckEvidence(TimePoint now, std::vector<ChannelGap>& gaps);

 private:
  struct Home {
    NodeId id{};
    bool has_answered = false;
    // The roster of a former home counts until the other mixers have found the new one.
    TimePoint expiry_time = kDistantFuture;
    MixerIds subscribers;
    MixerIds sources;

    bool IsCurrent() const { return expiry_time == kDistantFuture; }
  };
  struct Source {
    NodeId id{};
    TimePoint start_time{};
  };
  struct Channel {
    std::array<uint32_t, kChannelRoleCount> role_counts{};
    ChannelRoles roles = 0;
    MixerIds subscribers;  // These two are the union of the homes' lists.
    std::vector<Source> sources;
    SiteMask sites = 0;       // Of `subscribers`.
    TimePoint roster_time{};  // Until when `sources` was known to be complete.
    TimePoint gap_end = kDistantPast;
    std::vector<Home> homes;
  };

  void SelectHomes(TimePoint now, ChannelId channel_id, Channel& channel);
  void MergeRosters(TimePoint now, ChannelId channel_id, Channel& channel);
  std::vector<ChannelId> ListChannels() const;

  ChannelPeers& peers_;
  Observer& observer_;
  absl::flat_hash_map<ChannelId, Channel> channels_;
};

// Returns the at most two homes of a channel.
MixerIds SelectChannelHomes(ChannelId channel_id, std::span<const ChannelPeers::Mixer> mixers);

}  // namespace localemix
