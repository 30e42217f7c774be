#pragma once

#include "mixing/hearing_range.h"
#include "mixing/mix_engine.h"
#include "mixing/slot_budget.h"
#include "mixing/voice_table.h"

namespace localemix {

// A mix with a stale position leaves at most this long after the start of its poll, because a
// teleport that arrives meanwhile is unread.
inline constexpr Duration kMaxStaleSendDelay = kFrameDuration;

// The state that the parts of the engine share.
struct MixContext {
  MixEngineConfig config;
  MixOutput& output;
  SampleLayout layout{config.sample_rate};
  VoiceTable voices;
  WorldSettings world;
  LoadLimits limits;
  TimePoint now = kDistantPast;
  Slot slot = kDistantPastSlot;  // The last slot whose frames have fallen due.
  Duration send_delay{};
  ShardMask lagging_shards = 0;  // See ShardRunner::GetLaggingShards.

  // By when the mixes of this poll are expected to leave. Their voices must be in range then.
  TimePoint GetSendTime() const { return now + send_delay; }
  // Stale positions would make whole mixes miss their deadlines. `send_delay` has a margin of 100%.
  bool HasLongPolls() const { return send_delay > 2 * kMaxStaleSendDelay; }
  // Whether a teleport of `voice` on `path` may have waited for over a frame in another thread.
  bool MayHaveUnreadTeleport(const Voice& voice, uint32_t path) const {
    return (lagging_shards & ToShardMask(voice.evidence->shard)) != 0 ||
           output.MayHaveUnreadTeleport(path);
  }
  float GetRange(const ScheduledFrame& frame) const {
    return frame->reach.LimitRange(world.hearing_range);
  }
  // No listener is told of a speaker who is farther away.
  float GetSearchRadius() const { return world.hearing_range + kMaxNoticeMargin; }
};

}  // namespace localemix
