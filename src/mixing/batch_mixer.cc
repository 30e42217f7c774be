#include "mixing/batch_mixer.h"

#include <algorithm>
#include <cmath>

#include "base/prefetch.h"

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

void BatchMixer::MixListeners(std::span<MixListener* const> listeners) {
  unprefetched_ = listeners;
  PrefetchNextListener();
  while (!listeners.empty()) {
    const MixListener& first = *listeners.front();
    // A crowd's scene costs as much as several of its mixes, so more listeners share it.
    const float radius = (first.crowd_ages ? 2.0F : 1.0F) * context_.GetSearchRadius();
    const auto end = std::find_if(listeners.begin() + 1, listeners.end(), [&](const auto* other) {
      return other->window != first.window || !IsWithinDistance(other->pose, first.pose, radius);
    });
    const std::span batch(listeners.begin(), end);
    MixScene(scene_builder_.BuildScene(batch), batch);
    listeners = listeners.subspan(batch.size());
  }
}

void BatchMixer::AddCounters(MixEngineCounters& counters) const {
  counters.encoded_mixes += counters_.encoded_mixes;
  counters.encoded_slots += counters_.encoded_slots;
  counters.crowd_slots += counters_.crowd_slots;
  counters.crowd_pair_slots += counters_.crowd_pair_slots;
  counters.mixed_pair_slots += counters_.mixed_pair_slots;
  counters.refused_pair_slots += counters_.refused_pair_slots;
}

void BatchMixer::PrefetchNextListener() {
  if (unprefetched_.empty()) return;
  PrefetchObject(*unprefetched_.front());
  context_.output.PrefetchListener(unprefetched_.front()->index);
  unprefetched_ = unprefetched_.subspan(1);
}

void BatchMixer::MixScene(const Scene& scene, std::span<MixListener* const> listeners) {
  describer_.StartScene();
  for (size_t index = 0; index < listeners.size(); ++index) {
    PrefetchNextListener();
    const VoiceSelection selection = selector_.SelectVoices(scene, *listeners[index]);
    counters_.refused_pair_slots += selection.refused_count * scene.window.length;
    if (selection.columns.empty()) continue;
    const size_t pair_slots = selection.columns.size() * scene.window.length;
    counters_.mixed_pair_slots += pair_slots;
    if (selection.columns.size() + selection.refused_count > kProtectedVoiceCount) {
      counters_.crowd_slots += scene.window.length;
      counters_.crowd_pair_slots += pair_slots;
    }
    const bool is_crowded = selection.columns.size() > kMaxUncrowdedVoices;
    if (is_crowded && group_size_ == 0)
      renderer_.StartCrowd(scene, std::min(listeners.size() - index, kMaxGroupSize));
    PrepareMix(scene, selection, *listeners[index]);
    if (!is_crowded) {
      renderer_.RenderMix(scene, group_taps_[group_size_]);
      EmitMix(group_[group_size_], renderer_.GetChannels(0));
    } else if (++group_size_ == kMaxGroupSize) {
      RenderGroup(scene);
    }
  }
  if (group_size_ > 0) RenderGroup(scene);
}

