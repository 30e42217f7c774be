#include "mixing/batch_mixer.h"

#include <algorithm>
#include <cmath>

namespace localemix {
namespace {

Head LocateHead(const VerifiedPose& pose, TimePoint time) {
  return {ExtrapolatePosition(pose, time), std::cos(pose.pose.yaw), std::sin(pose.pose.yaw)};
}

TimePoint FindOldestPositionTime(const Scene& scene, std::span<const uint32_t> columns) {
  if (columns.size() > kMaxUncrowdedVoices) return scene.oldest_position_time;
  TimePoint time = kDistantFuture;
  for (const uint32_t column : columns)
    time = std::min(time, scene.segments[column].frame->pose.time);
  return time;
}

}  // namespace

BatchMixer::BatchMixer(const MixContext& context, const SharedSegments& shared)
    : context_(context),
      scene_builder_(context, shared),
      channels_(2 * kGroupSize * kFrameSamples),
      ramps_(2 * kGroupSize * kFrameSamples),
      stereo_(2 * kFrameSamples) {}

void BatchMixer::MixListeners(std::span<MixListener* const> listeners) {
  while (!listeners.empty()) {
    const MixListener& first = *listeners.front();
    const auto end = std::find_if(listeners.begin() + 1, listeners.end(), [&](const auto* other) {
      return other->window != first.window ||
             !IsWithinDistance(other->pose, first.pose, context_.GetSearchRadius());
    });
    const std::span batch(listeners.begin(), end);
    MixScene(scene_builder_.BuildScene(batch), batch);
    listeners = listeners.subspan(batch.size());
  }
}

void BatchMixer::AddCounters(MixEngineCounters& counters) const {
  counters.encoded_mixes += counters_.encoded_mixes;
  counters.encoded_slots += counters_.encoded_slots;
  counters.narrowband_slots += counters_.narrowband_slots;
  counters.crowd_slots += counters_.crowd_slots;
  counters.crowd_pair_slots += counters_.crowd_pair_slots;
  counters.mixed_pair_slots += counters_.mixed_pair_slots;
  counters.refused_pair_slots += counters_.refused_pair_slots;
}

void BatchMixer::MixScene(const Scene& scene, std::span<MixListener* const> listeners) {
  for (MixListener* listener : listeners) {
    const VoiceSelection selection = selector_.SelectVoices(scene, *listener);
    counters_.refused_pair_slots += selection.refused_count * scene.window.length;
    if (selection.columns.empty()) continue;
    const size_t pair_slots = selection.columns.size() * scene.window.length;
    counters_.mixed_pair_slots += pair_slots;
    if (selection.columns.size() + selection.refused_count > kProtectedVoiceCount) {
      counters_.crowd_slots += scene.window.length;
      counters_.crowd_pair_slots += pair_slots;
    }
    AddToGroup(scene, selection, *listener);
    if (group_size_ == kGroupSize) RenderGroup(scene);
  }
  if (group_size_ > 0) RenderGroup(scene);
}

void BatchMixer::AddToGroup(const Scene& scene, const VoiceSelection& selection,
                            MixListener& listener) {
  const Perspective current{LocateHead(listener.pose, scene.current_time),
                            ChooseCueRadius(context_.world, selection.columns.size())};
  if (scene.window.is_first) {
    listener.volumes.RestartSkippedRamps(scene.window.slot);
    listener.mixed_pose = listener.pose;
    listener.cue_radius = current.cue_radius;
  }
  const Perspective previous{
      LocateHead(std::exchange(listener.mixed_pose, listener.pose), scene.previous_time),
      std::exchange(listener.cue_radius, current.cue_radius)};
  std::span near_columns =
      selector_.ListNearColumns(std::max(current.cue_radius, previous.cue_radius));
  near_columns = near_columns.first(std::min(near_columns.size(), kMaxCuedVoices));

  const size_t index = group_size_++;
  PendingMix& pending = group_[index];
  pending.listener = &listener;
  pending.oldest_capture_time = scene.oldest_capture_time;
  describer_.DescribeMix(scene, selection.columns, near_columns, listener, pending.mix);
  pending.mix.refusal = selection.refusal;
  pending.oldest_position_time =
      std::min(listener.pose.time, FindOldestPositionTime(scene, selection.columns));
  const auto [start_volumes, end_volumes] = ListRampedVolumes(scene, selection, listener);
  ComputeGains(context_.world, {current.head, scene.current_positions, end_volumes},
               {previous.head, scene.previous_positions, start_volumes}, selection.volumes,
               pending.mix.IsCrowded() ? RampRule::kCrowd : RampRule::kFewVoices, gains_[index],
               gain_changes_[index]);
  ComputeEarTaps(scene, near_columns, context_.layout, current, previous, gains_[index],
                 gain_changes_[index], pending.taps);
  pending.manifest.clear();
  if (listener.settings.is_audited)
    WriteManifest(scene, selection.columns, gains_[index], pending.manifest);
}

std::array<std::span<const float>, 2> BatchMixer::ListRampedVolumes(const Scene& scene,
                                                                    const VoiceSelection& selection,
                                                                    const MixListener& listener) {
  const MixWindow& window = scene.window;
  if (!listener.volumes.IsRamping(window.slot)) return {};
  start_volumes_ = end_volumes_ = selection.volumes.volumes;
  for (const uint32_t column : selection.columns) {
    const PlayerId speaker_id = scene.segments[column].frame->speaker_id;
    start_volumes_[column] = listener.volumes.GetVolume(speaker_id, window.slot);
    end_volumes_[column] = listener.volumes.GetVolume(speaker_id, window.slot + window.length);
  }
  return {start_volumes_, end_volumes_};
}

void BatchMixer::MultiplyGroup(const Scene& scene, std::span<const SparseGains> gains,
                               size_t sample_count, MatrixView output) const {
  std::fill(output.GetRow(0), output.GetRow(2 * group_size_), 0.0F);
  MultiplyGains(gains.first(group_size_), scene.sources, sample_count, output);
}

void BatchMixer::RenderGroup(const Scene& scene) {
  const size_t sample_count = context_.layout.CountSamples(scene.window.length * kSlotDuration);
  const size_t row_count = 2 * group_size_;
  const MatrixView channels{channels_.data(), RoundUp(sample_count, kTileSamples)};
  MultiplyGroup(scene, gains_, sample_count, channels);
  for (size_t row = 0; row < row_count; ++row) {
    AddTaps(group_[row / 2].taps[row % 2].steady, sample_count, channels.GetRow(row));
  }
  AddRamps(scene, std::lrint(kRampShare * static_cast<float>(sample_count)), channels);
  for (size_t row = 0; row < row_count && scene.needs_fade_in; ++row) {
    FadeIn(context_.layout, channels.GetRow(row));
  }
  for (size_t row = 0; row < row_count; row += 2) {
    EmitMix(group_[row / 2], channels.GetRow(row), channels.GetRow(row + 1), sample_count);
  }
  group_size_ = 0;
}

// Cross-fades from the previous mix's gains and cues by adding their difference, faded out.
void BatchMixer::AddRamps(const Scene& scene, size_t ramp_size, MatrixView channels) {
  const MatrixView ramps{ramps_.data(), ramp_size};
  MultiplyGroup(scene, gain_changes_, ramp_size, ramps);
  for (size_t row = 0; row < 2 * group_size_; ++row) {
    const std::span<const Tap> taps = group_[row / 2].taps[row % 2].ramp;
    if (taps.empty() && gain_changes_[row / 2].size == 0) continue;
    AddTaps(taps, ramp_size, ramps.GetRow(row));
    AddFadingOut({ramps.GetRow(row), ramp_size}, channels.GetRow(row));
  }
}

void BatchMixer::EmitMix(PendingMix& pending, const float* left, const float* right,
                         size_t sample_count) {
  MixListener& listener = *pending.listener;
  const Duration duration = listener.window.length * kSlotDuration;
  const std::span samples(stereo_.data(), 2 * sample_count);
  listener.limiter.LimitSamples(samples, InterleaveChannels(left, right, samples), duration);
  listener.timeline_end = listener.window.slot + listener.window.length;
  listener.resume_filter.ExpireCursors(context_.now);
  ++counters_.encoded_mixes;
  counters_.encoded_slots += listener.window.length;
  if (context_.limits.is_narrowband) counters_.narrowband_slots += listener.window.length;
  context_.output.EmitMix(listener.index,
                          {pending.mix, samples, pending.manifest, pending.oldest_capture_time,
                           pending.oldest_position_time, context_.limits.is_narrowband});
}

}  // namespace localemix
