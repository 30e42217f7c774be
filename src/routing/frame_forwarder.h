#pragma once

#include <array>
#include <vector>

#include "peer/member_directory.h"
#include "routing/block_list_receiver.h"
#include "routing/block_list_sender.h"
#include "routing/gateway_selector.h"
#include "routing/subscriber_table.h"
#include "routing/voice_bundle.h"

namespace localemix {

// Moves frames between mixers. Each other site gets one copy, which its gateway passes on to the
// rest. Allocates nothing per frame.
class FrameForwarder {
 public:
  FrameForwarder(const MemberDirectory& directory, GatewaySelector& gateways, PeerNetwork& network,
                 RouterOutput& output, BlockListSender& block_sender,
                 BlockListReceiver& block_receiver, RouterCounters& counters);

  // Sends `frame` to those of `mixers` that are in `sites`. They may include this mixer.
  // `has_new_mixer` says that one of them may have missed the speaker's earlier frames.
  void ForwardFrame(TimePoint arrival, const VoiceFrame& frame, std::span<const NodeId> mixers,
                    SiteMask sites, bool has_new_mixer);
  void ReceiveMessage(const PeerPacketInfo& packet, ByteView message);
  // As in Router.
  void SetBusy(bool is_busy) { is_busy_ = is_busy; }

 private:
  bool HasSlowInternalLinks(SiteId site) const;
  // When `frame` leaves for `site`, which is one of `sites`.
  VoiceSchedule MakeSchedule(TimePoint arrival, const VoiceFrame& frame, SiteMask sites,
                             SiteId site) const;
  // Both send the frame that was encoded last. `mixers` share a site.
  void SendToSite(TimePoint now, std::span<VoiceDestination* const> mixers, bool is_confirmed,
                  const VoiceSchedule& schedule);
  void SendFrame(NodeId destination, const VoiceRouting& routing, const VoiceSchedule& schedule);
  VoiceRoute MakeRoute(const PeerPacketInfo& packet) const;
  // Passes the frame on, or gives it its block list.
  void RouteEntry(const VoiceRoute& route, const VoiceEntry& entry);
  // The measured one-way delay between the sites of two mixers, or a high one if it is unknown.
  Duration GetDelay(const Member* source, const Member* destination) const;

  const MemberDirectory& directory_;
  GatewaySelector& gateways_;
  PeerNetwork& network_;
  const SiteMatrix& matrix_;
  RouterOutput& output_;
  BlockListSender& block_sender_;
  BlockListReceiver& block_receiver_;
  RouterCounters& counters_;
  std::array<std::vector<VoiceDestination*>, kMaxSites> mixers_by_site_;  // Empty between calls.
  VoiceEntryWriter writer_;
  bool is_busy_ = false;
};

}  // namespace localemix
