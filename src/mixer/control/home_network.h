#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <memory>
#include <vector>

#include "base/rate_limiter.h"
#include "mixer/control/home_messages.h"
#include "mixer/control/home_table.h"
#include "mixer/mixer_view.h"

namespace localemix {

// Batches the HomeMessages to each mixer, this one included, and tracks which mixers agree on the
// homes. Each peer gets a bounded number of messages per second, however many players join.
class HomeNetwork {
 public:
  using Handler = std::function<void(NodeId sender, HomeMessage& message)>;

  // The shortest interval of sustained urgent messages to a mixer of the same site.
  static constexpr Duration kSiteBatchInterval = 10ms;

  HomeNetwork(const MixerClock& clock, const MixerView& view, PeerNetwork& network);

  // Each message passes through all handlers, in the order of these calls.
  void AddHandler(Handler handler) { handlers_.push_back(std::move(handler)); }

  // Follows the map and the peer sessions. Returns true if either has changed. The caller then
  // repairs its registrations before the next Poll.
  bool UpdateMixers();
  const HomeTable& GetTable() const { return table_; }
  // The reachable mixers that may have registered their attachments by another table.
  std::span<const NodeId> GetDivergentMixers() const { return divergent_ids_; }
  // Whether every mixer is reachable, and has registered its attachments by this table.
  bool IsComplete() const { return is_each_reachable_ && divergent_ids_.empty(); }

  // Both return the next message to `mixer_id`, which is valid until the next Poll. An urgent one
  // leaves at GetUrgentSendTime: at once, unless others have just left.
  HomeMessage& GetUrgentMessage(NodeId mixer_id);
  HomeMessage& GetDeferredMessage(NodeId mixer_id);
  TimePoint GetUrgentSendTime(NodeId mixer_id);
  TimePoint Poll();

 private:
  struct Peer {
    RateLimiter limiter;
    HomeMessage message;
    TimePoint send_time = kDistantFuture;
    uint32_t session_tag = 0;  // Of the session in which it was last sent the table's digest.
    bool is_reachable = false;
    uint64_t table_digest = 0;          // Its own.
    uint32_t received_session_tag = 0;  // Of `table_digest`.
  };

  Peer& GetPeer(NodeId mixer_id);
  HomeMessage& ScheduleMessage(NodeId mixer_id, TimePoint send_time);
  void ReceiveMessage(NodeId sender, ByteView bytes);
  void UpdateDivergentMixers();

  const MixerClock& clock_;
  const MixerView& view_;
  PeerNetwork& network_;
  std::vector<Handler> handlers_;
  HomeTable table_;
  Digest members_digest_ = 0;
  absl::btree_map<NodeId, std::unique_ptr<Peer>> peers_;
  std::optional<HomeMessage> local_message_;
  std::vector<NodeId> divergent_ids_;
  bool is_each_reachable_ = false;
  TimePoint send_time_ = kDistantFuture;  // The earliest of `peers_`.
};

}  // namespace localemix
