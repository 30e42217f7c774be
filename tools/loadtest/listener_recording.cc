#include "loadtest/listener_recording.h"

#include "cli/audio_file.h"
#include "sdk/playout_renderer.h"
#include "workload/trace_lookup.h"

namespace localemix {
namespace {

constexpr size_t kMaxCandidates = 500;
constexpr int kSampleCount = 50;
constexpr float kCloseDistance = 15;  // Metres.

std::vector<Vector3> FindTalkerPositions(const Trace& trace, Duration time) {
  std::vector<Vector3> positions;
  for (const TracePlayer& player : trace.players) {
    const std::optional<Vector3> position = FindPosition(player, time);
    if (position && IsTalking(player, time)) positions.push_back(*position);
  }
  return positions;
}

}  // namespace

PlayerId SelectRecordedListener(const Trace& trace) {
  std::vector<int> scores(std::min(trace.players.size(), kMaxCandidates));
  for (int sample = 0; sample < kSampleCount; ++sample) {
    const Duration time = trace.duration * sample / kSampleCount;
    const std::vector<Vector3> talkers = FindTalkerPositions(trace, time);
    for (size_t index = 0; index < scores.size(); ++index) {
      const std::optional<Vector3> position = FindPosition(trace.players[index], time);
      if (!position || IsTalking(trace.players[index], time)) continue;
      scores[index] += std::any_of(talkers.begin(), talkers.end(), [&](Vector3 talker) {
        return GetLength(talker - *position) < kCloseDistance;
      });
    }
  }
  return trace.players[std::max_element(scores.begin(), scores.end()) - scores.begin()].id;
}

Result<> WriteListenerRecording(std::span<const RecordedMix> mixes, Duration end_time,
                                const std::filesystem::path& path) {
  Result<WavWriter> writer = WavWriter::Open(path, kSampleRate);
  if (!writer) return MakeError(writer.error());
  const auto renderer = std::make_unique<PlayoutRenderer>();
  std::array<float, kOutputChannels * kFrameSamples> samples{};
  auto mix = mixes.begin();
  for (Duration time{}; time < end_time; time += kFrameDuration) {
    for (; mix != mixes.end() && mix->play_time < time + kFrameDuration; ++mix) {
      renderer->EnqueueMix({.play_time = TimePoint{mix->play_time},
                            .fencing_token = mix->fencing_token,
                            .duration = mix->duration,
                            .payload = mix->payload,
                            .overlap = mix->overlap});
    }
    renderer->RenderSamples(samples);
    LOCALEMIX_RETURN_IF_ERROR(writer->WriteSamples(samples));
  }
  return {};
}

}  // namespace localemix
