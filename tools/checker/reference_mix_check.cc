#include "checker/reference_mix_check.h"

#include <cmath>
#include <map>

#include "audio/opus_codec.h"
#include "audio/segment.h"

namespace localemix {
namespace {

// Speech has most of its energy below 4 kHz, where the codec also preserves the waveform best.
constexpr int kComparisonRate = 8000;
// Decoders that start in mid-stream need this long to converge.
constexpr Duration kWarmUp = 160ms;
constexpr double kMinCorrelation = 0.5;
constexpr double kMaxLevelErrorDb = 4;
constexpr double kNoiseFloor = 1e-4;     // RMS. Levels below it are equal.
constexpr double kLimiterCeiling = 0.7;  // The limiter scales a higher peak down to this.

size_t ToSampleCount(Duration duration) { return duration * kComparisonRate / 1s; }

class ReferenceMixer {
 public:
  explicit ReferenceMixer(const SpeechClips& speech) : speech_(speech) {}

  // Adds the manifest's segments to the interleaved stereo `output`.
  void RenderMix(const PlayedMix& mix, std::span<float> output) {
    std::vector<float> segment(output.size() / 2);
    for (const MixedFrame& frame : mix.frames) {
      const ManifestEntry& entry = frame.entry;
      RenderSegment(DecodeFrame(entry), entry.part_index, static_cast<Blend>(entry.blend), segment);
      for (size_t index = 0; index < segment.size(); ++index) {
        output[2 * index] += segment[index] * entry.gain_left;
        output[2 * index + 1] += segment[index] * entry.gain_right;
      }
    }
  }

 private:
  struct Speaker {
    AudioDecoder decoder{1, kComparisonRate};
    std::map<uint32_t, std::vector<float>> frames;  // By sequence.
  };

  std::span<const float> DecodeFrame(const ManifestEntry& entry) {
    Speaker& speaker = speakers_[entry.speaker_id];
    std::vector<float>& samples = speaker.frames[entry.sequence];
    if (samples.empty()) {
      samples.resize(ToSampleCount(kFrameDuration));
      speaker.decoder.Decode(speech_.GetFrame(entry.speaker_id, entry.sequence), samples);
    }
    return samples;
  }

  const SpeechClips& speech_;
  std::map<PlayerId, Speaker> speakers_;
};

struct ChannelComparison {
  double correlation = -1;  // The highest at any lag that the codec and the ear cues can cause.
  double level_db = 0;
  double reference_rms = 0;
};

ChannelComparison CompareChannel(std::span<const float> decoded, std::span<const float> reference,
                                 size_t channel) {
  const size_t min_lag = ToSampleCount(kCodecLookAhead);
  const size_t max_lag = ToSampleCount(kCodecLookAhead + kMaxEarCueDelay);
  const size_t first = 2 * ToSampleCount(kWarmUp) + channel;
  const size_t end = reference.size() - 2 * max_lag;
  const auto get_mean_product = [&](std::span<const float> a, std::span<const float> b) {
    double sum = 0;
    for (size_t index = first; index < end; index += 2) sum += a[index] * b[index];
    return 2 * sum / (end - first) + kNoiseFloor * kNoiseFloor;
  };
  const double reference_power = get_mean_product(reference, reference);
  ChannelComparison best;
  for (size_t lag = min_lag; lag <= max_lag; ++lag) {
    const std::span<const float> aligned = decoded.subspan(2 * lag);
    const double power = get_mean_product(aligned, aligned);
    const double correlation =
        get_mean_product(reference, aligned) / std::sqrt(reference_power * power);
    if (correlation < best.correlation) continue;
    best = {correlation, 10 * std::log10(power / reference_power), std::sqrt(reference_power)};
  }
  return best;
}

}  // namespace

void CheckAgainstReferenceMix(const SpeechClips& speech, std::span<const StoredMix> excerpt,
                              ViolationLog& log) {
  AudioDecoder decoder(2, kComparisonRate);
  ReferenceMixer mixer(speech);
  std::vector<float> decoded;
  std::vector<float> reference;
  for (const auto& [mix, payload] : excerpt) {
    const size_t size = 2 * ToSampleCount(mix.duration);
    decoded.resize(decoded.size() + size);
    reference.resize(decoded.size());
    mixer.RenderMix(mix, std::span(reference).last(size));
    if (decoder.Decode(payload, std::span(decoded).last(size)).size() != size) {
      return log.AddViolation({Violation::kWrongSamples, "undecodable"},
                              "listener {}: the mix of {} does not decode to {} of audio",
                              mix.listener_id, mix.mix_time, mix.duration);
    }
  }

  const auto [minimum, maximum] = std::ranges::minmax(reference);
  const double limiter_db =
      20 * std::log10(std::max(1.0, std::max(-minimum, maximum) / kLimiterCeiling));
  for (const size_t channel : {0, 1}) {
    const auto [correlation, level_db, reference_rms] = CompareChannel(decoded, reference, channel);
    if (correlation >= kMinCorrelation && level_db <= kMaxLevelErrorDb &&
        level_db >= -kMaxLevelErrorDb - limiter_db) {
      continue;
    }
    const PlayedMix& last = excerpt.back().mix;
    log.AddViolation({Violation::kWrongSamples, "reference_mix"},
                     "listener {}: in channel {}, the mixes of {} voices up to {} have correlation "
                     "{:.2f} and level {:+.1f} dB against a reference of RMS {:.5f}",
                     last.listener_id, channel, last.frames.size(), last.mix_time, correlation,
                     level_db, reference_rms);
  }
}

}  // namespace localemix
