#pragma once

#include "mixing/hearing_range.h"
#include "mixing/mix_engine.h"
#include "mixing/slot_budget.h"
#include "mixing/speaker_table.h"

namespace localemix {

// A mix with a stale position leaves at most this long after the start of its poll, because a
// teleport that arrives meanwhile is unread.
inline constexpr Duration kMaxStaleSendDelay = kFrameDuration;

// The state that the parts of the engine share.
struct MixContext {
  MixEngineConfig config;
  MixOutput& output;
  SampleLayout layout{config.sample_rate};
  SpeakerTable speakers{layout};
  WorldSettings world;
  LoadLimits limits;
  TimePoint now = kDistantPast;
  Slot slot = kDistantPastSlot;  // The last slot whose frames are released.
  Duration send_delay{};

  // By when the mixes of this poll are expected to leave. Their voices must be in range then.
  TimePoint GetSendTime() const { return now + send_delay; }
  // Stale positions would make whole mixes miss their deadlines. `send_delay` has a margin of 100%.
  bool HasLongPolls() const { return send_delay > 2 * kMaxStaleSendDelay; }
  // No listener is told of a speaker who is farther away.
  float GetSearchRadius() const { return world.hearing_range + kMaxNoticeMargin; }
};

}  // namespace localemix
