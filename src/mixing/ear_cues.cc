#include "mixing/ear_cues.h"

#include <algorithm>
#include <cmath>

namespace localemix {
namespace {

constexpr float kMaxInterauralSeconds = 625e-6F;
// The rear filter adds a delayed copy of the voice. Its attenuation peaks at this frequency.
constexpr int kRearNotchHertz = 6000;
constexpr float kMaxRearWeight = 0.25F;  // -6 dB at the notch.
constexpr float kRearSteps = 8;          // Quantized, so that most mixes need no ramp.
static_assert(kMaxInterauralSeconds + 0.5F / kRearNotchHertz < ToSeconds(kMaxEarCueDelay));

// The filter (1 - rear_weight) * x[n - delay] + rear_weight * x[n - delay - rear_delay].
struct EarCue {
  int delay = 0;
  float rear_weight = 0;
  bool operator==(const EarCue&) const = default;
};

std::array<EarCue, 2> ComputeCues(const Perspective& perspective, Vector3 position,
                                  SampleLayout layout) {
  const Head& head = perspective.head;
  const Vector3 offset = position - head.position;
  const float distance = GetLength(offset);
  if (distance > perspective.cue_radius) return {};
  const Vector3 direction = offset * (1 / std::max(distance, kMinPanDistance));
  const float lateral = direction.x * head.right_x + direction.y * head.right_y;
  const float rear = std::max(direction.x * head.right_y - direction.y * head.right_x, 0.0F);
  const auto delay = static_cast<int>(
      std::lrint(lateral * kMaxInterauralSeconds * static_cast<float>(layout.sample_rate)));
  const float rear_weight =
      static_cast<float>(std::lrint(rear * kRearSteps)) * (kMaxRearWeight / kRearSteps);
  return {{{std::max(delay, 0), rear_weight}, {std::max(-delay, 0), rear_weight}}};
}

// Adds the taps that turn `gain * samples` into the filtered voice.
template <typename Taps>
void AddCorrection(EarCue cue, const float* samples, float gain, SampleLayout layout, Taps& taps) {
  const float rear_gain = gain * cue.rear_weight;
  if (cue.delay > 0) {
    taps.push_back({samples, -gain});
    taps.push_back({samples - cue.delay, gain - rear_gain});
  } else if (cue.rear_weight > 0) {
    taps.push_back({samples, -rear_gain});
  }
  if (cue.rear_weight > 0) {
    const int rear_delay = layout.sample_rate / (2 * kRearNotchHertz);
    taps.push_back({samples - cue.delay - rear_delay, rear_gain});
  }
}

}  // namespace

float ChooseCueRadius(const WorldSettings& world, size_t voice_count) {
  const float area_share = kMaxCuedVoices / (2 * static_cast<float>(voice_count));
  return world.hearing_range * std::sqrt(area_share);
}

void ComputeEarTaps(const Scene& scene, std::span<const uint32_t> near_columns, SampleLayout layout,
                    const Perspective& current, const Perspective& previous,
                    const SparseGains& gains, const SparseGains& gain_changes,
                    std::span<EarTaps, 2> taps) {
  for (EarTaps& ear_taps : taps) {
    ear_taps.steady.clear();
    ear_taps.ramp.clear();
  }
  for (const uint32_t column : near_columns) {
    const std::array<float, 2> ear_gains = gains.GetGains(column);
    const std::array<float, 2> ear_changes = gain_changes.GetGains(column);
    const float* samples = scene.sources[column].samples;
    const auto cues = ComputeCues(current, scene.current_positions.GetPosition(column), layout);
    const auto previous_cues =
        ComputeCues(previous, scene.previous_positions.GetPosition(column), layout);
    for (size_t ear = 0; ear < 2; ++ear) {
      const float gain = ear_gains[ear];
      const float change = ear_changes[ear];
      AddCorrection(cues[ear], samples, gain, layout, taps[ear].steady);
      if (change == 0 && cues[ear] == previous_cues[ear]) continue;
      AddCorrection(previous_cues[ear], samples, gain + change, layout, taps[ear].ramp);
      AddCorrection(cues[ear], samples, -gain, layout, taps[ear].ramp);
    }
  }
}

}  // namespace localemix
