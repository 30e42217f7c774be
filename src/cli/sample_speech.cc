#include "cli/sample_speech.h"

#include <fmt/format.h>
#include <sys/mman.h>

#include <numeric>

#include "cli/audio_file.h"
#include "net/file_descriptor.h"
#include "protocol/media.h"
#include "server/process/child_process.h"

namespace localemix {
namespace {

constexpr double kSpeechRms = 1000.0 / 32768;

struct Utterance {
  const char* voice;
  const char* text;
};
constexpr Utterance kUtterances[] = {
    {"en-us", "Two riders are coming over the bridge, so stay behind the wall until they pass."},
    {"en-gb+f3", "I found the lantern in the old mill. Does anybody still need oil for theirs?"},
    {"en-gb-scotland",
     "The concert starts in five minutes, and the north gate is the quickest way in."},
    {"en-us+f2", "Wait for me at the fountain. I have to sell these boots before we leave town."},
    {"en-029+m3", "Follow the river until you see the tower, then turn left and climb the hill."},
};

// Resamples linearly to whole frames at kSampleRate, with the level kSpeechRms.
std::vector<float> NormalizeSpeech(std::span<const float> input, int input_rate) {
  const double energy = std::inner_product(input.begin(), input.end(), input.begin(), 0.0);
  const double gain = kSpeechRms / std::sqrt(energy / input.size());
  const double step = static_cast<double>(input_rate) / kSampleRate;
  const auto frame_count = static_cast<size_t>((input.size() - 1) / step) / kFrameSamples;
  std::vector<float> output(frame_count * kFrameSamples);
  for (size_t index = 0; index < output.size(); ++index) {
    const auto position = static_cast<size_t>(index * step);
    output[index] = gain * std::lerp(input[position], input[position + 1], index * step - position);
  }
  return output;
}

Result<std::vector<float>> SynthesizeUtterance(const Utterance& utterance) {
  const FileDescriptor file(memfd_create("speech", MFD_CLOEXEC));
  const std::string path = fmt::format("/proc/{}/fd/{}", getpid(), file.GetValue());
  auto synthesizer =
      ChildProcess::Spawn({"espeak-ng", "-v", utterance.voice, "-w", path, utterance.text});
  if (!synthesizer) return MakeError("speech synthesis needs espeak-ng: " + synthesizer.error());
  if (synthesizer->WaitForExit(60s) != 0)
    return MakeError(fmt::format("espeak-ng failed with the voice {}", utterance.voice));

  Result<AudioFileReader> reader = AudioFileReader::Open(path, /*is_looping=*/false);
  if (!reader) return MakeError(reader.error());
  std::vector<float> samples(std::lround(reader->GetSeconds() * reader->GetSampleRate()));
  return reader->ReadSamples(samples).map(
      [&] { return NormalizeSpeech(samples, reader->GetSampleRate()); });
}

}  // namespace

Result<std::vector<std::vector<float>>> SynthesizeSampleSpeech() {
  std::vector<std::vector<float>> clips;
  for (const Utterance& utterance : kUtterances) {
    const Result<std::vector<float>> samples = SynthesizeUtterance(utterance);
    if (!samples) return MakeError(samples.error());
    clips.push_back(*samples);
  }
  return clips;
}

}  // namespace localemix
