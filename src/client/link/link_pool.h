#pragma once

#include <map>
#include <memory>
#include <vector>

#include "client/link/mixer_link.h"
#include "client/link/site_prober.h"

namespace localemix {

// In ascending order.
enum class LinkPriority : uint8_t {
  kUnused,
  kVoiceRoute,  // A second uplink, or an earlier route of the talk spurt.
  kLease,       // The lease holder, or a mixer that may succeed it.
};

// Owns a client's attachments, at most kMaxClientLinks. Its users restate on every update which
// ones they need and in what role; it closes the rest after a while, and those that stopped
// answering.
class LinkPool {
 public:
  LinkPool(ClientSession& session, const SiteProber& prober) : session_(session), prober_(prober) {}

  MixerLink* FindLink(ConnectionId connection_id) const;
  MixerLink* FindLink(const Address& address) const;
  // The link to `mixer` or, until that has had time to learn its subscribers, an older one to the
  // same site.
  MixerLink* FindIngressLink(TimePoint now, const MixerEndpoint& mixer) const;
  // Returns the link to `mixer`, starting one if needed. Null while a failure is too recent, or if
  // the pool is full. ApplyRoles then closes a link of lower priority, if there is one.
  MixerLink* OpenLink(TimePoint now, const MixerEndpoint& mixer,
                      LinkPriority priority = LinkPriority::kLease);
  bool CanOpenLink(TimePoint now, const Address& address) const;
  // Invalidates `link`. No link to the same mixer opens before `retry_time`.
  void CloseLink(TimePoint now, MixerLink& link, TimePoint retry_time);
  // Lets OpenLink succeed for `address` at once.
  void ClearBackoff(const Address& address);
  void CloseAllLinks(TimePoint now);
  // A mixer that has restarted answers only a new attachment, so these may be reopened at once.
  void CloseUnresponsiveLinks(TimePoint now, const MixerLink* excluded);

  // A link takes the highest role requested for it since the last ApplyRoles.
  void RequestRole(const MixerLink& link, AttachmentRole role);
  // Like a role, this is restated on every update. A listener's link is always polled.
  void RequestPolling(const MixerLink& link);
  // Closes links, so no pointer to one stays valid. Returns true if it has made room for a link
  // that OpenLink has refused.
  bool ApplyRoles(TimePoint now);
  size_t GetLinkCount() const { return entries_.size(); }

  // A game can change volumes faster than a link carries them, and all other messages would wait
  // behind them. So each link holds the newest volume of each speaker until its backlog is short.
  void BroadcastVolume(const SpeakerVolume& change);
  // Call before the links send.
  void QueuePendingVolumes(TimePoint now);

  template <typename Function>
  void ForEachLink(const Function& function) const {
    for (const Entry& entry : entries_) function(*entry.link);
  }

 private:
  struct Entry {
    ConnectionId connection_id{};  // The link's. A search then touches no other link.
    std::unique_ptr<MixerLink> link;
    std::optional<AttachmentRole> requested_role;
    TimePoint request_time{};
    TimePoint open_time{};
    bool is_polling_requested = false;
    LinkPriority priority{};                 // Since the last ApplyRoles.
    TimePoint listener_time = kDistantPast;  // When it last had that role.
    std::map<PlayerId, SpeakerVolume> pending_volumes;
    TimePoint next_volume_time = kDistantPast;
  };
  struct Backoff {
    Address address;
    TimePoint retry_time{};
  };

  void RemoveLink(TimePoint now, const MixerLink& link, TimePoint retry_time);
  bool HasTimedOut(TimePoint now, const MixerLink& link) const;
  // Closes the least needed link that yields to `priority`. Returns false if none does.
  bool EvictLink(TimePoint now, LinkPriority priority);

  ClientSession& session_;
  const SiteProber& prober_;
  std::vector<Entry> entries_;
  std::vector<Backoff> backoffs_;
  LinkPriority refused_priority_{};  // The highest since the last ApplyRoles.
};

}  // namespace localemix
