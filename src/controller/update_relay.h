#pragma once

#include <map>
#include <set>

#include "map/locale_map.h"
#include "map/map_messages.h"
#include "peer/peer_network.h"

namespace localemix {

struct UpdateReport {
  size_t answer_count = 0;  // Mixers.
  // A mixer's error for each update that one refused, by its index in the request.
  std::map<size_t, std::string> rejections;
  std::vector<NodeId> silent_mixers;
};

using UpdateCallback = std::function<void(const UpdateReport&)>;

// Sends the backend's signed updates to every mixer, in batches. It needs no leader and no quorum.
class UpdateRelay {
 public:
  static constexpr Duration kBatchInterval = 20ms;
  static constexpr Duration kTimeout = 2s;

  UpdateRelay(PeerNetwork& network, const LocaleMap& map, uint64_t seed)
      : network_(network), map_(map), next_batch_id_(seed) {}

  // Calls `callback` from a later Poll, once every reachable mixer has answered, or after kTimeout.
  void SubmitUpdates(std::vector<Bytes> updates, UpdateCallback callback);
  void HandleReply(NodeId sender, const UpdateReply& reply);
  void Poll(TimePoint now);

 private:
  struct Request {
    std::vector<Bytes> updates;
    UpdateCallback callback;
  };
  struct Batch {
    std::vector<Request> requests;
    TimePoint deadline;
    std::set<NodeId> awaited_mixers;
    std::set<NodeId> answering_mixers;
    std::map<size_t, std::string> rejections;  // By the index in the UpdatePush.
  };

  void SendBatch(TimePoint now);
  void FinishBatch(const Batch& batch) const;

  PeerNetwork& network_;
  const LocaleMap& map_;
  uint64_t next_batch_id_;
  TimePoint next_batch_time_ = kDistantPast;
  std::vector<Request> unsent_requests_;
  std::map<uint64_t, Batch> batches_;
};

}  // namespace localemix
