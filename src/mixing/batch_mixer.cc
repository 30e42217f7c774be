#include "mixing/batch_mixer.h"

#include <algorithm>
#include <cmath>

#include "base/prefetch.h"

namespace localemix {
namespace {

// With fewer columns, the product is a small part of a mix's cost.
constexpr size_t kMinHalfRateColumns = 512;

// A loud voice would coarsen the rounding of its block. If there are more, they share blocks.
constexpr size_t kMaxUnroundedLoudColumns = 32;

constexpr size_t kMaxPrefetchedVoices = 4;

Head LocateHead(const VerifiedPose& pose, Vector3 ear_offset, TimePoint time) {
  return {ExtrapolatePosition(pose, time) + ear_offset, std::cos(pose.pose.yaw),
          std::sin(pose.pose.yaw), ear_offset};
}

TimePoint FindOldestPositionTime(const Scene& scene, const VoiceSelection& selection) {
  if (selection.voice_count > kMaxUncrowdedVoices) return scene.oldest_position_time;
  TimePoint time = kDistantFuture;
  selection.columns.VisitColumns(
      [&](uint32_t column) { time = std::min(time, scene.segments[column].frame->pose.time); });
  return time;
}

// Sets the volumes of `job` for the start and the end of the mix, and keeps them in `storage`.
void SetVolumes(const Scene& scene, const VoiceSelection& selection, const MixListener& listener,
                std::array<AlignedSamples, 2>& storage, GainJob& job) {
  const MixWindow& window = scene.window;
  AlignedSamples& start_volumes = storage[0];
  AlignedSamples& end_volumes = storage[1];
  if (!listener.volumes.IsRamping(window.slot) && !scene.has_block_fade) {
    end_volumes.assign(selection.volumes.begin(), selection.volumes.end());
    job.previous.volumes = job.current.volumes = end_volumes.empty() ? nullptr : end_volumes.data();
    return;
  }
  for (AlignedSamples& volumes : storage)
    volumes.assign(RoundUp(scene.segments.size(), kBlockColumns), 1);
  const bool has_volumes = listener.volumes.IsRamping(window.slot) || !selection.volumes.empty();
  selection.columns.VisitColumns([&](uint32_t column) {
    const SceneSegment& segment = scene.segments[column];
    if (has_volumes) {
      const PlayerId speaker_id = segment.frame->speaker_id;
      start_volumes[column] = listener.volumes.GetVolume(speaker_id, window.slot);
      end_volumes[column] = listener.volumes.GetVolume(speaker_id, window.slot + window.length);
    }
    if (!scene.ranges.irregular_columns.ContainsColumn(column) || !segment.frame->has_block_fade)
      return;
    const ScheduledFrame& frame = segment.frame->GetFrame();
    const PlayerId listener_id = listener.settings.player_id;
    start_volumes[column] *= frame->GetBlockGain(listener_id, segment.part_index);
    end_volumes[column] *=
        frame->GetBlockGain(listener_id, segment.part_index + window.length / kSlotsPerPart);
  });
  job.current.volumes = end_volumes.data();
  job.previous.volumes = start_volumes == end_volumes ? end_volumes.data() : start_volumes.data();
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
  counters.half_rate_slots += counters_.half_rate_slots;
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
  // The samples were decoded slots ago. Those of a few voices load while they are selected.
  if (scene.sources.size() <= kMaxPrefetchedVoices) {
    const size_t sample_count = context_.layout.CountSamples(scene.window.length * kSlotDuration);
    for (const Source& source : scene.sources)
      PrefetchBytes(source.samples, sample_count * sizeof(float));
  }
  for (MixListener* listener : listeners) {
    PrefetchNextListener();
    if (listener->crowd_ages) {
      const std::span masks = listener->crowd_ages->GetPresentSpeakers().masks;
      PrefetchBytes(masks.data(), masks.size_bytes());
    }
    const VoiceSelection selection = selector_.SelectVoices(scene, *listener);
    counters_.refused_pair_slots += selection.refused_count * scene.window.length;
    if (selection.voice_count == 0) continue;
    const size_t pair_slots = selection.voice_count * scene.window.length;
    counters_.mixed_pair_slots += pair_slots;
    if (selection.voice_count + selection.refused_count > kProtectedVoiceCount) {
      counters_.crowd_slots += scene.window.length;
      counters_.crowd_pair_slots += pair_slots;
    }
    PrepareMix(scene, selection, *listener);
    GainJob& job = jobs_[group_size_];
    if (selection.voice_count <= kMaxUncrowdedVoices) {
      ComputeGains(GetGainScene(scene), job);
      ComputeMixTaps(scene, group_size_);
      EmitMix(scene, group_[group_size_], job.float_gains, renderer_.RenderMix(scene, taps_));
      continue;
    }
    PrepareCrowdJob(scene, group_[group_size_], job);
    if (++group_size_ == kMaxGroupSize) RenderGroup(scene);
  }
  if (group_size_ > 0) RenderGroup(scene);
}

void BatchMixer::PrepareMix(const Scene& scene, const VoiceSelection& selection,
                            MixListener& listener) {
  const Perspective current{
      LocateHead(listener.pose, listener.ear_offset, scene.current_time),
      ChooseCueRadius(context_.world, selection.voice_count + selection.refused_count)};
  if (scene.window.is_first) {
    listener.volumes.RestartSkippedRamps(scene.window.slot);
    listener.mixed_pose = listener.pose;
    listener.mixed_ear_offset = listener.ear_offset;
    listener.cue_radius = current.cue_radius;
  }
  const Vector3 previous_offset = std::exchange(listener.mixed_ear_offset, listener.ear_offset);
  const Perspective previous{
      listener.mixed_pose.pose.yaw == listener.pose.pose.yaw
          ? Head{ExtrapolatePosition(listener.mixed_pose, scene.previous_time) + previous_offset,
                 current.head.right_x, current.head.right_y, previous_offset}
          : LocateHead(listener.mixed_pose, previous_offset, scene.previous_time),
      std::exchange(listener.cue_radius, current.cue_radius)};
  listener.mixed_pose = listener.pose;
  const std::span near_columns = selector_.ListNearColumns(
      scene, std::max(current.cue_radius, previous.cue_radius), kMaxCuedVoices);

  if (group_size_ == group_.size()) {
    group_.emplace_back();
    jobs_.emplace_back();
  }
  PendingMix& pending = group_[group_size_];
  pending.listener = &listener;
  pending.current = current;
  pending.previous = previous;
  pending.near_columns.assign(near_columns.begin(), near_columns.end());
  describer_.DescribeMix(scene, selection, near_columns, listener, pending.mix);
  pending.mix.refusal = selection.refusal;
  pending.oldest_position_time =
      std::min(listener.pose.time, FindOldestPositionTime(scene, selection));
  pending.range_expiry = pending.oldest_position_time + kMaxPositionAge;
  if (pending.range_expiry < context_.now + kMaxStaleSendDelay)
    pending.range_expiry =
        std::max(pending.range_expiry, selector_.FindRangeExpiry(scene, listener));

  GainJob& job = jobs_[group_size_];
  job.current.head = current.head;
  job.previous.head = previous.head;
  job.heard = selection.columns;
  job.voice_count = selection.voice_count;
  SetVolumes(scene, selection, listener, pending.volumes, job);
}

void BatchMixer::PrepareCrowdJob(const Scene& scene, const PendingMix& pending,
                                 GainJob& job) const {
  job.is_audited = pending.listener->settings.is_audited;
  job.unrounded = scene.unrounded_columns;
  const auto keep_unrounded = [&](uint32_t column) { job.unrounded.InsertColumn(column); };
  std::ranges::for_each(pending.near_columns, keep_unrounded);
  if (scene.loud_columns.size() <= kMaxUnroundedLoudColumns)
    std::ranges::for_each(scene.loud_columns, keep_unrounded);
  if (!pending.listener->filters.IsEmpty())
    InsertFilteredColumns(scene, *pending.listener, job.unrounded);
  if (ChooseRate(scene) == ProductRate::kHalf) scene.performer_columns.VisitColumns(keep_unrounded);
}

ProductRate BatchMixer::ChooseRate(const Scene& scene) const {
  const bool is_half = context_.limits.uses_half_rate && scene.window.length == kSlotsPerFrame &&
                       scene.segments.size() >= kMinHalfRateColumns;
  return is_half ? ProductRate::kHalf : ProductRate::kFull;
}

void BatchMixer::ComputeMixTaps(const Scene& scene, size_t index) {
  const PendingMix& pending = group_[index];
  if (pending.listener->filters.IsEmpty()) {
    ComputeTaps(scene, jobs_[index].float_gains, pending.near_columns, context_.layout,
                pending.current, pending.previous, taps_);
  } else {
    filter_renderer_.ComputeFilteredTaps(scene, jobs_[index].float_gains, pending.near_columns,
                                         pending.current, pending.previous, *pending.listener,
                                         taps_);
  }
  // A crowd's rounded columns have no taps.
  taps_.needs_fade_in |= scene.window.is_first && jobs_[index].voice_count > kMaxUncrowdedVoices;
}

void BatchMixer::RenderGroup(const Scene& scene) {
  const std::span jobs = std::span(jobs_).first(std::exchange(group_size_, 0));
  const ProductRate rate = ChooseRate(scene);
  if (rate == ProductRate::kHalf) counters_.half_rate_slots += jobs.size() * scene.window.length;
  renderer_.MultiplyCrowd(scene, GetGainScene(scene), rate, jobs);
  for (size_t index = 0; index < jobs.size(); ++index) {
    next_samples_.clear();
    if (index + 1 < jobs.size()) {
      context_.output.PrefetchListener(group_[index + 1].listener->index);
      for (const ColumnGains& entry : jobs[index + 1].float_gains)
        next_samples_.push_back(scene.sources[entry.column].samples);
    }
    ComputeMixTaps(scene, index);
    EmitMix(scene, group_[index], jobs[index].audited_gains,
            renderer_.FinishCrowdMix(scene, index, taps_, next_samples_,
                                     group_[index].listener->half_rate_history));
  }
}

void BatchMixer::EmitMix(const Scene& scene, const PendingMix& pending,
                         std::span<const ColumnGains> gains, StereoView channels) {
  MixListener& listener = *pending.listener;
  const Duration duration = listener.window.length * kSlotDuration;
  const std::span samples(stereo_.data(), 2 * context_.layout.CountSamples(duration));
  listener.limiter.LimitSamples(samples, InterleaveChannels(channels, samples), duration);
  listener.timeline_end = listener.window.slot + listener.window.length;
  listener.resume_filter.ExpireCursors(context_.now);
  ++counters_.encoded_mixes;
  counters_.encoded_slots += listener.window.length;
  manifest_.clear();
  if (listener.settings.is_audited) WriteManifest(scene, gains, manifest_);
  context_.output.EmitMix(listener.index,
                          {pending.mix, samples, manifest_, scene.oldest_capture_time,
                           pending.oldest_position_time, pending.range_expiry});
}

}  // namespace localemix
