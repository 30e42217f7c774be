#pragma once

#include <map>

#include "audio/opus_codec.h"
#include "checker/evidence.h"
#include "checker/run_setup.h"
#include "checker/violation_log.h"

namespace localemix {

// Decodes one listener's consecutive Opus mixes, and compares them with a reference mix that it
// builds from their manifests and the speakers' own frames.
class ReferenceMixCheck {
 public:
  enum class Progress : uint8_t { kCollecting, kInterrupted, kCompared };

  explicit ReferenceMixCheck(const RunSetup& setup);

  // Adds a kWrongSamples if the comparison fails. Call it only until it stops collecting.
  Progress AddMix(const PlayedMix& mix, ViolationLog& log);

 private:
  // Speech has most of its energy below 4 kHz, where the codec also preserves the waveform best.
  static constexpr int kSampleRate = 8000;

  struct Speaker {
    AudioDecoder decoder{1, kSampleRate};
    std::map<uint32_t, std::vector<float>> frames;  // By sequence.
  };

  static size_t ToSampleCount(Duration duration) { return duration * kSampleRate / 1s; }

  std::span<const float> DecodeFrame(const ManifestEntry& entry);
  void AppendReference(const PlayedMix& mix);
  void CompareChannel(const PlayedMix& mix, size_t channel, ViolationLog& log) const;

  const RunSetup& setup_;
  AudioDecoder decoder_{2, kSampleRate};
  std::map<PlayerId, Speaker> speakers_;
  std::vector<float> decoded_;  // Both are interleaved stereo.
  std::vector<float> reference_;
  std::pair<uint32_t, uint32_t> next_mix_;  // Its fencing token and sequence.
  Duration next_play_time_{};
};

}  // namespace localemix
