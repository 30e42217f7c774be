#include <fmt/format.h>

#include <algorithm>

#include "benchmarks/mixing/crowd_script.h"
#include "dsp/crowd_kernel.h"
#include "mixing/mix_encoder.h"
#include "speakers/shard_runner.h"

namespace localemix {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Slot kWarmUpSlots = CeilToSlot(TimePoint{800ms});
constexpr ShardIndex kShardCore = 0;  // It stands for the shards of all cores.
constexpr ShardIndex kMixingCore = 1;

// Collects the mixes of one poll, and notes when the engine has read the poll's frames.
class StageOutput final : public MixOutput {
 public:
  explicit StageOutput(size_t player_count) : listeners_(player_count) {}

  void EmitMix(ListenerIndex index, const RenderedMix& mix) override {
    Listener& listener = listeners_[index];
    listener.samples.assign(mix.samples.begin(), mix.samples.end());
    requests_.push_back({&listener.encoder, listener.samples, listener.payload});
  }
  bool ConfirmLastMix(ListenerIndex) override { return true; }
  void EmitCrowdUpdate(ListenerIndex, CrowdUpdate&) override {}
  void ReportOmission(ListenerIndex, TimeInterval, NoticeReason) override {}
  void ReportRelease(PlayerId, StreamId, uint32_t) override {}
  // The engine calls this first when it starts to mix.
  void PrefetchListener(ListenerIndex) const override {
    mixing_start_ = std::min(mixing_start_, Clock::now());
  }

  Clock::time_point TakeMixingStart() {
    return std::exchange(mixing_start_, Clock::time_point::max());
  }
  std::vector<MixEncodeRequest> TakeRequests() { return std::exchange(requests_, {}); }

 private:
  struct Listener {
    MixEncoder encoder;
    std::vector<float> samples;
    std::array<uint8_t, kMaxMixPayloadSize> payload{};
  };

  std::vector<Listener> listeners_;
  std::vector<MixEncodeRequest> requests_;
  mutable Clock::time_point mixing_start_ = Clock::time_point::max();
};

struct StageSeconds {
  double shards = 0;
  double reading = 0;
  double mixing = 0;
  double encoding = 0;
};

// The best of many timings of `function`, whose data stay in the cache.
template <typename Function>
double MeasureLimit(size_t unit_count, const Function& function) {
  double seconds = INFINITY;
  for (int count = 0; count < 300; ++count) seconds = std::min(seconds, MeasureSeconds(function));
  return seconds / static_cast<double>(unit_count);
}

double MeasureDecodeLimit(const SpeechClips& speech, SampleLayout layout) {
  FrameCounters counters;
  FrameDecoder decoder(Codec::kOpus, layout, counters);
  return MeasureLimit(BatchDecoder::kBatchSize, [&] {
    for (uint32_t index = 0; index < BatchDecoder::kBatchSize; ++index)
      decoder.AddFrame(nullptr, speech.GetFrame(PlayerId{index}, index));
    decoder.Flush();
  });
}

double MeasureProductLimit(size_t frame_size) {
  constexpr size_t kRowCount = 64;
  const AlignedVector<int16_t> mantissas(frame_size, 1000);
  const std::vector<Source> sources(kBlockColumns, {.mantissas = mantissas.data(), .step = 1e-4F});
  GainMatrix gains;
  gains.Reset(kRowCount, kBlockColumns);
  const GainMatrix changes = gains;
  std::fill_n(gains.GetHeaders(0), kRowCount, GainMatrix::BlockHeader{UINT64_MAX, 1e-6F});
  AlignedSamples output(2 * kRowCount * frame_size);
  return MeasureLimit(kRowCount * kBlockColumns, [&] {
    MultiplyGains(sources, {gains, frame_size, output.data()}, {changes});
  });
}

double MeasureEncodeLimit(const MixEngineConfig& config, std::span<const MixEncodeRequest> mixes) {
  mixes = mixes.first(std::min(mixes.size(), MixEncoder::kBatchSize));
  return MeasureLimit(mixes.size(), [&] {
    std::vector requests(mixes.begin(), mixes.end());
    MixEncoder::EncodeMixes(config, requests);
  });
}

}  // namespace

