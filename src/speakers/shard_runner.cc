#include "speakers/shard_runner.h"

#include "base/random.h"
#include "speakers/pose_bounds.h"

namespace localemix {
namespace {

constexpr size_t kMaxArrivalCount = 16;

bool IsValidFrame(TimePoint arrival, const VoiceFrame& frame) {
  return frame.payload.size() <= kMaxVoicePayloadSize && IsFinitePose(frame.pose) &&
         std::chrono::abs(arrival - frame.capture_time) < kMaxFrameAge;
}

}  // namespace

ShardRunner::ShardRunner(ShardExchange& exchange, ShardIndex core, Codec codec, SampleLayout layout)
    : exchange_(exchange),
      core_(core),
      decoder_(codec, layout, counters_),
      audiences_(exchange.GetCoreCount()),
      inputs_(exchange.GetCoreCount()),
      blockages_(exchange.GetCoreCount()) {}

void ShardRunner::InsertFrame(TimePoint arrival, const VoiceFrame& frame) {
  if (!IsValidFrame(arrival, frame)) {
    ++counters_.invalid_frames;
    return;
  }
  exchange_.GetAssignments().PrefetchEntry(frame.speaker_id);
  arrivals_.AddFrame(arrival, frame);
  if (arrivals_.frames.size() == kMaxArrivalCount) DistributeArrivals();
}

void ShardRunner::DistributeArrivals() {
  ShardAssignments& assignments = exchange_.GetAssignments();
  arrivals_.VisitFrames([&](size_t, const ShardInput::Frame& entry) {
    const VoiceFrame& frame = entry.frame;
    const auto select_shard = [&](std::optional<ShardIndex> previous) {
      return SelectShard(frame, previous);
    };
    const std::optional<ShardIndex> shard =
        frame.IsTeleportMarker()
            ? assignments.FindShard(frame.speaker_id)
            : assignments.AssignShard(entry.arrival, frame.speaker_id, select_shard);
    if (shard) GetInput(*shard).AddFrame(entry.arrival, frame);
  });
  arrivals_.Clear();
}

void ShardRunner::ObserveLogin(TimePoint now, PlayerId player_id, StreamId stream_id) {
  DistributeArrivals();
  const std::optional<ShardIndex> shard = exchange_.GetAssignments().FindShard(player_id);
  if (!shard) return;
  ShardInput& input = GetInput(*shard);
  input.has_departure = true;
  input.logins.push_back({now, {player_id, stream_id}});
}

ShardInput& ShardRunner::GetInput(ShardIndex shard) {
  Recycled<ShardInput>& input = inputs_[shard];
  if (input) return *input;
  input_shards_ |= ToShardMask(shard);
  input = exchange_.TakeInput(core_);
  input->source = core_;
  return *input;
}

// A core that hears the speaker gets its frames without a handoff. The previous shard knows its
// delay. A crowd's speakers spread over all of the crowd's cores.
ShardIndex ShardRunner::SelectShard(const VoiceFrame& frame,
                                    std::optional<ShardIndex> previous) const {
  ShardMask cores = audiences_.FindNearestCores(frame.speaker_id, frame.pose);
  const auto is_candidate = [&](ShardIndex shard) {
    return ((cores != 0 ? cores : GetActiveCores()) & ToShardMask(shard)) != 0;
  };
  if (previous && is_candidate(*previous)) return *previous;
  const bool is_local = frame.path.size() <= 1;
  if (cores == 0 || (is_local && is_candidate(core_))) return core_;
  // The high bits, because the low ones have selected the entry of ShardAssignments.
  for (auto rank = (HashInteger(ToInteger(frame.speaker_id)) >> 32) % std::popcount(cores);
       rank > 0; --rank)
    cores &= cores - 1;
  return std::countr_zero(cores);
}

void ShardRunner::PublishAudience(std::shared_ptr<const Audience> audience) {
  exchange_.PublishAudience(core_, audience);
  audiences_.SetAudience(core_, std::move(audience));
}

ShardMask ShardRunner::GetOwnShards() const {
  return exchange_.GetUsedShards() & (ToShardMask(core_) | (core_ == 0 ? ~active_cores_ : 0));
}

void ShardRunner::BufferFrames(TimePoint now, Slot passed_slot, bool uses_full_margins) {
  runner_.now = now;
  runner_.uses_full_margins = uses_full_margins;
  passed_slot_ = passed_slot;
  active_cores_ = GetActiveCores();
  audiences_.SetActiveCores(active_cores_);
  exchange_.GetReader(core_).audiences.ConsumeAll(
      [&](auto& entry) { audiences_.SetAudience(entry.first, std::move(entry.second)); });

  DistributeArrivals();
  if ((input_shards_ & ~exchange_.GetUsedShards()) != 0) exchange_.GetUsedShards() |= input_shards_;
  const auto post_inputs = [&](ShardMask shards) {
    ForEachShard(input_shards_ & shards, [&](ShardIndex shard) {
      inputs_[shard]->post_time = now;
      exchange_.PostInput(shard, std::move(inputs_[shard]));
    });
    input_shards_ &= ~shards;
  };
  const ShardMask own_shards = GetOwnShards();
  post_inputs(~own_shards);
  ForEachShard(own_shards, [&](ShardIndex shard) { RunShard(shard, std::nullopt, false); });
  post_inputs(own_shards);  // What a locked shard has not taken.
}

Slot ShardRunner::FindNextDueSlot() const {
  Slot slot = kDistantFutureSlot;
  ForEachShard(GetOwnShards(), [&](ShardIndex shard) {
    slot = std::min(slot, exchange_.GetShard(shard).next_due_slot.load());
  });
  return std::max(slot, passed_slot_ + 1);
}

Slot ShardRunner::ReleaseFrames(Slot last_slot, bool skips_samples) {
  const ShardMask own_shards = GetOwnShards();
  const Slot target_slot = last_slot + (std::has_single_bit(active_cores_) ? 0 : 1);
  Slot ready_slot = last_slot;
  const auto run_shard = [&](ShardIndex shard) {
    const std::atomic<Slot>& published_slot = exchange_.GetShard(shard).published_slot;
    const bool is_own = (own_shards & ToShardMask(shard)) != 0;
    if ((!is_own && published_slot >= last_slot) || RunShard(shard, target_slot, skips_samples))
      return;
    const Slot slot = published_slot;
    Blockage& blockage = blockages_[shard];
    if (blockage.published_slot != slot) blockage = {slot, runner_.now};
    if (runner_.now < blockage.start_time + kSlotDuration) ready_slot = std::min(ready_slot, slot);
  };
  // Cores that are late together start at different shards.
  const ShardMask other_shards = exchange_.GetUsedShards() & ~own_shards;
  const ShardMask lower_shards = ToShardMask(core_) - 1;
  for (const ShardMask shards :
       {own_shards, other_shards & ~lower_shards, other_shards & lower_shards})
    ForEachShard(shards, run_shard);
  return std::max(ready_slot, std::min(passed_slot_, last_slot));
}

bool ShardRunner::RunShard(ShardIndex index, std::optional<Slot> last_slot, bool skips_samples) {
  ShardExchange::SharedShard& shared = exchange_.GetShard(index);
  if (shared.is_locked.test_and_set(std::memory_order_acquire)) return false;
  SpeakerShard& shard = shared.shard;
  shared.passed_slot = std::max(shared.passed_slot, passed_slot_);
  const ShardIndex home_core = (active_cores_ & ToShardMask(index)) != 0 ? index : 0;
  const auto apply_input = [&](Recycled<ShardInput>& input) {
    shard.ApplyInput(runner_, *input, home_core, shared.passed_slot + 1);
    input.reset();
  };
  shared.inputs.ConsumeAll(apply_input);
  if (inputs_[index]) {
    inputs_[index]->post_time = runner_.now;
    apply_input(inputs_[index]);
    input_shards_ &= ~ToShardMask(index);
  }

  const auto publish_batch = [&](Slot slot) {
    if (const SharedBatch batch = shard.TakeBatch(runner_.now)) exchange_.PublishBatch(batch);
    shared.published_slot = std::max(shared.published_slot.load(), slot);
  };
  while (last_slot && shard.GetNextDueSlot() <= *last_slot) {
    const Slot slot = shard.GetNextDueSlot();
    // Other cores may still mix a slot that this one skips, and would each decode it.
    const bool is_unneeded =
        std::has_single_bit(active_cores_) || runner_.now - GetSlotTime(slot) > kMaxMixerWait;
    shard.ReleaseFrames(runner_, skips_samples && is_unneeded);
    publish_batch(slot);
  }
  if (last_slot) {
    publish_batch(*last_slot);
    shared.read_time = std::max(shared.read_time.load(), runner_.now);
    shard.ExpireSpeakers(runner_.now);
  }
  shared.next_due_slot = shard.GetNextDueSlot();
  shared.is_locked.clear(std::memory_order_release);
  return true;
}

void ShardRunner::ReceiveBatches(absl::FunctionRef<void(SharedBatch&)> consume) {
  lagging_shards_ = 0;
  ForEachShard(exchange_.GetUsedShards(), [&](ShardIndex shard) {
    if (exchange_.GetShard(shard).read_time.load() < runner_.now - kFrameDuration)
      lagging_shards_ |= ToShardMask(shard);
  });
  exchange_.GetReader(core_).batches.ConsumeAll(consume);
}

}  // namespace localemix
