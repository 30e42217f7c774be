#include <fmt/format.h>
#include <malloc.h>

#include <algorithm>
#include <ctime>
#include <numeric>

#include "benchmarks/mixing/crowd_script.h"
#include "mixing/mix_encoder.h"
#include "mixing/timeline.h"
#include "speakers/shard_exchange.h"

namespace localemix {
namespace {

constexpr Slot kWarmUpSlots = CeilToSlot(TimePoint{300ms});

// Encodes each mix, and discards it.
class EncodingOutput final : public MixOutput {
 public:
  EncodingOutput(const MixEngineConfig& config, size_t player_count)
      : config_(config), encoders_(player_count) {}

  void EmitMix(ListenerIndex listener, const RenderedMix& mix) override {
    std::array<uint8_t, kMaxMixPayloadSize> payload;
    encoders_[listener].EncodeMix(config_, mix.samples, payload);
  }
  bool ConfirmLastMix(ListenerIndex) override { return true; }
  void EmitCrowdUpdate(ListenerIndex, CrowdUpdate&) override {}
  void ReportOmission(ListenerIndex, TimeInterval, NoticeReason) override {}
  void ReportRelease(PlayerId, StreamId, uint32_t) override {}

 private:
  MixEngineConfig config_;
  std::vector<MixEncoder> encoders_;
};

double GetHeapKibibytes() {
  const struct mallinfo2 info = mallinfo2();
  return static_cast<double>(info.uordblks + info.hblkhd) / 1024;
}

}  // namespace

void RunEngineBenchmark(const SpeechClips& speech, const MixEngineConfig& config,
                        const EngineWorkload& workload) {
  EncodingOutput output(config, workload.group_count * workload.group_size);
  ShardExchange shards(1);
  MixEngine engine(config, output, shards);
  const double idle_kibibytes = GetHeapKibibytes();
  CrowdScript script(speech, config.codec, workload, engine);
  const auto run_slot = [&](Slot slot) {
    script.PlaySlot(slot,
                    [&](const VoiceFrame& frame) { engine.InsertFrame(GetSlotTime(slot), frame); });
    engine.Poll(GetSlotTime(slot));
  };
  Slot slot = 0;
  while (slot < kWarmUpSlots) run_slot(slot++);

  const MixEngineCounters before = engine.GetCounters();
  const std::clock_t cpu_start = std::clock();
  std::vector<double> slot_seconds(workload.seconds * 1s / kSlotDuration);
  for (double& seconds : slot_seconds) seconds = MeasureSeconds([&] { run_slot(slot++); });
  const double cpu_seconds = static_cast<double>(std::clock() - cpu_start) / CLOCKS_PER_SEC;
  const MixEngineCounters after = engine.GetCounters();

  std::sort(slot_seconds.begin(), slot_seconds.end());
  const auto slot_count = static_cast<double>(after.encoded_slots - before.encoded_slots);
  const size_t listener_count = workload.group_count * workload.group_size / workload.mixer_count;
  fmt::print(
      "voices_per_mix={:.1f} mix_ms={:.1f} cpu_us_per_20_ms={:.2f} cores={:.3f} "
      "wall_share={:.3f} slot_p99_ms={:.2f} kib_per_listener={:.0f}\n",
      static_cast<double>(after.mixed_pair_slots - before.mixed_pair_slots) / slot_count,
      slot_count * ToMilliseconds(kSlotDuration) / (after.encoded_mixes - before.encoded_mixes),
      cpu_seconds * 1e6 * kSlotsPerFrame / slot_count, cpu_seconds / workload.seconds,
      std::reduce(slot_seconds.begin(), slot_seconds.end()) / workload.seconds,
      slot_seconds[slot_seconds.size() * 99 / 100] * 1e3,
      (GetHeapKibibytes() - idle_kibibytes) / static_cast<double>(listener_count));
}

}  // namespace localemix
