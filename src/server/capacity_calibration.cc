#include "server/capacity_calibration.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "codec/opus_codec.h"
#include "net/clock.h"
#include "overload/load_sample.h"

namespace localemix {
namespace {

constexpr int kRepetitionCount = 50;
// What libopus needs for one mix on the host that EstimateMixerCost describes.
constexpr double kReferenceEncodeSeconds = 49.1e-6;

}  // namespace

double MeasureCostScale(const MixEngineConfig& config) {
  std::vector<float> samples(2 * config.sample_rate * kFrameDuration / 1s);
  for (size_t index = 0; index < samples.size(); ++index)
    samples[index] = 0.1F * std::sin(1e-3F * static_cast<float>(index * index));  // A chirp.
  std::array<uint8_t, kMaxMixPayloadSize> buffer{};
  AudioEncoder encoder({.channel_count = 2,
                        .complexity = 0,
                        .bitrate = config.bitrate,
                        .sample_rate = config.sample_rate});
  Duration shortest_time = Duration::max();
  for (int count = 0; count < kRepetitionCount; ++count) {
    const TimePoint start = ReadClock();
    encoder.Encode(samples, buffer);
    shortest_time = std::min(shortest_time, ReadClock() - start);
  }
  return ToSeconds(shortest_time) / kReferenceEncodeSeconds;
}

bool CapacityCalibration::IsHostSlow() const { return cost_scale_ > kMaxNormalCostScale; }

}  // namespace localemix
