#pragma once

#include <map>
#include <set>

#include "base/rate_limiter.h"
#include "map/locale_map.h"
#include "peer/peer_network.h"
#include "protocol/recording.h"

namespace localemix {

// What all mixers have kept of one player's speech.
struct CollectedRecording {
  TimePoint request_time{};
  std::vector<RecordedFrame> frames;  // On this controller's clock, unordered and with copies.
  // These may have had further frames: they gave no answer, or an incomplete one.
  std::set<NodeId> incomplete_mixers;
  size_t answer_count = 0;
};

using RecordingCallback = std::function<void(const CollectedRecording&)>;

// Asks every mixer, because any of them may have served the player. It needs no leader or quorum.
class RecordingCollector {
 public:
  static constexpr Duration kTimeout = 5s;
  // Each request reaches every mixer, and its answers share the links with voice.
  static constexpr Duration kMinRequestInterval = 1s;
  static constexpr int kMaxRequestBurst = 16;

  RecordingCollector(PeerNetwork& network, const LocaleMap& map, uint64_t seed);
  RecordingCollector(const RecordingCollector&) = delete;

  // Calls `callback` from a later Poll, once every reachable mixer has answered, or after kTimeout.
  // Returns false instead if requests are too frequent.
  bool RequestRecording(PlayerId player_id, RecordingCallback callback);
  void Poll(TimePoint now);

 private:
  struct Request {
    RecordingCallback callback;
    CollectedRecording recording;
    std::set<NodeId> awaited_mixers;
  };

  void ReceiveReply(NodeId sender, ByteView bytes);

  PeerNetwork& network_;
  const LocaleMap& map_;
  uint64_t next_query_id_;
  TimePoint now_{};
  RateLimiter limiter_{kMinRequestInterval, kMaxRequestBurst};
  std::map<uint64_t, Request> requests_;
};

}  // namespace localemix
