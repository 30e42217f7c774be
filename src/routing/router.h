#pragma once

#include <absl/container/flat_hash_set.h>

#include <memory>
#include <span>

#include "peer/peer_network.h"
#include "protocol/media.h"
#include "routing/subscription_snapshot.h"
#include "routing/voice_bundle.h"
#include "routing/watermark.h"

namespace localemix {

// A small, dense index that the caller picks, and may reuse after RemovePlayer.
using PlayerIndex = uint32_t;

class RouterOutput {
 public:
  virtual ~RouterOutput() = default;

  // A frame, from a peer or from PublishFrame, that a player of this mixer may hear.
  virtual void DeliverFrame(TimePoint arrival, const VoiceFrame& frame) = 0;
  // The frames of one packet. `bundle.entries` is valid during the call. Returns false to get them
  // through DeliverFrame instead.
  virtual bool DeliverBundle(const VoiceBundle& /*bundle*/) { return false; }
  // From this mixer and each peer that shares a tile with it, about every kWatermarkInterval.
  virtual void DeliverWatermark(TimePoint arrival, Watermark watermark) = 0;
  // The session with `source` has ended. It had subscriptions to `cells`.
  virtual void RemoveSource(NodeId source, std::span<const CellAddress> cells) = 0;
};

struct RouterCounters {
  uint64_t published_frames = 0;  // Of local speakers.
  uint64_t sent_frames = 0;
  uint64_t received_frames = 0;
  uint64_t expired_frames = 0;      // Dropped after a stall, or for lack of their block list.
  uint64_t subscription_bytes = 0;  // Sent.
  uint64_t presence_bytes = 0;      // The part of them that goes to every mixer.
  uint64_t malformed_messages = 0;
};

// Keeps a mixer subscribed to the voices near its players, and forwards frames to subscribers.
// It handles the kVoice, kSubscription and kBlockList channels of `network` and is its observer, so
// construct it before `network` receives a datagram.
class Router {
 public:
  Router(NodeId node_id, PeerNetwork& network, RouterOutput& output);
  ~Router();

  void SetMembers(std::span<const Member> members);
  void SetHearingRange(float range);
  // Whether a frame may pass through a third site where that is faster.
  void SetRelayEnabled(bool is_enabled);
  // The frames of a busy mixer wait for the end of their slot, so that they share more packets.
  // Its backups of second uplinks take no faster relay, which saves a tenth of its bytes.
  void SetBusy(bool is_busy);

  // Subscribes to the voices near `pose`. Returns quickly unless the listener's cells change.
  void UpdateListener(PlayerIndex player, const VerifiedPose& pose);
  // For a standby that is far from its player. See DistantStandbys. Other standbys need no call.
  void UpdateDistantStandby(PlayerIndex player, const VerifiedPose& pose, NodeId lease_holder);
  // Undoes both. Does nothing for an unknown `player`.
  void RemovePlayer(PlayerIndex player);
  // True once every nearby reachable peer has acknowledged the subscription that began
  // when `player` became a listener or last teleported.
  bool IsSubscribed(PlayerIndex player) const;
  // The peers that are present in a tile of this mixer, in ascending order.
  std::vector<NodeId> ListSharingPeers() const;
  std::shared_ptr<const SubscriptionSnapshot> MakeSnapshot() const;

  // Forwards a frame from a client to the subscribers in `destinations`, this mixer included.
  // `frame.path` holds this site. Makes this mixer present in the frame's tile.
  void PublishFrame(TimePoint arrival, const VoiceFrame& frame, SiteMask destinations);
  // For frames that take another path. See BlockListSender and BlockListReceiver.
  void SendBlockList(TimePoint now, PlayerId speaker_id, const SharedBlockList& blocked,
                     NodeId mixer);
  SharedBlockList FindBlockList(PlayerId speaker_id, uint64_t digest) const;
  // These two speed up PublishFrame and LogFrame for a few `frames`.
  void PrefetchRoutes(std::span<const VoiceFrame* const> frames) const;
  void PrefetchLogs(std::span<const VoiceFrame* const> frames) const;
  // Both add to the next watermarks. See WatermarkSender::AddFrame and AddUplinkGap.
  void LogFrame(TimePoint now, const VoiceFrame& frame, TimeInterval capture,
                uint8_t pause_length = UINT8_MAX);
  void LogUplinkGap(TimePoint now, const UplinkGap& gap);

  // Call before PeerNetwork::Poll. Returns when it is next needed. The calls of UpdateListener,
  // LogFrame and LogUplinkGap for the last `log_lag` may still be missing. Watermarks wait while
  // that is long.
  TimePoint Poll(TimePoint now, Duration log_lag = {});

  const RouterCounters& GetCounters() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace localemix
