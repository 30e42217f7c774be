#include "checker/reference_mix_check.h"

#include <cmath>
#include <map>
#include <numeric>

#include "codec/opus_codec.h"
#include "codec/segment.h"

namespace localemix {
namespace {

// Speech has most of its energy below 4 kHz, where the codec also preserves the waveform best.
constexpr int kComparisonRate = 8000;
// Decoders that start in mid-stream need this long to converge.
constexpr Duration kWarmUp = 160ms;
constexpr double kMinCorrelation = 0.5;
constexpr double kMinEnvelopeCorrelation = 0.8;
constexpr double kMaxLevelErrorDb = 4;
constexpr double kNoiseFloor = 3e-4;     // RMS, -70 dBFS. Levels below it are equal.
constexpr double kLimiterCeiling = 0.7;  // The limiter scales a higher peak down to this.

constexpr size_t ToSampleCount(Duration duration) { return duration * kComparisonRate / 1s; }

constexpr size_t kExcerptSize = ToSampleCount(MixSampler::kExcerptLength);
constexpr size_t kComparedSize = kExcerptSize - ToSampleCount(kWarmUp);
constexpr size_t kFittedVoiceCount = 16;
constexpr double kMinSameWordsCorrelation = 0.8;

using Samples = std::vector<float>;
using StereoSamples = std::array<Samples, 2>;

// One speaker's contribution to the excerpt.
class VoiceTrack {
 public:
  // Adds the segment of `entry`, which is `length` samples long, at sample `offset`.
  void RenderEntry(const SpeechClips& speech, const ManifestEntry& entry, size_t offset,
                   size_t length) {
    Samples& frame = frames_[entry.sequence];
    if (frame.empty()) {
      frame.resize(ToSampleCount(kFrameDuration));
      decoder_.Decode(speech.GetFrame(entry.speaker_id, entry.sequence), frame);
    }
    Samples segment(length);
    RenderSegment(frame, entry.part_index, static_cast<Blend>(entry.blend), segment);
    for (size_t index = 0; index < std::min(length, kExcerptSize - offset); ++index) {
      channels_[0][offset + index] += segment[index] * entry.gain_left;
      channels_[1][offset + index] += segment[index] * entry.gain_right;
    }
  }

  // The samples that a decoded channel holds after the warm-up, if the voice reaches that ear
  // `ear_lag` samples late.
  std::span<const float> GetComparedSamples(size_t channel, size_t ear_lag) const {
    return std::span(channels_[channel])
        .subspan(ToSampleCount(kWarmUp - kCodecLookAhead) - ear_lag, kComparedSize);
  }

