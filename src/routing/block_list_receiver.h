#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>

#include "routing/router.h"

namespace localemix {

// Gives each frame from a peer the block list that its digest names. A frame reaches the output
// only with that list, so no loss or reordering can bypass a block.
class BlockListReceiver {
 public:
  BlockListReceiver(RouterOutput& output, RouterCounters& counters)
      : output_(output), counters_(counters) {}

  void ReceiveBlockList(TimePoint arrival, NodeId sender, ByteView bytes);
  // Delivers `frame` now, or when its list arrives, or never.
  void DeliverFrame(TimePoint arrival, VoiceFrame& frame);
  // Delivers `watermark` once the lists of its runs have arrived, or without them after a timeout.
  // Those of one source stay in order.
  void DeliverWatermark(TimePoint arrival, Watermark watermark);
  // Returns null unless that list has arrived.
  SharedBlockList FindList(PlayerId speaker_id, uint64_t digest) const;
  // The session with `source` has ended.
  void DropWatermarks(NodeId source);
  void EraseExpiredEntries(TimePoint now);

 private:
  struct ReceivedList {
    NodeId sender{};
    SharedBlockList list;
    TimePoint expiry_time{};
  };
  struct WaitingFrame {
    TimePoint expiry_time{};
    VoiceFrame frame;  // Its payload points to `payload`.
    Bytes payload;
  };

  void EraseExpiredFrames(TimePoint now);
  void DeliverReadyWatermarks(TimePoint now);

  RouterOutput& output_;
  RouterCounters& counters_;
  // By speaker, so that a crafted collision of digests affects only that speaker's own blocks.
  absl::flat_hash_map<PlayerId, std::vector<ReceivedList>> lists_;
  std::list<WaitingFrame> waiting_frames_;                         // In order of arrival.
  std::list<std::pair<TimePoint, Watermark>> waiting_watermarks_;  // With their arrivals.
};

}  // namespace localemix
