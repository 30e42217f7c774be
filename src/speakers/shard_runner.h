#pragma once

#include "speakers/shard_exchange.h"

namespace localemix {

// One core's part in the work of all shards. It passes the core's frames to their shards, runs its
// own shard, and also any other that has not published a slot which the core is about to mix.
//
// With several cores, a shard publishes one slot ahead, so a core normally finds every batch ready.
// With one, all of this runs inline. Not thread-safe.
class ShardRunner {
 public:
  ShardRunner(ShardExchange& exchange, ShardIndex core, Codec codec, SampleLayout layout);

  // Copies `frame`. Accepts duplicates and any order.
  void InsertFrame(TimePoint arrival, const VoiceFrame& frame);
  void ObserveLogin(TimePoint now, PlayerId player_id, StreamId stream_id);
  void PublishAudience(std::shared_ptr<const Audience> audience);
  ShardMask GetActiveCores() const { return exchange_.GetActiveCores(); }

  // Call first in each poll. The core has mixed the slots up to `passed_slot`. Passes the input to
  // the shards, and publishes nothing. `uses_full_margins` is as in SpeakerShard::Runner.
  void BufferFrames(TimePoint now, Slot passed_slot, bool uses_full_margins);
  // The shards that the core usually runs have no frame before this slot.
  Slot FindNextDueSlot() const;
  // Publishes the frames that are due by `last_slot`. Returns the last slot that the core should
  // mix in this poll, which is earlier while another core is publishing that slot. A core that
  // stalls there holds up the others for one slot. Its batch is then late, like a late frame.
  Slot ReleaseFrames(Slot last_slot, bool skips_samples);
  // Calls `consume` for the batches since the previous call. Those of one shard are in order.
  void ReceiveBatches(absl::FunctionRef<void(SharedBatch&)> consume);
  // The shards in which a teleport marker may have waited for over a frame, as of those batches.
  ShardMask GetLaggingShards() const { return lagging_shards_; }

  FrameDecoder& GetDecoder() { return decoder_; }
  const FrameCounters& GetCounters() const { return counters_; }

 private:
  // A shard that another core had locked without having published a needed slot.
  struct Blockage {
    Slot published_slot = kDistantFutureSlot;
    TimePoint start_time{};
  };

  // Moves `arrivals_` to the inputs of their shards.
  void DistributeArrivals();
  ShardInput& GetInput(ShardIndex shard);
  ShardIndex SelectShard(const VoiceFrame& frame, std::optional<ShardIndex> previous) const;
  // Those of inactive cores belong to core 0.
  ShardMask GetOwnShards() const;
  // Applies the shard's input and, if `last_slot` is set, publishes the frames that are due by
  // then. Returns false if another core has locked the shard.
  bool RunShard(ShardIndex index, std::optional<Slot> last_slot, bool skips_samples);

  ShardExchange& exchange_;
  ShardIndex core_;
  FrameCounters counters_;
  FrameDecoder decoder_;
  AudienceSet audiences_;
  SpeakerShard::Runner runner_{.audiences = audiences_, .decoder = decoder_, .counters = counters_};
  Slot passed_slot_ = kDistantPastSlot;
  ShardMask active_cores_ = 0;  // In the current poll.
  ShardMask lagging_shards_ = 0;
  ShardInput arrivals_;  // A few frames, whose ShardAssignments are being prefetched.
  std::vector<Recycled<ShardInput>> inputs_;  // By shard.
  ShardMask input_shards_ = 0;                // Those with an input.
  std::vector<Blockage> blockages_;           // By shard.
};

}  // namespace localemix
