#include "cli/audio_file.h"

#include <fmt/core.h>

#include <cmath>
#include <numeric>
#include <vector>

namespace localemix {
namespace {

constexpr int kMinSampleRate = 8000;
constexpr int kMaxSampleRate = 192000;
constexpr int64_t kMaxWavFrames = 1'070'000'000;

}  // namespace

Result<AudioFileReader> AudioFileReader::Open(const std::filesystem::path& path, bool is_looping) {
  AudioFileReader reader(path, is_looping);
  const SndfileHandle& file = reader.file_;
  if (file.error() != SF_ERR_NO_ERROR)
    return MakeError(fmt::format("{}: {}", reader.path_, file.strError()));
  if (file.samplerate() < kMinSampleRate || file.samplerate() > kMaxSampleRate) {
    return MakeError(fmt::format("{}: sample rate {} Hz: expected {} to {}", reader.path_,
                                 file.samplerate(), kMinSampleRate, kMaxSampleRate));
  }
  if (file.frames() == 0) return MakeError(reader.path_ + ": the file has 0 samples");
  return reader;
}

double AudioFileReader::GetSeconds() const {
  return is_looping_ ? INFINITY : static_cast<double>(file_.frames()) / file_.samplerate();
}

Result<> AudioFileReader::ReadSamples(std::span<float> samples) {
  std::vector<float> frame(file_.channels());
  const auto read_frame = [&] { return file_.readf(frame.data(), 1) == 1; };
  for (float& sample : samples) {
    const bool has_frame =
        read_frame() || (is_looping_ && file_.seek(0, SEEK_SET) == 0 && read_frame());
    if (file_.error() != SF_ERR_NO_ERROR)
      return MakeError(fmt::format("{}: {}", path_, file_.strError()));
    sample =
        has_frame ? std::reduce(frame.begin(), frame.end()) / static_cast<float>(frame.size()) : 0;
    if (!std::isfinite(sample))
      return MakeError(fmt::format("{}: sample {} is {}", path_, sample_index_, sample));
    ++sample_index_;
  }
  return {};
}

Result<WavWriter> WavWriter::Open(const std::filesystem::path& path, int sample_rate) {
  WavWriter writer(path, sample_rate);
  if (writer.file_.error() != SF_ERR_NO_ERROR)
    return MakeError(fmt::format("{}: {}", writer.path_, writer.file_.strError()));
  writer.file_.command(SFC_SET_UPDATE_HEADER_AUTO, nullptr, SF_TRUE);
  return writer;
}

Result<> WavWriter::WriteSamples(std::span<const float> interleaved_samples) {
  if (file_.frames() >= kMaxWavFrames) return MakeError(path_ + ": a WAV file holds at most 4 GiB");
  const sf_count_t count = std::ssize(interleaved_samples);
  if (file_.write(interleaved_samples.data(), count) != count)
    return MakeError(fmt::format("{}: {}", path_, file_.strError()));
  return {};
}

}  // namespace localemix
