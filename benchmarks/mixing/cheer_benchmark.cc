#include <fmt/format.h>

#include <algorithm>

#include "benchmarks/mixing/plaza_script.h"
#include "dsp/block_product.h"
#include "mixing/mix_encoder.h"
#include "net/heap_reserve.h"
#include "speakers/shard_runner.h"

namespace localemix {
namespace {

using Clock = std::chrono::steady_clock;

// The crowd has gathered by then, and the engine is warm when the first period starts.
constexpr Duration kStartTime = PlazaScript::kCheerStart - 1500ms;
constexpr Duration kSendDelay = 8ms;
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

// The seconds of each stage in one period, and the work that was done in them.
struct StageTotals {
  double shards = 0;
  double reading = 0;
  double mixing = 0;
  double encoding = 0;
  double frame_count = 0;
  double mix_count = 0;
  double half_rate_mix_count = 0;
  double pair_count = 0;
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
  DecodedFrame::Pool pool;
  return MeasureLimit(BatchDecoder::kBatchSize, [&] {
    std::array<DecodedReference, BatchDecoder::kBatchSize> frames;
    for (uint32_t index = 0; index < frames.size(); ++index)
      frames[index] = decoder.AddFrame(pool, nullptr, speech.GetFrame(PlayerId{index}, index));
    decoder.Flush();
  });
}

double MeasureProductLimit(size_t frame_size) {
  constexpr size_t kRowCount = 64;
  const AlignedVector<int16_t> mantissas(frame_size, 1000);
  const std::vector<Source> sources(kBlockColumns, {.mantissas = mantissas.data(), .step = 1e-4F});
  std::vector<GainRow> rows(kRowCount, {.column_mask = UINT64_MAX, .step = 1e-6F});
  AlignedSamples output(2 * frame_size);
  return MeasureLimit(kRowCount * kBlockColumns, [&] {
    MultiplyBlock({sources.data(), UINT64_MAX}, {}, ProductRate::kFull,
                  {rows, {output.data(), frame_size, frame_size}}, {});
  });
}

double MeasureEncodeLimit(const MixEngineConfig& config, std::span<const MixEncodeRequest> mixes) {
  mixes = mixes.first(std::min(mixes.size(), MixEncoder::kBatchSize));
  return MeasureLimit(mixes.size(), [&] {
    std::vector requests(mixes.begin(), mixes.end());
    MixEncoder::EncodeMixes(config, requests);
  });
}

// All shards and one mixing core of a mixer, on one thread and in virtual time.
class CheerRun {
 public:
  CheerRun(const SpeechClips& speech, const MixEngineConfig& config, const CheerWorkload& workload)
      : config_(config),
        core_count_(workload.core_count),
        utilization_(workload.uses_half_rate ? 0.95 : 0.7),
        script_(speech, workload) {
    exchange_.GetActiveCores() = ToShardMask(kShardCore) | ToShardMask(kMixingCore);
    engine_.SetSendDelay(kSendDelay);
    for (ListenerIndex index = 0; index < script_.GetPlayerCount(); index += core_count_) {
      engine_.SetListener(index, script_.GetSettings(index));
      engine_.StartMixing(TimePoint{kStartTime}, index, {}, {});
    }
  }

  StageTotals RunUntil(Duration end_time) {
    StageTotals totals;
    const MixEngineCounters before = engine_.GetCounters();
    for (; GetSlotTime(slot_) < TimePoint{end_time}; ++slot_) RunSlot(totals);
    const MixEngineCounters after = engine_.GetCounters();
    totals.mix_count =
        static_cast<double>(after.encoded_slots - before.encoded_slots) / kSlotsPerFrame;
    totals.half_rate_mix_count =
        static_cast<double>(after.half_rate_slots - before.half_rate_slots) / kSlotsPerFrame;
    totals.pair_count =
        static_cast<double>(after.mixed_pair_slots - before.mixed_pair_slots) / kSlotsPerFrame;
    return totals;
  }

  std::span<const MixEncodeRequest> GetLargestBatch() const { return largest_batch_; }

