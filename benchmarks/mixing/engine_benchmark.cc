#include <fmt/format.h>
#include <malloc.h>

#include <algorithm>
#include <ctime>
#include <numeric>

#include "benchmarks/mixing/benchmarks.h"
#include "codec/tagged_codec.h"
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

class EngineDriver {
 public:
  EngineDriver(const SpeechClips& speech, Codec codec, const EngineWorkload& workload,
               MixEngine& engine)
      : speech_(speech), codec_(codec), workload_(workload), engine_(engine) {
    Random random(1);
    const auto draw_coordinate = [&](size_t index) {
      const float spread = IsListener(index) ? workload.listener_spread : 1;
      return workload.side_length *
             (0.5F + spread * static_cast<float>(random.DrawFraction() - 0.5));
    };
    for (size_t index = 0; index < workload.group_count * workload.group_size; ++index) {
      const size_t group = index / workload.group_size;
      const float origin = static_cast<float>(group) * (workload.side_length + 200);
      centers_.push_back({origin + draw_coordinate(index), draw_coordinate(index), 0});
      players_by_phase_[random() % kSlotsPerFrame].push_back(index);
      if (!IsListener(index)) continue;
      engine.SetListener(index,
                         {.player_id = PlayerId{index}, .playout_delay = workload.route_ms * 1ms});
      engine.SetListenerPose(index, GetPose(index, {}));
      engine.StartMixing({}, index, {}, {});
    }
  }

  void RunSlot(Slot slot) {
    const TimePoint now = GetSlotTime(slot);
    for (const size_t index : players_by_phase_[slot % kSlotsPerFrame]) {
      if (IsListener(index)) engine_.SetListenerPose(index, GetPose(index, now));
      if (index % workload_.group_size >= workload_.talker_count) continue;
      VoiceFrame frame{.speaker_id = PlayerId{index},
                       .sequence = static_cast<uint32_t>(slot / kSlotsPerFrame),
                       .capture_time = now - kFrameDuration,
                       .pose = GetPose(index, now)};
      frame.spurt_index = std::min<uint32_t>(frame.sequence, UINT8_MAX);
      const TaggedFrame tag = MakeTaggedFrame(frame.speaker_id, frame.sequence);
      frame.payload =
          codec_ == Codec::kOpus ? speech_.GetFrame(frame.speaker_id, frame.sequence) : tag;
      engine_.InsertFrame(now, frame);
    }
    engine_.Poll(now);
  }

 private:
  bool IsListener(size_t index) const { return index % workload_.mixer_count == 0; }

  // A circle of 1.5 m, at 1 radian per second.
  VerifiedPose GetPose(size_t index, TimePoint now) const {
    const float yaw = static_cast<float>(index % 7) + ToSeconds(now.time_since_epoch());
    const Vector3 offset = Vector3{std::cos(yaw), std::sin(yaw), 0} * 1.5F;
    return {{}, {centers_[index] + offset, {-offset.y, offset.x, 0}, yaw}, now, 10};
  }

  const SpeechClips& speech_;
  Codec codec_;
  const EngineWorkload& workload_;
  MixEngine& engine_;
  std::vector<Vector3> centers_;
  std::array<std::vector<size_t>, kSlotsPerFrame> players_by_phase_;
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
  EngineDriver driver(speech, config.codec, workload, engine);
  Slot slot = 0;
  while (slot < kWarmUpSlots) driver.RunSlot(slot++);

  const MixEngineCounters before = engine.GetCounters();
  const std::clock_t cpu_start = std::clock();
  std::vector<double> slot_seconds(workload.seconds * 1s / kSlotDuration);
  for (double& seconds : slot_seconds) seconds = MeasureSeconds([&] { driver.RunSlot(slot++); });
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