 private:
  AudioDecoder decoder_{1, kComparisonRate};
  std::map<uint32_t, Samples> frames_;  // By sequence.
  StereoSamples channels_{Samples(kExcerptSize), Samples(kExcerptSize)};
};

double GetMeanProduct(std::span<const float> a, std::span<const float> b) {
  return std::inner_product(a.begin(), a.end(), b.begin(), 0.0) / a.size() +
         kNoiseFloor * kNoiseFloor;
}

// Returns the RMS of each 20 ms block of `samples`, minus the mean over the blocks.
Samples ComputeEnvelope(std::span<const float> samples) {
  constexpr size_t kBlockSize = ToSampleCount(kFrameDuration);
  Samples envelope;
  for (; samples.size() >= kBlockSize; samples = samples.subspan(kBlockSize)) {
    envelope.push_back(std::sqrt(GetMeanProduct(samples.first(kBlockSize), samples)));
  }
  const float mean = std::reduce(envelope.begin(), envelope.end()) / envelope.size();
  for (float& level : envelope) level -= mean;
  return envelope;
}

double ComputeCorrelation(std::span<const float> a, std::span<const float> b) {
  return GetMeanProduct(a, b) / std::sqrt(GetMeanProduct(a, a) * GetMeanProduct(b, b));
}

// Returns 0 if the envelopes correlate better with an offset of one frame. That of speech changes
// so slowly that a mix of the neighboring frames would otherwise pass.
double CorrelateEnvelopes(std::span<const float> a, std::span<const float> b) {
  const double aligned = ComputeCorrelation(a, b);
  const double shifted = std::max(ComputeCorrelation(a.subspan(1), b.first(b.size() - 1)),
                                  ComputeCorrelation(b.subspan(1), a.first(a.size() - 1)));
  return aligned > shifted ? aligned : 0;
}

// Returns the samples of `track` at the ear lag that fits `target` best.
std::span<const float> FitLag(const VoiceTrack& track, size_t channel,
                              std::span<const float> target) {
  std::span<const float> best = track.GetComparedSamples(channel, 0);
  for (size_t lag = 1; lag <= ToSampleCount(kMaxEarCueDelay); ++lag) {
    const std::span<const float> delayed = track.GetComparedSamples(channel, lag);
    if (GetMeanProduct(delayed, target) > GetMeanProduct(best, target)) best = delayed;
  }
  return best;
}

// The manifest does not say which voices have an interaural delay, so the loudest get the lag that
// fits `decoded` best. Fitting every voice of a crowd would match any signal.
Samples BuildReference(const std::map<PlayerId, VoiceTrack>& tracks, size_t channel,
                       std::span<const float> decoded) {
  std::multimap<double, const VoiceTrack*, std::greater<>> tracks_by_power;
  for (const auto& [speaker_id, track] : tracks) {
    const std::span<const float> samples = track.GetComparedSamples(channel, 0);
    tracks_by_power.emplace(GetMeanProduct(samples, samples), &track);
  }
  Samples reference(kComparedSize);
  std::map<const VoiceTrack*, std::span<const float>> fitted_samples;
  for (const auto& [power, track] : tracks_by_power) {
    std::span<const float> samples = track->GetComparedSamples(channel, 0);
    if (fitted_samples.size() < kFittedVoiceCount) {
      // A louder bot who says the same words would otherwise decide this voice's lag.
      Samples target(decoded.begin(), decoded.end());
      for (const auto& [louder, louder_samples] : fitted_samples) {
        if (ComputeCorrelation(louder->GetComparedSamples(channel, 0), samples) >
            kMinSameWordsCorrelation)
          std::ranges::transform(target, louder_samples, target.begin(), std::minus{});
      }
      samples = fitted_samples[track] = FitLag(*track, channel, target);
    }
    std::ranges::transform(reference, samples, reference.begin(), std::plus{});
  }
  return reference;
}

}  // namespace

void CheckAgainstReferenceMix(const SpeechClips& speech, std::span<const StoredMix> excerpt,
                              ViolationLog& log) {
  AudioDecoder decoder(2, kComparisonRate);
  std::map<PlayerId, VoiceTrack> tracks;
  StereoSamples decoded;
  for (const auto& [mix, payload] : excerpt) {
    const size_t length = ToSampleCount(mix.duration);
    for (const MixedFrame& frame : mix.frames) {
      tracks[frame.entry.speaker_id].RenderEntry(speech, frame.entry, decoded[0].size(), length);
    }
    Samples interleaved(2 * length);
    if (decoder.Decode(payload, interleaved).size() != interleaved.size()) {
      return log.AddViolation({Violation::kWrongSamples, "undecodable"},
                              "listener {}: the mix of {} does not decode to {} of audio",
                              mix.listener_id, mix.mix_time, mix.duration);
    }
    for (size_t index = 0; index < interleaved.size(); ++index)
      decoded[index % 2].push_back(interleaved[index]);
  }

  StereoSamples reference;
  double peak = kLimiterCeiling;
  for (const size_t channel : {0, 1}) {
    decoded[channel].resize(kExcerptSize);
    reference[channel] =
        BuildReference(tracks, channel, std::span(decoded[channel]).last(kComparedSize));
    for (const double sample : reference[channel]) peak = std::max(peak, std::abs(sample));
  }
  const double min_level_db = 20 * std::log10(kLimiterCeiling / peak) - kMaxLevelErrorDb;
  for (const size_t channel : {0, 1}) {
    const std::span<const float> actual = std::span(decoded[channel]).last(kComparedSize);
    const double power = GetMeanProduct(actual, actual);
    const double reference_power = GetMeanProduct(reference[channel], reference[channel]);
    const double correlation = ComputeCorrelation(actual, reference[channel]);
    // Where CELT lacks the bits for a band's waveform, it still preserves the band's energy.
    const double envelope_correlation =
        CorrelateEnvelopes(ComputeEnvelope(actual), ComputeEnvelope(reference[channel]));
    const bool is_similar =
        correlation >= kMinCorrelation || envelope_correlation >= kMinEnvelopeCorrelation;
    const double level_db = 10 * std::log10(power / reference_power);
    if (is_similar && min_level_db <= level_db && level_db <= kMaxLevelErrorDb) continue;
    const PlayedMix& last = excerpt.back().mix;
    log.AddViolation(
        {Violation::kWrongSamples, "reference_mix"},
        "listener {}: in channel {}, the mixes of {} voices up to {} have correlation "
        "{:.2f} (envelope {:.2f}) and level {:+.1f} dB against a reference of RMS {:.5f}",
        last.listener_id, channel, tracks.size(), last.mix_time, correlation, envelope_correlation,
        level_db, std::sqrt(reference_power));
  }
}

}  // namespace localemix
