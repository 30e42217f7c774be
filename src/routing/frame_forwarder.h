#pragma once

#include <array>
#include <vector>

#include "peer/member_directory.h"
#include "routing/best_delays_elision.h"
#include "routing/block_list_receiver.h"
#include "routing/block_list_sender.h"
#include "routing/site_load_meter.h"
#include "routing/subscriber_table.h"
#include "routing/voice_message.h"

namespace localemix {

// Moves frames between mixers. Each other site gets one copy: one of its destinations or, under
// load, its gateway passes the frame on to the rest. Allocates nothing per frame.
class FrameForwarder {
 public:
  FrameForwarder(const MemberDirectory& directory, const NodeSet& unreachable, PeerNetwork& network,
                 RouterOutput& output, BlockListSender& block_sender,
                 BlockListReceiver& block_receiver, RouterCounters& counters);

  // Sends `frame` to those of `mixers` that are in `sites`. They may include this mixer.
  void ForwardFrame(TimePoint arrival, const VoiceFrame& frame, std::span<const NodeId> mixers,
                    SiteMask sites);
  void ReceiveMessage(const PeerPacketInfo& packet, ByteView message);

 private:
  bool HasSlowInternalLinks(SiteId site) const;
  void EncodeFrame(TimePoint arrival, const VoiceFrame& frame, const SiteDelays& best_delays);
  // Both send the frame that was encoded last. The first reorders `mixers`, which share a site.
  void SendToSite(TimePoint now, std::span<const Member*> mixers);
  void SendFrame(NodeId destination, const FanOut& fan_out);
  // The measured one-way delay between the sites of two mixers, or a high one if it is unknown.
  Duration GetDelay(NodeId from, NodeId to) const;
  void AppendSite(NodeId mixer, VoiceFrame& frame) const;

  const MemberDirectory& directory_;
  const NodeSet& unreachable_;
  PeerNetwork& network_;
  RouterOutput& output_;
  BlockListSender& block_sender_;
  BlockListReceiver& block_receiver_;
  RouterCounters& counters_;
  BestDelaysSender delays_sender_;
  BestDelaysReceiver delays_receiver_;
  std::array<std::vector<const Member*>, kMaxSites> mixers_by_site_;  // Empty between calls.
  std::array<SiteLoadMeter, kMaxSites> site_loads_;
  std::array<uint8_t, kMaxPeerMessageSize> message_{};
  bool is_redundant_ = false;  // Whether the encoded frame must survive the failure of a relay.
  size_t frame_size_ = 0;      // The prefix of `message_` that all copies share.
};

}  // namespace localemix
