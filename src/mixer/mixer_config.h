#pragma once

#include <functional>
#include <vector>

#include "base/clock_origin.h"
#include "base/task_runner.h"
#include "mixer/record_store.h"
#include "mixing/mix_engine.h"
#include "protocol/key_ring.h"
#include "protocol/member.h"

namespace localemix {

struct MixerConfig {
  NodeId node_id{};  // The map supplies this member's site, addresses and capacity.
  std::vector<Member> controllers;
  KeyRing token_keys;
  KeyRing peer_keys;
  MixEngineConfig engine;
  ClockOrigin clock_origin;
  // Reads the clock that dates the polls. Empty where a poll takes no time.
  std::function<TimePoint()> read_clock;
  uint64_t seed = 0;  // Differs at every start.
  // The work that each thread does on this host, as a share of that of a core of normal speed.
  // Below 1, it lowers both CapacityLimits.
  double host_speed = 1;
  const Cipher* cipher = &GetDefaultCipher();
  // Encodes and loads snapshots of the map. Completions run at once, or by Mixer::PostControlTask.
  TaskRunner* map_task_runner = &GetInlineTaskRunner();
  RecordStore* update_store = &GetNullRecordStore();  // For StateTable.
  RecordStore* token_store = &GetNullRecordStore();   // For KickTracker.
};

// The current time of one core, or of the control.
struct MixerClock {
  ClockOrigin origin;
  std::function<TimePoint()> read_clock;
  TimePoint now = kDistantPast;

  void AdvanceTo(TimePoint time) { now = std::max(now, time); }
  // The stamp of a packet that is about to leave. A mixer that lacks CPU time sends long after
  // `now`, and the receiver would take that wait for the delay of one direction.
  TimePoint ReadSendTime() const { return read_clock ? std::max(read_clock(), now) : now; }
  UnixTime GetUnixTime() const { return origin.ToUnixTime(now); }
};

}  // namespace localemix