 private:
  void RunSlot(StageTotals& totals) {
    const TimePoint now = GetSlotTime(slot_);
    // A core that has been busy keeps its long mixes for some seconds.
    if (slot_ % (100ms / kSlotDuration) == 0)
      engine_.SetUtilization(now, now < TimePoint{kStartTime + 1s} ? 0.9 : utilization_);
    const std::vector<PlazaScript::Uplink> uplinks = script_.TakeUplinks(slot_);
    totals.shards += MeasureSeconds([&] {
      for (const auto& [index, arrival, frame] : uplinks) {
        if (index % core_count_ == 0) engine_.SetListenerPose(index, frame.pose);
        if (frame.payload.empty()) continue;
        exchange_.GetAssignments().AssignShard(now, frame.speaker_id,
                                               [](auto) { return kShardCore; });
        shards_.InsertFrame(arrival, frame);
        ++totals.frame_count;
      }
      shards_.BufferFrames(now, slot_ - 1, /*uses_full_margins=*/false);
      shards_.ReleaseFrames(slot_, /*skips_samples=*/false);
      shards_.ReceiveBatches([](auto&&) {});
    });
    const Clock::time_point start = Clock::now();
    engine_.Poll(now);
    const Clock::time_point end = Clock::now();
    const Clock::time_point middle = std::min(output_.TakeMixingStart(), end);
    totals.reading += std::chrono::duration<double>(middle - start).count();
    totals.mixing += std::chrono::duration<double>(end - middle).count();
    std::vector<MixEncodeRequest> requests = output_.TakeRequests();
    if (requests.size() >= largest_batch_.size()) largest_batch_ = requests;
    totals.encoding += MeasureSeconds([&] { MixEncoder::EncodeMixes(config_, requests); });
  }

  MixEngineConfig config_;
  size_t core_count_;
  double utilization_;  // It selects the engine's LoadLimits.
  PlazaScript script_;
  ShardExchange exchange_{2};
  ShardRunner shards_{exchange_, kShardCore, config_.codec, SampleLayout{config_.sample_rate}};
  StageOutput output_{script_.GetPlayerCount()};
  MixEngine engine_{config_, output_, exchange_, kMixingCore};
  Slot slot_ = FloorToSlot(TimePoint{kStartTime});
  std::vector<MixEncodeRequest> largest_batch_;
};

}  // namespace

void RunCheerBenchmark(const SpeechClips& speech, const MixEngineConfig& config,
                       const CheerWorkload& workload) {
  constexpr std::array<Duration, 3> kPeriods = {800ms, 600ms, 2200ms};
  const HeapReserve reserve(256 << 20);  // A mixer's threads have theirs on huge pages too.
  CheerRun run(speech, config, workload);
  Duration time = PlazaScript::kCheerStart - kPeriods[0];
  run.RunUntil(time);
  std::array<StageTotals, kPeriods.size()> totals;
  for (size_t index = 0; index < kPeriods.size(); ++index)
    totals[index] = run.RunUntil(time += kPeriods[index]);

  const StageTotals& cheer = totals.back();
  fmt::print("{:.0f} voices in a mix, and far ones at half the rate in {:.0f}% of the mixes.\n",
             cheer.pair_count / cheer.mix_count, 100 * cheer.half_rate_mix_count / cheer.mix_count);
  fmt::print("Cores are those of the whole mixer, without packets.\n");
  fmt::print("{:<34} {:>8} {:>8} | cores: {:>6} {:>6} {:>6} {:>6}\n", "Stage", "ns", "limit",
             "before", "onset", "cheer", "limit");
  const auto print_stage = [&](std::string_view name, double StageTotals::*seconds, double count,
                               double limit, size_t copy_count) {
    const auto count_cores = [&](size_t index, double total) {
      return total * static_cast<double>(copy_count) / ToSeconds(kPeriods[index]);
    };
    fmt::print("{:<34} {:8.1f} {:8.1f} |        {:6.2f} {:6.2f} {:6.2f} {:6.2f}\n", name,
               cheer.*seconds / count * 1e9, limit * 1e9, count_cores(0, totals[0].*seconds),
               count_cores(1, totals[1].*seconds), count_cores(2, cheer.*seconds),
               count_cores(2, limit * count));
  };
  const SampleLayout layout{config.sample_rate};
  print_stage("buffer and decode a frame, once", &StageTotals::shards, cheer.frame_count,
              MeasureDecodeLimit(speech, layout), 1);
  print_stage("read a frame, on each core", &StageTotals::reading, cheer.frame_count, 0,
              workload.core_count);
  print_stage("select, describe and mix a pair", &StageTotals::mixing, cheer.pair_count,
              MeasureProductLimit(layout.CountSamples(kFrameDuration)), workload.core_count);
  print_stage("encode 20 ms", &StageTotals::encoding, cheer.mix_count,
              MeasureEncodeLimit(config, run.GetLargestBatch()), workload.core_count);
}

}  // namespace localemix
