#pragma once

#include "mixing/hearing_range.h"
#include "mixing/mix_engine.h"
#include "mixing/slot_budget.h"
#include "mixing/speaker_table.h"

namespace localemix {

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

  // No listener is told of a speaker who is farther away.
  float GetSearchRadius() const { return world.hearing_range + kMaxNoticeMargin; }
};

}  // namespace localemix
