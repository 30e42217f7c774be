#pragma once

#include <deque>

#include "channels/channel_counters.h"
#include "channels/channel_directory.h"
#include "channels/channel_home.h"
#include "channels/channel_inbox.h"
#include "routing/router.h"

namespace localemix {

// Takes the frames and runs of channels to the mixers with their listeners. It handles the channels
// kChannelVoice and kChannelControl of `network`, and shares the block lists of `router`.
class ChannelRouter : private ChannelPeers::Receiver, private ChannelDirectory::Observer {
 public:
  ChannelRouter(NodeId node_id, PeerNetwork& network, Router& router);
  ~ChannelRouter() override;

  void SetMembers(std::span<const Member> members);
  void HandleRequest(TimePoint now, const ChannelRequest& request);
  // Call before PeerNetwork::Poll. Returns when it is next needed.
  TimePoint Poll(TimePoint now);
  // For every core. Returns null if there are none.
  std::shared_ptr<const ChannelDeliveries> TakeDeliveries(TimePoint now) {
    return inbox_.TakeDeliveries(now);
  }

  ChannelCounters GetCounters() const;

 private:
  void ApplyRequest(TimePoint now, const RoleChange& change) {
    directory_.ApplyChange(now, change);
  }
  void ApplyRequest(TimePoint now, const PublishedVoice& published);
  void ApplyRequest(TimePoint now, const ChannelRun& run);
  void ReceiveVoice(TimePoint arrival, ByteView message);
  void ReceiveRecord(TimePoint now, NodeId sender, Duration clock_offset,
                     ChannelRecord& record) override;
  void ResetPeer(TimePoint now, NodeId peer) override;
  void HandleNewSubscriber(ChannelId channel_id, NodeId subscriber) override;
  void HandleSites(const ChannelSites& sites) override { inbox_.AddSites(sites); }

  bool IsSubscribed(const ChannelIds& channel_ids) const;
  // Without this mixer. The result is valid until the next call.
  std::span<const NodeId> FindSubscribers(const ChannelIds& channel_ids);
  void SendRun(NodeId subscriber, const ChannelRun& run);

  PeerNetwork& network_;
  Router& router_;
  ChannelPeers peers_;
  ChannelHome home_{peers_};
  ChannelDirectory directory_;
  ChannelInbox inbox_;
  std::deque<std::pair<TimePoint, ChannelRun>>
      recent_runs_;                  // Of local speakers, with their times.
  std::vector<NodeId> subscribers_;  // Reused storage.
  TimePoint now_{};
  TimePoint status_time_ = kDistantPast;
  TimePoint roster_time_ = kDistantPast;
  uint64_t status_count_ = 0;
  ChannelCounters counters_;
};

}  // namespace localemix
