#pragma once

#include <ostream>

#include "base/random.h"
#include "protocol/media.h"

namespace localemix {

// How a game calls localemix_push_microphone or localemix_pull_mix.
struct DeviceFormat {
  int sample_rate = kSampleRate;
  size_t block_size = 480;
  size_t min_block_size = block_size;  // Sizes are uniform from this to `block_size`.
  // A block's call is due when its first sample is, instead of its last. For output only.
  bool is_called_at_block_start = false;
  Duration batch_period = 1us;  // Calls wait for a multiple of this, as for a game's next frame.
  Duration jitter{};            // A uniform extra delay of each call.
  double drift = 0;

  friend std::ostream& operator<<(std::ostream& stream, const DeviceFormat& format) {
    return stream << format.min_block_size << " to " << format.block_size << " samples at "
                  << format.sample_rate << " Hz, batch_period " << format.batch_period.count()
                  << " us, is_called_at_block_start " << format.is_called_at_block_start;
  }
};

// The schedule of an audio device's calls. Its sample 0 is at the elapsed time 0.
class VirtualDevice {
 public:
  VirtualDevice(const DeviceFormat& format, uint64_t seed) : format_(format), random_(seed) {}

  // Skips the samples before `time`.
  void Start(Duration time) {
    first_index_ = ToIndex(time);
    block_size_ = 0;
    call_time_ = time;
    AdvanceBlock();
  }
  void Stop() { call_time_ = 1000h; }
  // The blocks that are due before `time` are all delivered then.
  void StallUntil(Duration time) { call_time_ = time; }

  void AdvanceBlock() {
    first_index_ += block_size_;
    block_size_ =
        format_.min_block_size + random_() % (format_.block_size - format_.min_block_size + 1);
    const size_t due_index = first_index_ + (format_.is_called_at_block_start ? 0 : block_size_);
    const Duration due_time =
        FromMilliseconds(1000 * static_cast<double>(due_index) / GetTrueRate() +
                         ToMilliseconds(format_.jitter) * random_.DrawFraction());
    const Duration period = format_.batch_period;
    call_time_ = std::max(call_time_, (due_time + period - 1us) / period * period);
  }

  // These three describe the next block.
  Duration GetCallTime() const { return call_time_; }
  size_t GetFirstIndex() const { return first_index_; }
  size_t GetBlockSize() const { return block_size_; }

  int GetSampleRate() const { return format_.sample_rate; }
  size_t ToIndex(Duration time) const {
    return static_cast<size_t>(ToMilliseconds(time) / 1000 * GetTrueRate());
  }

 private:
  double GetTrueRate() const { return format_.sample_rate * (1 + format_.drift); }

  DeviceFormat format_;
  Random random_;
  size_t first_index_ = 0;
  size_t block_size_ = 0;
  Duration call_time_{};
};

}  // namespace localemix
