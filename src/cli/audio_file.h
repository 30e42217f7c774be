#pragma once

// Streaming access to audio files. Every error starts with the file's path.

#include <filesystem>
#include <sndfile.hh>
#include <span>

#include "base/result.h"

namespace localemix {

// Reads any format of libsndfile at 8 to 192 kHz, as mono.
class AudioFileReader {
 public:
  static Result<AudioFileReader> Open(const std::filesystem::path& path, bool is_looping);

  uint32_t GetSampleRate() const { return file_.samplerate(); }
  // Infinite when looping.
  double GetSeconds() const;
  // Pads with silence after the end. Refuses a NaN or an infinity.
  Result<> ReadSamples(std::span<float> samples);

 private:
  AudioFileReader(const std::filesystem::path& path, bool is_looping)
      : path_(path), file_(path_), is_looping_(is_looping) {}

  std::string path_;
  SndfileHandle file_;
  bool is_looping_;
  size_t sample_index_ = 0;
};

// Writes 16-bit stereo. The file is valid after each write.
class WavWriter {
 public:
  static Result<WavWriter> Open(const std::filesystem::path& path, int sample_rate);

  // Fails once the file reaches the limit of the format, 4 GiB.
  Result<> WriteSamples(std::span<const float> interleaved_samples);

 private:
  WavWriter(const std::filesystem::path& path, int sample_rate)
      : path_(path), file_(path_, SFM_WRITE, SF_FORMAT_WAV | SF_FORMAT_PCM_16, 2, sample_rate) {}

  std::string path_;
  SndfileHandle file_;
};

}  // namespace localemix
