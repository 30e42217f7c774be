#pragma once

#include <absl/container/flat_hash_map.h>

#include "bots/capture_time_cache.h"
#include "bots/mixer_clocks.h"
#include "checker/checker_shard.h"
#include "protocol/key_ring.h"
#include "testbed/testbed.h"

namespace localemix {

// Identifies a bot inside its group. Never reused.
using BotIndex = uint32_t;

struct BotCredentials {
  KeyRing token_keys;
  UnixTime wall_origin{};  // The wall-clock time at time 0 of the trace.
  const Cipher* cipher = &GetDefaultCipher();
};

// What the bots of one group share.
struct BotContext {
  const RunPlan& plan;
  EndpointId endpoint{};
  BotCredentials credentials;
  LinkSink& uplinks;
  std::vector<std::pair<Duration, NetworkConditions>> conditions;  // Ordered by start time.
  MixerClocks mixer_clocks;
  CheckerShard checker;
  absl::flat_hash_map<ConnectionId, BotIndex> connections;
  std::vector<RecordedMix> recorded_mixes;
  TrafficCounts traffic;
  CaptureTimeCache capture_times{plan.GetConfig().seed};
  std::vector<std::vector<MixedFrame>> spare_frame_lists;  // The last is most likely in the cache.

  const NetworkConditions& GetConditions(Duration time) const {
    return std::find_if(conditions.rbegin(), conditions.rend(),
                        [&](const auto& entry) { return entry.first <= time; })
        ->second;
  }
};

}  // namespace localemix