void BatchMixer::PrepareMix(const Scene& scene, const VoiceSelection& selection,
                            MixListener& listener) {
  const Perspective current{
      LocateHead(listener.pose, scene.current_time),
      ChooseCueRadius(context_.world, selection.columns.size() + selection.refused_count)};
  if (scene.window.is_first) {
    listener.volumes.RestartSkippedRamps(scene.window.slot);
    listener.mixed_pose = listener.pose;
    listener.cue_radius = current.cue_radius;
  }
  const Perspective previous{
      listener.mixed_pose.pose.yaw == listener.pose.pose.yaw
          ? Head{ExtrapolatePosition(listener.mixed_pose, scene.previous_time),
                 current.head.right_x, current.head.right_y}
          : LocateHead(listener.mixed_pose, scene.previous_time),
      std::exchange(listener.cue_radius, current.cue_radius)};
  listener.mixed_pose = listener.pose;
  const std::span near_columns = selector_.ListNearColumns(
      scene, std::max(current.cue_radius, previous.cue_radius), kMaxCuedVoices);

  if (group_size_ == group_.size()) {
    group_.emplace_back();
    group_taps_.emplace_back();
  }
  PendingMix& pending = group_[group_size_];
  pending.listener = &listener;
  pending.oldest_capture_time = scene.oldest_capture_time;
  describer_.DescribeMix(scene, selection, near_columns, listener, pending.mix);
  pending.mix.refusal = selection.refusal;
  pending.oldest_position_time =
      std::min(listener.pose.time, FindOldestPositionTime(scene, selection.columns));
  pending.range_expiry = std::max(pending.oldest_position_time + kMaxPositionAge,
                                  selector_.FindRangeExpiry(scene, listener));
  const auto [start_volumes, end_volumes] = ListRampedVolumes(scene, selection, listener);
  const GainQuery query{.world = context_.world,
                        .current = {current.head, scene.current_positions, end_volumes},
                        .previous = {previous.head, scene.previous_positions, start_volumes},
                        .volumes = selection.volumes};
  const GainRow row = renderer_.GetGainRow(group_size_);
  if (pending.mix.IsCrowded()) {
    ComputeCrowdGains(query, ListUnroundedMasks(scene, near_columns), row, gains_);
  } else {
    ComputeGains(query, gains_);
  }
  ComputeTaps(scene, gains_, near_columns, context_.layout, current, previous,
              group_taps_[group_size_]);
  pending.manifest.clear();
  if (listener.settings.is_audited)
    WriteManifest(scene, selection.columns, gains_, row, pending.manifest);
}

std::span<const uint64_t> BatchMixer::ListUnroundedMasks(const Scene& scene,
                                                         std::span<const uint32_t> near_columns) {
  unrounded_masks_.assign(CountBlocks(scene.segments.size()), 0);
  for (const std::span columns : {near_columns, std::span(scene.unrounded_columns)}) {
    for (const uint32_t column : columns)
      unrounded_masks_[column / kBlockColumns] |= uint64_t{1} << column % kBlockColumns;
  }
  return unrounded_masks_;
}

std::array<std::span<const float>, 2> BatchMixer::ListRampedVolumes(const Scene& scene,
                                                                    const VoiceSelection& selection,
                                                                    const MixListener& listener) {
  const MixWindow& window = scene.window;
  if (!listener.volumes.IsRamping(window.slot) && !scene.has_block_fade) return {};
  start_volumes_ = end_volumes_ = selection.volumes.volumes;
  for (const uint32_t column : selection.columns) {
    const SceneSegment& segment = scene.segments[column];
    const PlayerId speaker_id = segment.frame->speaker_id;
    start_volumes_[column] = listener.volumes.GetVolume(speaker_id, window.slot);
    end_volumes_[column] = listener.volumes.GetVolume(speaker_id, window.slot + window.length);
    if (!segment.frame->has_block_fade) continue;
    const ScheduledFrame& frame = segment.frame->GetFrame();
    const PlayerId listener_id = listener.settings.player_id;
    start_volumes_[column] *= frame->GetBlockGain(listener_id, segment.part_index);
    end_volumes_[column] *=
        frame->GetBlockGain(listener_id, segment.part_index + window.length / kSlotsPerPart);
  }
  return {start_volumes_, end_volumes_};
}

void BatchMixer::RenderGroup(const Scene& scene) {
  renderer_.RenderCrowd(scene, std::span(group_taps_).first(group_size_));
  for (size_t index = 0; index < group_size_; ++index)
    EmitMix(group_[index], renderer_.GetChannels(index));
  group_size_ = 0;
}

void BatchMixer::EmitMix(PendingMix& pending, StereoView channels) {
  MixListener& listener = *pending.listener;
  const Duration duration = listener.window.length * kSlotDuration;
  const std::span samples(stereo_.data(), 2 * context_.layout.CountSamples(duration));
  listener.limiter.LimitSamples(samples, InterleaveChannels(channels, samples), duration);
  listener.timeline_end = listener.window.slot + listener.window.length;
  listener.resume_filter.ExpireCursors(context_.now);
  ++counters_.encoded_mixes;
  counters_.encoded_slots += listener.window.length;
  context_.output.EmitMix(listener.index,
                          {pending.mix, samples, pending.manifest, pending.oldest_capture_time,
                           pending.oldest_position_time, pending.range_expiry});
}

}  // namespace localemix
