#include "checker/reference_mix_check.h"

#include <cmath>

#include "audio/segment.h"

namespace localemix {
namespace {

// Decoders that start in mid-stream need this long to converge.
constexpr Duration kWarmUp = 160ms;
constexpr Duration kComparedLength = 400ms;
constexpr double kMinCorrelation = 0.5;
constexpr double kMaxLevelErrorDb = 4;
constexpr double kNoiseFloor = 1e-4;       // RMS. Levels below it are equal.
constexpr double kLimiterThreshold = 0.7;  // The limiter may scale a higher peak down to this.

}  // namespace

ReferenceMixCheck::ReferenceMixCheck(const RunSetup& setup) : setup_(setup) {}

ReferenceMixCheck::Progress ReferenceMixCheck::AddMix(const PlayedMix& mix, ViolationLog& log) {
  if (!decoded_.empty() && (std::pair(mix.fencing_token, mix.mix_sequence) != next_mix_ ||
                            mix.play_time > next_play_time_ + kFrameDuration)) {
    return Progress::kInterrupted;
  }
  next_mix_ = {mix.fencing_token, mix.mix_sequence + 1};
  next_play_time_ = mix.play_time + mix.duration;

  const size_t size = 2 * ToSampleCount(mix.duration);
  decoded_.resize(decoded_.size() + size);
  if (decoder_.Decode(mix.payload, std::span(decoded_).last(size)).size() != size) {
    log.AddViolation({Violation::kWrongSamples, "undecodable"},
                     "listener {}: the mix of {} does not decode to {} of audio", mix.listener_id,
                     mix.mix_time, mix.duration);
    return Progress::kCompared;
  }
  AppendReference(mix);
  if (decoded_.size() < 2 * ToSampleCount(kWarmUp + kComparedLength)) return Progress::kCollecting;
  for (const size_t channel : {0, 1}) CompareChannel(mix, channel, log);
  return Progress::kCompared;
}

std::span<const float> ReferenceMixCheck::DecodeFrame(const ManifestEntry& entry) {
  Speaker& speaker = speakers_[entry.speaker_id];
  std::vector<float>& samples = speaker.frames[entry.sequence];
  if (samples.empty()) {
    samples.resize(ToSampleCount(kFrameDuration));
    speaker.decoder.Decode(setup_.speech->GetFrame(entry.speaker_id, entry.sequence), samples);
  }
  return samples;
}

void ReferenceMixCheck::AppendReference(const PlayedMix& mix) {
  std::vector<float> segment(ToSampleCount(mix.duration));
  reference_.resize(decoded_.size());
  const std::span<float> output = std::span(reference_).last(2 * segment.size());
  for (const MixedFrame& frame : mix.frames) {
    const ManifestEntry& entry = frame.entry;
    RenderSegment(DecodeFrame(entry), entry.part_index, static_cast<Blend>(entry.blend), segment);
    for (size_t index = 0; index < segment.size(); ++index) {
      output[2 * index] += segment[index] * entry.gain_left;
      output[2 * index + 1] += segment[index] * entry.gain_right;
    }
  }
}

void ReferenceMixCheck::CompareChannel(const PlayedMix& mix, size_t channel,
                                       ViolationLog& log) const {
  const size_t min_lag = ToSampleCount(kCodecLookAhead);
  const size_t max_lag = ToSampleCount(kCodecLookAhead + kMaxEarCueDelay);
  const auto correlate = [&](std::span<const float> a, std::span<const float> b) {
    double sum = 0;
    const size_t end = reference_.size() - 2 * max_lag;
    for (size_t index = 2 * ToSampleCount(kWarmUp) + channel; index < end; index += 2) {
      sum += a[index] * b[index];
    }
    return sum / ToSampleCount(kComparedLength) + kNoiseFloor * kNoiseFloor;
  };
  const auto get_decoded = [&](size_t lag) { return std::span(decoded_).subspan(2 * lag); };

  const double reference_power = correlate(reference_, reference_);
  const double decoded_power = correlate(get_decoded(min_lag), get_decoded(min_lag));
  double correlation = -1;
  for (size_t lag = min_lag; lag <= max_lag; ++lag) {
    correlation = std::max(correlation, correlate(reference_, get_decoded(lag)) /
                                            std::sqrt(reference_power * decoded_power));
  }
  const auto [minimum, maximum] = std::ranges::minmax(reference_);
  const double limiter_db =
      20 * std::log10(std::max(1.0, std::max(-minimum, maximum) / kLimiterThreshold));
  const double level_db = 10 * std::log10(decoded_power / reference_power);
  if (correlation >= kMinCorrelation && level_db <= kMaxLevelErrorDb &&
      level_db >= -kMaxLevelErrorDb - limiter_db) {
    return;
  }
  log.AddViolation({Violation::kWrongSamples, "reference_mix"},
                   "listener {}: in channel {}, the mixes of {} speakers up to {} have correlation "
                   "{:.2f} and level {:+.1f} dB against a reference of RMS {:.5f}",
                   mix.listener_id, channel, speakers_.size(), mix.mix_time, correlation, level_db,
                   std::sqrt(reference_power));
}

}  // namespace localemix
