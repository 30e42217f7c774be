#include "mixing/batch_mixer.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "audio/tagged_codec.h"
#include "mixing/mix_description.h"

namespace localemix {
namespace {

// Each halving of the mix length needs this many more bit/s for the same quality.
constexpr int kShortMixBitrate = 16000;

Head LocateHead(const VerifiedPose& pose, TimePoint time) {
  return {ExtrapolatePosition(pose, time), std::cos(pose.pose.yaw), std::sin(pose.pose.yaw)};
}

}  // namespace

BatchMixer::BatchMixer(const MixContext& context, size_t worker_index)
    : context_(context),
      worker_index_(worker_index),
      channels_(kMaxKernelRows * kFrameSamples),
      ramps_(kMaxKernelRows * kFrameSamples),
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
  counters.mixed_pair_slots += counters_.mixed_pair_slots;
  counters.refused_pair_slots += counters_.refused_pair_slots;
}

void BatchMixer::MixScene(const Scene& scene, std::span<MixListener* const> listeners) {
  gain_stride_ = RoundUp(scene.segments.size(), kMaxLanes);
  gains_.resize(std::max(gains_.size(), kMaxKernelRows * gain_stride_));
  gain_changes_.resize(gains_.size());
  for (MixListener* listener : listeners) {
    const VoiceSelection selection = selector_.SelectVoices(scene, *listener);
    counters_.mixed_pair_slots += selection.columns.size() * scene.window.length;
    counters_.refused_pair_slots += selection.refused_count * scene.window.length;
    if (!selection.columns.empty()) AddToGroup(scene, selection, *listener);
    if (group_size_ == kGroupSize) RenderGroup(scene);
  }
  if (group_size_ > 0) RenderGroup(scene);
}

void BatchMixer::AddToGroup(const Scene& scene, const VoiceSelection& selection,
                            MixListener& listener) {
  const size_t offset = 2 * group_size_ * gain_stride_;
  const MatrixView gains{&gains_[offset], gain_stride_};
  const MatrixView gain_changes{&gain_changes_[offset], gain_stride_};
  const Perspective current{LocateHead(listener.pose, scene.current_time),
                            ChooseCueRadius(context_.world, selection.columns.size())};
  if (scene.window.is_first) {
    listener.mixed_pose = listener.pose;
    listener.cue_radius = current.cue_radius;
  }
  const Perspective previous{
      LocateHead(std::exchange(listener.mixed_pose, listener.pose), scene.previous_time),
      std::exchange(listener.cue_radius, current.cue_radius)};
  ComputeGains(context_.world, current.head, scene.current_positions, selection.volumes, gains);
  ComputeGains(context_.world, previous.head, scene.previous_positions, selection.volumes,
               gain_changes);
  SubtractGains(gains, gain_stride_, gain_changes);

  PendingMix& pending = group_[group_size_++];
  pending.listener = &listener;
  ComputeEarTaps(scene, selection, context_.layout, current, previous, gains, gain_changes,
                 pending.taps);
  DescribeMix(scene, selection, current.cue_radius, context_.now, listener, pending.mix);
  pending.manifest.clear();
  if (listener.settings.is_audited) WriteManifest(scene, selection, gains, pending.manifest);
}

void BatchMixer::RenderGroup(const Scene& scene) {
  const size_t sample_count = context_.layout.CountSamples(scene.window.length * kSlotDuration);
  const size_t row_count = 2 * group_size_;
  const MatrixView channels{channels_.data(), RoundUp(sample_count, kTileSamples)};
  if (!MultiplyGains({gains_.data(), gain_stride_}, row_count, scene.sources, sample_count,
                     channels)) {
    std::fill(channels.GetRow(0), channels.GetRow(row_count), 0.0F);
  }
  for (size_t row = 0; row < row_count; ++row) {
    AddTaps(group_[row / 2].taps[row % 2].steady, sample_count, channels.GetRow(row));
  }
  AddRamps(scene, std::lrint(kRampShare * static_cast<float>(sample_count)), channels);
  for (size_t row = 0; row < row_count; row += 2) {
    EmitMix(group_[row / 2], channels.GetRow(row), channels.GetRow(row + 1), sample_count);
  }
  group_size_ = 0;
}

// Cross-fades from the previous mix's gains and cues by adding their difference, faded out.
void BatchMixer::AddRamps(const Scene& scene, size_t ramp_size, MatrixView channels) {
  const MatrixView ramps{ramps_.data(), ramp_size};
  const bool has_gain_changes = MultiplyGains({gain_changes_.data(), gain_stride_}, 2 * group_size_,
                                              scene.sources, ramp_size, ramps);
  for (size_t row = 0; row < 2 * group_size_; ++row) {
    const std::span<const Tap> taps = group_[row / 2].taps[row % 2].ramp;
    if (!has_gain_changes) {
      if (taps.empty()) continue;
      std::fill_n(ramps.GetRow(row), ramp_size, 0.0F);
    }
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
  pending.mix.payload = EncodeMix(listener, samples, duration);
  listener.timeline_end = listener.window.slot + listener.window.length;
  listener.resume_filter.ExpireCursors(context_.now);
  ++counters_.encoded_mixes;
  counters_.encoded_slots += listener.window.length;
  context_.output.EmitMix(worker_index_, listener.index, pending.mix, pending.manifest);
}

ByteView BatchMixer::EncodeMix(MixListener& listener, std::span<const float> samples,
                               Duration duration) {
  const MixEngineConfig& config = context_.config;
  const int halving_count = std::countr_zero<uint64_t>(kFrameDuration / duration);
  const int bitrate = config.bitrate + halving_count * kShortMixBitrate;
  if (config.codec == Codec::kTagged) {
    const size_t size = duration * (bitrate / 8) / 1s;
    const std::span payload(payload_.data(), std::clamp(size, kFingerprintSize, payload_.size()));
    EncodeTaggedMix(samples, payload);
    return payload;
  }
  if (!listener.encoder) {
    listener.encoder.emplace(
        EncoderSettings{.channel_count = 2, .sample_rate = config.sample_rate});
  }
  listener.encoder->SetComplexity(std::min(config.complexity, context_.limits.max_complexity));
  listener.encoder->SetBitrate(bitrate);
  return listener.encoder->Encode(samples, payload_);
}

}  // namespace localemix
