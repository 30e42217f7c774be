#include "loadtest/speech_synthesis.h"

#include "cli/sample_speech.h"
#include "codec/opus_codec.h"

namespace localemix {
namespace {

std::vector<Bytes> EncodeFrames(std::span<const float> samples) {
  AudioEncoder encoder;
  std::array<uint8_t, kMaxVoicePayloadSize> buffer{};
  std::vector<Bytes> frames;
  for (; !samples.empty(); samples = samples.subspan(kFrameSamples)) {
    const ByteView frame = encoder.Encode(samples.first(kFrameSamples), buffer);
    frames.emplace_back(frame.begin(), frame.end());
  }
  return frames;
}

}  // namespace

Result<SpeechClips> SynthesizeSpeechClips() {
  return SynthesizeSampleSpeech().map([](const std::vector<std::vector<float>>& clips) {
    SpeechClips speech;
    for (const std::vector<float>& clip : clips) speech.clips.push_back(EncodeFrames(clip));
    return speech;
  });
}

}  // namespace localemix
