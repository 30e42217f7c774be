#pragma once

#include <cstdint>

namespace localemix {

// A bijective 64-bit hash (the SplitMix64 finalizer), identical on every platform.
constexpr uint64_t HashInteger(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xBF58476D1CE4E5B9ULL;
  value = (value ^ (value >> 27)) * 0x94D049BB133111EBULL;
  return value ^ (value >> 31);
}

// A seeded generator with 8 bytes of state, usable with <random>. Not for secrets.
class Random {
 public:
  using result_type = uint64_t;

  explicit Random(uint64_t seed) : state_(HashInteger(seed)) {}

  uint64_t operator()() { return HashInteger(state_ += 0x9E3779B97F4A7C15ULL); }
  // Uniform in [0, 1).
  double DrawFraction() { return static_cast<double>((*this)() >> 11) * 0x1p-53; }

  static constexpr uint64_t min() { return 0; }           // NOLINT(readability-identifier-naming)
  static constexpr uint64_t max() { return UINT64_MAX; }  // NOLINT(readability-identifier-naming)

 private:
  uint64_t state_;
};

}  // namespace localemix
