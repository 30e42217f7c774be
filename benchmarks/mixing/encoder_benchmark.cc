#include "benchmarks/mixing/encoder_benchmark.h"

#include <fmt/format.h>

#include <algorithm>

#include "benchmarks/mixing/benchmarks.h"
#include "mixing/mix_encoder.h"

namespace localemix {
namespace {

constexpr size_t kStreamCount = 64;
constexpr size_t kBatchCount = 2000;

struct Workload {
  std::span<const float> mix;
  size_t sample_count = 0;
  size_t batch_size = 1;
  bool has_cold_caches = false;
};

// Evicts the core's own caches, as the rest of a mixer's slot may.
void EvictCaches() {
  static std::vector<uint64_t> memory(size_t{1} << 19);
  for (uint64_t& value : memory) ++value;
}

// Returns the median microseconds of `encode(first_stream_index, requests)`.
template <typename Encode>
double MeasureBatches(const Workload& workload, const Encode& encode) {
  const auto& [mix, sample_count, batch_size, has_cold_caches] = workload;
  std::vector<MixEncoder> encoders(kStreamCount);
  std::vector<float> samples(batch_size * sample_count);
  std::vector<Bytes> buffers(batch_size, Bytes(kMaxMixPayloadSize));
  std::vector<MixEncodeRequest> requests(batch_size);
  std::vector<double> timings(kBatchCount);
  const size_t mix_count = mix.size() / sample_count;
  for (size_t batch = 0; batch < kBatchCount; ++batch) {
    if (has_cold_caches) EvictCaches();
    for (size_t lane = 0; lane < batch_size; ++lane) {
      const size_t index = batch * batch_size + lane;
      const size_t stream = index % kStreamCount;
      const size_t position = (stream * mix_count + index) / kStreamCount % mix_count;
      const std::span input(&samples[lane * sample_count], sample_count);
      std::copy_n(&mix[position * sample_count], sample_count, input.begin());
      requests[lane] = {&encoders[stream], input, buffers[lane]};
    }
    const size_t first_stream = batch * batch_size % kStreamCount;
    timings[batch] = MeasureSeconds([&] { encode(first_stream, requests); });
  }
  std::ranges::sort(timings);
  return 1e6 * timings[kBatchCount / 2];
}

double MeasureLibopus(const Workload& workload, const MixEngineConfig& config) {
  Bytes buffer(kMaxMixPayloadSize);
  const size_t size =
      MixEncoder().EncodeMix(config, workload.mix.first(workload.sample_count), buffer).size();
  const auto bitrate = static_cast<int>(8 * size * 2 * config.sample_rate / workload.sample_count);
  std::vector<AudioEncoder> encoders;
  std::generate_n(std::back_inserter(encoders), kStreamCount, [&] {
    return AudioEncoder({2, config.complexity, bitrate, config.sample_rate});
  });
  return MeasureBatches(workload, [&](size_t stream, std::span<MixEncodeRequest> requests) {
    encoders[stream].Encode(requests[0].samples, requests[0].payload);
  });
}

}  // namespace

void MeasureEncoder(std::span<const float> mix, const MixEngineConfig& config) {
  const auto encode = [&](size_t, std::span<MixEncodeRequest> requests) {
    MixEncoder::EncodeMixes(config, requests);
  };
  fmt::print("encode (us) | libopus, 1 mix | batches of 1, 4, 8 and 16 | with cold caches\n");
  for (const Duration duration : {20ms, 10ms, 5ms}) {
    const size_t sample_count = 2 * duration * config.sample_rate / 1s;
    fmt::print("{:2} ms       | {:14.1f}", duration / 1ms,
               MeasureLibopus({mix, sample_count}, config));
    for (const bool has_cold_caches : {false, true}) {
      fmt::print(" | ");
      for (const size_t batch_size : {1, 4, 8, 16})
        fmt::print("{:6.1f}",
                   MeasureBatches({mix, sample_count, batch_size, has_cold_caches}, encode));
    }
    fmt::print("\n");
  }
}

}  // namespace localemix
