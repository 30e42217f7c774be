#include "benchmarks/mixing/speech.h"

#include <fmt/format.h>

#include <numbers>
#include <set>
#include <sndfile.hh>

#include "codec/opus_codec.h"
#include "dsp/spatializer.h"
#include "sdk/resampler.h"

namespace localemix {
namespace {

constexpr size_t kFrameCount = 1000;
constexpr size_t kFramesPerPosition = 100;
constexpr float kSpeechRms = 0.05F;

std::vector<float> ReadFirstChannel(SndfileHandle& file) {
  Resampler resampler(1, file.samplerate(), kSampleRate);
  std::vector<float> samples;
  std::vector<float> input(file.channels());
  std::array<float, 8> output{};
  while (file.readf(input.data(), 1) == 1) {
    std::span<const float> unread(input.data(), 1);
    std::span<float> unused = output;
    resampler.ConvertSamples(unread, unused);
    samples.insert(samples.end(), output.begin(), output.end() - unused.size());
  }
  return samples;
}

Result<std::vector<float>> ReadDirectory(const std::filesystem::path& directory) {
  const std::set<std::filesystem::path> paths(std::filesystem::directory_iterator{directory},
                                              std::filesystem::directory_iterator{});
  std::vector<float> samples;
  for (const std::filesystem::path& path : paths) {
    SndfileHandle file(path.c_str());
    if (file.error() != 0 || file.samplerate() < 44100 || file.samplerate() > 96000) continue;
    const std::vector<float> recording = ReadFirstChannel(file);
    samples.insert(samples.end(), recording.begin(), recording.end());
    if (samples.size() < kFrameCount * kFrameSamples) continue;
    samples.resize(kFrameCount * kFrameSamples);
    return samples;
  }
  return MakeError(fmt::format("{}: has {} s of audio at 44.1 to 96 kHz, expected at least 20",
                               directory.string(), samples.size() / kSampleRate));
}

std::vector<Bytes> EncodeClip(std::span<const float> samples, const EncoderSettings& settings) {
  AudioEncoder encoder(settings);
  std::vector<Bytes> frames(kFrameCount, Bytes(kMaxVoicePayloadSize));
  for (size_t index = 0; index < kFrameCount; ++index) {
    const std::span frame = samples.subspan(index * kFrameSamples, kFrameSamples);
    frames[index].resize(encoder.Encode(frame, frames[index]).size());
  }
  return frames;
}

struct EarResponse {
  float gain = 0;
  size_t delay = 0;  // In samples at 24 kHz.
};

std::array<EarResponse, 2> DrawPosition(Random& random) {
  constexpr double kMaxDelay = 15;
  const double distance = 1 + 34 * random.DrawFraction();
  const double angle = 2 * std::numbers::pi * random.DrawFraction();
  PositionArrays positions;
  positions.Resize(kBlockColumns);
  positions.x[0] = static_cast<float>(distance * std::cos(angle));
  positions.y[0] = static_cast<float>(distance * std::sin(angle));
  GainJob job{.heard = {{1}}};
  ComputeGains({{}, positions, positions}, job);
  const double delay = kMaxDelay * std::cos(angle);
  return {{{job.float_gains[0].gains[0], static_cast<size_t>(std::max(delay, 0.0))},
           {job.float_gains[0].gains[1], static_cast<size_t>(std::max(-delay, 0.0))}}};
}

}  // namespace

Result<Recordings> LoadRecordings(std::span<const std::filesystem::path> directories) {
  Recordings recordings;
  for (const std::filesystem::path& directory : directories) {
    if (!is_directory(directory)) return MakeError(directory.string() + ": is not a directory");
    Result<std::vector<float>> samples = ReadDirectory(directory);
    if (!samples) return MakeError(samples.error());
    const float gain = kSpeechRms / std::sqrt(ComputeMeanSquare(*samples));
    for (float& sample : *samples) sample *= gain;
    recordings.push_back(std::move(*samples));
  }
  return recordings;
}

SpeechClips EncodeSpeech(const Recordings& recordings, const EncoderSettings& settings) {
  SpeechClips speech;
  for (const std::vector<float>& samples : recordings)
    speech.clips.push_back(EncodeClip(samples, settings));
  return speech;
}

std::vector<float> MixSpeech(const SpeechClips& speech, size_t voice_count, int sample_rate) {
  std::vector<float> frame(kFrameDuration * sample_rate / 1s);
  std::vector<float> mix(2 * (kFrameCount + 1) * frame.size());
  Random random(voice_count);
  for (size_t voice = 0; voice < voice_count; ++voice) {
    AudioDecoder decoder(1, sample_rate);
    std::array<EarResponse, 2> ears;
    for (size_t sequence = 0; sequence < kFrameCount; ++sequence) {
      if (sequence % kFramesPerPosition == 0) ears = DrawPosition(random);
      const PlayerId speaker_id{voice + sequence / kFramesPerPosition};
      decoder.Decode(speech.GetFrame(speaker_id, sequence), frame);
      for (size_t ear = 0; ear < 2; ++ear) {
        const size_t offset = sequence * frame.size() + ears[ear].delay * sample_rate / 24000;
        for (size_t index = 0; index < frame.size(); ++index) {
          mix[2 * (offset + index) + ear] += ears[ear].gain * frame[index];
        }
      }
    }
  }
  mix.resize(2 * kFrameCount * frame.size());
  return mix;
}

}  // namespace localemix