void RunCheerBenchmark(const SpeechClips& speech, const MixEngineConfig& config,
                       const EngineWorkload& workload) {
  const SampleLayout layout{config.sample_rate};
  ShardExchange exchange(2);
  exchange.GetActiveCores() = ToShardMask(kShardCore) | ToShardMask(kMixingCore);
  ShardRunner shards(exchange, kShardCore, config.codec, layout);
  StageOutput output(workload.group_count * workload.group_size);
  MixEngine engine(config, output, exchange, kMixingCore);
  CrowdScript script(speech, config.codec, workload, engine);

  StageSeconds seconds;
  MixEngineCounters before;
  uint64_t frame_count = 0;
  std::vector<MixEncodeRequest> last_mixes;
  for (Slot slot = 0; slot < kWarmUpSlots + workload.seconds * 1s / kSlotDuration; ++slot) {
    if (slot == kWarmUpSlots) {
      seconds = {};
      frame_count = 0;
      before = engine.GetCounters();
    }
    const TimePoint now = GetSlotTime(slot);
    seconds.shards += MeasureSeconds([&] {
      script.PlaySlot(slot, [&](const VoiceFrame& frame) {
        exchange.GetAssignments().AssignShard(now, frame.speaker_id,
                                              [](auto) { return kShardCore; });
        shards.InsertFrame(now, frame);
        ++frame_count;
      });
      shards.BufferFrames(now, slot - 1, /*uses_full_margins=*/false);
      shards.ReleaseFrames(slot, /*skips_samples=*/false);
      shards.ReceiveBatches([](SharedBatch&) {});
    });
    const Clock::time_point start = Clock::now();
    engine.Poll(now);
    const Clock::time_point end = Clock::now();
    const Clock::time_point middle = std::min(output.TakeMixingStart(), end);
    seconds.reading += std::chrono::duration<double>(middle - start).count();
    seconds.mixing += std::chrono::duration<double>(end - middle).count();
    std::vector<MixEncodeRequest> requests = output.TakeRequests();
    if (requests.size() >= last_mixes.size()) last_mixes = requests;
    seconds.encoding += MeasureSeconds([&] { MixEncoder::EncodeMixes(config, requests); });
  }

  const MixEngineCounters after = engine.GetCounters();
  const auto frames = static_cast<double>(frame_count);
  const auto mixes =
      static_cast<double>(after.encoded_slots - before.encoded_slots) / kSlotsPerFrame;
  const auto pairs =
      static_cast<double>(after.mixed_pair_slots - before.mixed_pair_slots) / kSlotsPerFrame;
  const auto core_count = static_cast<double>(workload.mixer_count);
  fmt::print("{:.0f} voices in a mix. Cores are those of the whole mixer, without packets.\n",
             pairs / mixes);
  fmt::print("{:<44} {:>9} {:>9} {:>6} {:>6}\n", "Stage", "ns", "limit", "cores", "limit");
  const auto print_stage = [&](std::string_view name, double total, double count, double limit,
                               double copy_count) {
    const double scale = copy_count / workload.seconds;
    fmt::print("{:<44} {:9.1f} {:9.1f} {:6.2f} {:6.2f}\n", name, total / count * 1e9, limit * 1e9,
               total * scale, limit * count * scale);
  };
  print_stage("buffer and decode a frame, once", seconds.shards, frames,
              MeasureDecodeLimit(speech, layout), 1);
  print_stage("read a frame, on each core", seconds.reading, frames, 0, core_count);
  print_stage("select, describe and mix a pair", seconds.mixing, pairs,
              MeasureProductLimit(layout.CountSamples(kFrameDuration)), core_count);
  print_stage("encode 20 ms", seconds.encoding, mixes, MeasureEncodeLimit(config, last_mixes),
              core_count);
}

}  // namespace localemix
