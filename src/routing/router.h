#pragma once

#include <absl/container/flat_hash_set.h>

#include <memory>
#include <span>

#include "peer/peer_network.h"
#include "protocol/media.h"

namespace localemix {

// A small, dense index that the caller picks, and may reuse after RemovePlayer.
using PlayerIndex = uint32_t;

enum class Interest : uint8_t {
  kNone,     // The player only speaks through this mixer.
  kDormant,  // Peers forward nearby voices once they find the player's lease holder unreachable.
  kActive,   // Peers forward nearby voices.
};

class RouterOutput {
 public:
  virtual ~RouterOutput() = default;

  // A frame, from a peer or from PublishFrame, that a player of this mixer may hear.
  virtual void DeliverFrame(TimePoint arrival, const VoiceFrame& frame) = 0;
  // The header of a frame that was published here or at a peer, and that has had time to arrive.
  // See SpurtLog.
  virtual void DeliverSpurtRecord(TimePoint arrival, const VoiceFrame& record) = 0;
};

struct RouterCounters {
  uint64_t published_frames = 0;  // Of local speakers.
  uint64_t sent_frames = 0;
  uint64_t received_frames = 0;
  uint64_t subscription_bytes = 0;  // Sent.
  uint64_t presence_bytes = 0;      // The part of them that goes to every mixer.
  uint64_t malformed_messages = 0;
};

// Keeps a mixer subscribed to the voices near its players, and forwards frames to subscribers.
// It handles the kVoice and kSubscription channels of `network` and is its observer, so construct
// it before `network` receives a datagram.
class Router {
 public:
  Router(NodeId node_id, PeerNetwork& network, RouterOutput& output);
  ~Router();

  void SetMembers(std::span<const Member> members);
  void SetHearingRange(float range);
  // Whether a frame may pass through a third site where that is faster.
  void SetRelayEnabled(bool is_enabled);

  // Called for every uplink packet, so it returns quickly unless the player's cells change.
  void UpdatePlayer(TimePoint now, PlayerIndex player, const VerifiedPose& pose, Interest interest,
                    NodeId lease_holder);
  void RemovePlayer(PlayerIndex player);
  // Speeds up a following UpdatePlayer and PublishFrame.
  void PrefetchPlayer(PlayerIndex player, PlayerId player_id) const;
  // True once every nearby reachable peer has acknowledged the subscription that began
  // when `player` became kActive or last teleported.
  bool IsSubscribed(PlayerIndex player) const;
  // The sites, this one included, with an active subscription at `pose`.
  SiteMask GetSubscribedSites(const VerifiedPose& pose) const;

  // Forwards a frame from a client to the subscribers in `destinations`, this mixer included.
  // `frame.path` holds this site.
  void PublishFrame(TimePoint arrival, const VoiceFrame& frame, SiteMask destinations);
  // Announces a spurt that the speaker has sent to another mixer. See SpurtLog.
  void PublishSpurtRecord(const VoiceFrame& record);

  // Call before PeerNetwork::Poll. Returns when it is next needed.
  TimePoint Poll(TimePoint now);

  const RouterCounters& GetCounters() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace localemix
