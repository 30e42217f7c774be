#include "sdk/frame_pacer.h"

#include <algorithm>
#include <span>

#include "protocol/media.h"

namespace localemix {
namespace {

constexpr Duration kMaxFrameAge = 1s + kFrameDuration;  // The C API refuses longer blocks.

// The largest value is ignored, so that one hitch of the game does not delay later frames.
Duration FindSecondLargest(std::span<const Duration> values) {
  Duration largest{};
  Duration second_largest{};
  for (const Duration value : values) {
    second_largest = std::max(second_largest, std::min(value, largest));
    largest = std::max(largest, value);
  }
  return second_largest;
}

}  // namespace

void FramePacer::AddBlock(Duration block_duration, Duration frame_age) {
  block_durations_[block_count_ % kHistorySize] = block_duration;
  frame_ages_[block_count_ % kHistorySize] = frame_age;
  if (++block_count_ == 1) return;

  // If block sizes vary, a larger one than any so far is likely, above all after few blocks.
  const std::span durations(block_durations_.data(), std::min(block_count_, kHistorySize));
  const Duration spread = FindSecondLargest(durations) - std::ranges::min(durations);
  const Duration headroom = spread / 4 + 8 * spread / std::ssize(durations);
  const Duration required_age = FindSecondLargest(frame_ages_);
  const Duration target_age = std::min(required_age + headroom, kMaxFrameAge);
  if (send_age_ < required_age + headroom / 2 || send_age_ > target_age + spread ||
      target_age == kMaxFrameAge)
    send_age_ = target_age;
}

}  // namespace localemix
