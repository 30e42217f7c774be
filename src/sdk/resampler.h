#pragma once

#include <cstddef>
#include <span>
#include <vector>

namespace localemix {

// A streaming windowed-sinc resampler whose ratio may change at any sample. Samples are
// interleaved, and a frame holds one sample of each channel. Only the constructor allocates.
class Resampler {
 public:
  static constexpr size_t kMaxInputFrames = 256;

  // A step is the number of input frames for each output frame. Later steps stay within 1% of
  // `nominal_step`, which is between 1/3 and 3.
  Resampler(size_t channel_count, double nominal_step);

  // Appends at most kMaxInputFrames. Call only once ProduceOutput has exhausted earlier input.
  void AppendInput(std::span<const float> input);
  // Fills as much of `output` as the input allows, and returns the part that remains.
  std::span<float> ProduceOutput(double step, std::span<float> output);

  // The frames to append before a positive `output_frame_count` can be produced.
  size_t CountMissingFrames(double step, size_t output_frame_count) const;
  // Input frames from the position of the next output frame until the end of the input.
  double GetLag() const;

 private:
  size_t tap_count_;
  std::vector<float> kernels_;                // `tap_count_` coefficients for each phase.
  std::vector<std::vector<float>> channels_;  // The buffered input.
  size_t frame_count_;                        // Valid frames in `channels_`.
  double offset_ = 0;                         // Of the next output's first tap in `channels_`.
};

}  // namespace localemix
