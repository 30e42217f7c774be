#pragma once

#include <bitset>
#include <cstdint>

namespace localemix {

// Accepts each packet number at most once, and none that is `Size` or more below the highest.
template <size_t Size>
class BasicReplayWindow {
 public:
  // Call only for an authenticated packet.
  [[nodiscard]] bool AcceptNumber(uint64_t number) {
    if (number >= end_) {
      if (number - end_ >= Size) {
        seen_.reset();
        end_ = number;
      }
      for (; end_ <= number; ++end_) seen_[end_ % Size] = false;
    } else if (end_ - number > Size || seen_[number % Size]) {
      return false;
    }
    seen_[number % Size] = true;
    return true;
  }

  // False for a number below the window too.
  bool HasNumber(uint64_t number) const {
    return number < end_ && end_ - number <= Size && seen_[number % Size];
  }
  bool IsHighestNumber(uint64_t number) const { return number + 1 == end_; }

 private:
  uint64_t end_ = 0;  // One past the highest accepted number.
  std::bitset<Size> seen_;
};

using ReplayWindow = BasicReplayWindow<256>;

}  // namespace localemix
