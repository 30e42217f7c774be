#pragma once

// Each benchmark prints its results. See docs/audio.md.

#include <chrono>
#include <string>

#include "benchmarks/mixing/speech.h"
#include "mixing/mix_engine.h"
#include "workload/speech_clips.h"

namespace localemix {

// The cost of each stage of a mix by itself, on one core with warm caches.
Result<> RunRoofline(const SpeechClips& speech, const MixEngineConfig& config);

// The quality and cost of encoder settings.
void RunQualityBenchmark(const SpeechClips& speech);

// The quality of one voice after both codec stages, by the settings of its client.
void RunVoiceQualityBenchmark(const Recordings& recordings);

// The cost of decoding a voice frame, with libopus and in batches.
void RunDecoderBenchmark(const SpeechClips& speech, int sample_rate);

// Separate squares of players who walk in circles.
struct EngineWorkload {
  size_t group_count = 4;
  size_t group_size = 50;
  size_t talker_count = 5;    // In each group.
  float side_length = 20;     // Metres.
  size_t mixer_count = 1;     // The engine gets every speaker, and this fraction of the listeners.
  float listener_spread = 1;  // The listeners are in the middle, on this fraction of the side.
  int route_ms = 0;           // About 110 yields 10 ms mixes.
  int max_uplink_ms = 0;      // Each player's delay to the mixer is up to this.
  int seconds = 3;
  bool allows_short_mixes = true;
};

// The cost of the whole engine, run as fast as possible, without packets.
void RunEngineBenchmark(const SpeechClips& speech, const MixEngineConfig& config,
                        const EngineWorkload& workload);

struct CheerWorkload {
  std::string scenario = "plaza";  // Of the load test.
  size_t player_count = 4000;
  size_t core_count = 16;
  uint64_t seed = 1;
  bool uses_half_rate = false;  // For far voices, as a core does that is short of time.
};

// The cost of each stage of a cheer beside its limit, which is the stage's inner loop with warm
// caches. Runs the work of all shards, and the mixing of one of `workload.core_count` cores.
void RunCheerBenchmark(const SpeechClips& speech, const MixEngineConfig& config,
                       const CheerWorkload& workload);

template <typename Function>
double MeasureSeconds(const Function& function) {
  const auto start = std::chrono::steady_clock::now();
  function();
  return std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count();
}

}  // namespace localemix
