// Measures the delay from PCM in to PCM out with tone bursts, and compares it with the delay that
// the client reports. A pushed block ends at the time of its call, and a pulled block starts there.

#include <array>
#include <optional>

#include "conversation.h"

namespace localemix {
namespace {

constexpr size_t kBurstCount = 25;
constexpr size_t kBurstPeriod = 24101;  // Samples. Varies the position inside frames and blocks.
constexpr size_t kBurstLength = 4800;
// The direct sound reaches this share of the burst's peak, and the codec's pre-echo does not.
constexpr float kOnsetThreshold = 0.5F;

struct Recording {
  std::vector<float> samples;  // Left channel. Sample `i` leaves as input sample `i` is captured.
  std::array<std::optional<float>, kBurstCount> reported_delays_ms;
};

Recording RecordBursts(localemix_client* speaker, localemix_client* listener, size_t block_size) {
  Recording recording{.samples = std::vector<float>(block_size)};
  std::vector<float> block(2 * block_size);
  const Clock::time_point start = Clock::now();
  for (size_t first = 0; first < kBurstCount * kBurstPeriod; first += block_size) {
    for (size_t index = 0; index < block_size; ++index) {
      const size_t phase = (first + index) % kBurstPeriod;
      block[index] = phase < kBurstLength ? SampleTone(phase) : 0;
    }
    std::this_thread::sleep_until(start +
                                  Milliseconds(first + block_size) / kSamplesPerMillisecond);
    CheckResult(localemix_push_microphone(speaker, block.data(), block_size));
    CheckResult(localemix_pull_mix(listener, block.data(), block_size));
    for (size_t index = 0; index < block_size; ++index)
      recording.samples.push_back(block[2 * index]);
    std::optional<float>& reported = recording.reported_delays_ms[first / kBurstPeriod];
    for (localemix_event event{}; localemix_poll_event(listener, &event);) {
      if (event.type == LOCALEMIX_EVENT_SPEAKER_LEVEL && !reported) reported = event.delay_ms;
    }
  }
  return recording;
}

void PrintDelays(const Recording& recording) {
  std::vector<double> measured;
  std::vector<double> reported;
  std::vector<double> differences;
  for (size_t burst = 0; burst < kBurstCount; ++burst) {
    const float* const begin = &recording.samples[burst * kBurstPeriod];
    const float* const peak = std::max_element(begin, begin + kBurstPeriod);
    if (*peak == 0 || !recording.reported_delays_ms[burst]) continue;
    const float* const onset =
        std::find_if(begin, peak, [&](float sample) { return sample > kOnsetThreshold * *peak; });
    measured.push_back(static_cast<double>(onset - begin) / kSamplesPerMillisecond);
    reported.push_back(*recording.reported_delays_ms[burst]);
    differences.push_back(measured.back() - reported.back());
  }
  PrintDistribution("measured_ms", measured);
  PrintDistribution("reported_ms", reported);
  PrintDistribution("difference_ms", differences);
}

}  // namespace
}  // namespace localemix

int main(int argc, char** argv) {
  const int block_size = argc == 4 ? std::atoi(argv[3]) : 0;
  if (block_size < 1 || block_size > 4800) {
    localemix::ExitWithError(
        "usage: sdk_delay_benchmark SPEAKER_TOKEN LISTENER_TOKEN BLOCK_SIZE (1 to 4800)");
  }
  localemix_client* speaker = localemix::ConnectClient(argv[1]);
  localemix_client* listener = localemix::ConnectClient(argv[2]);
  localemix::PrintDelays(localemix::RecordBursts(speaker, listener, block_size));
  localemix_disconnect(speaker);
  localemix_disconnect(listener);
}
