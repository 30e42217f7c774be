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

// For each ear, left first, the filter
// (1 - rear_weight) * x[n - delay] + rear_weight * x[n - delay - rear_delay].
struct EarCues {
  std::array<int, 2> delays{};
  float rear_weight = 0;
  bool operator==(const EarCues& other) const {
    return delays[0] == other.delays[0] && delays[1] == other.delays[1] &&
           rear_weight == other.rear_weight;
  }
};

EarCues ComputeCues(const Perspective& perspective, Vector3 position, SampleLayout layout) {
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
  return {{std::max(delay, 0), std::max(-delay, 0)}, rear_weight};
}

// Appends `voice`, filtered by `cues`, to `taps`.
void AppendTaps(const Tap& voice, const EarCues& cues, int rear_delay, std::vector<Tap>& taps) {
  const auto append_tap = [&](int delay, float weight) {
    // Copying a tap that was just built would stall the loads that span two stores.
    Tap& tap = taps.emplace_back();
    for (size_t ear = 0; ear < 2; ++ear) {
      tap.samples[ear] = voice.samples[ear] - cues.delays[ear] - delay;
      tap.gains[ear] = voice.gains[ear] * weight;
    }
  };
  append_tap(0, 1 - cues.rear_weight);
  if (cues.rear_weight > 0) append_tap(rear_delay, cues.rear_weight);
}

}  // namespace

float ChooseCueRadius(const WorldSettings& world, size_t voice_count) {
  const float area_share = kMaxCuedVoices / (2 * static_cast<float>(voice_count));
  return world.hearing_range * std::sqrt(area_share);
}

[[gnu::flatten]] void ComputeTaps(const Scene& scene, std::span<const ColumnGains> gains,
                                  std::span<const uint32_t> near_columns, SampleLayout layout,
                                  const Perspective& current, const Perspective& previous,
                                  MixTaps& taps) {
  const int rear_delay = layout.sample_rate / (2 * kRearNotchHertz);
  taps.steady.clear();
  taps.ramp.clear();
  taps.needs_fade_in = false;
  for (const auto& [column, gain, change] : gains) {
    taps.needs_fade_in |= scene.segments[column].needs_fade_in;
    EarCues cues{};
    EarCues previous_cues{};
    if (!near_columns.empty() && near_columns.front() == column) {
      near_columns = near_columns.subspan(1);
      cues = ComputeCues(current, scene.current_positions.GetPosition(column), layout);
      previous_cues = ComputeCues(previous, scene.previous_positions.GetPosition(column), layout);
    }
    const std::array samples{scene.sources[column].samples, scene.sources[column].samples};
    AppendTaps({samples, gain}, cues, rear_delay, taps.steady);
    if (cues != previous_cues) {
      AppendTaps({samples, {gain[0] + change[0], gain[1] + change[1]}}, previous_cues, rear_delay,
                 taps.ramp);
      AppendTaps({samples, {-gain[0], -gain[1]}}, cues, rear_delay, taps.ramp);
    } else if (change[0] != 0 || change[1] != 0) {
      AppendTaps({samples, change}, cues, rear_delay, taps.ramp);
    }
  }
}

}  // namespace localemix
