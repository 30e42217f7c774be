#pragma once

// The precomputed parts of the transforms in dct-inl.h and mdct-inl.h.

#include <array>
#include <vector>

namespace localemix::celt {

inline constexpr int kMdctOverlap = 120;
inline constexpr int kMaxMdctSize = 960;

// A DCT-IV of size N is a complex FFT of size N / 2 = 15 * 2^k between two rotations. The factors
// are coprime, so permuting the indices (Good and Thomas) replaces the twiddles between them.
struct DctPlan {
  static constexpr int kRowCount = 15;

  struct Element {
    int index = 0;  // Of the real part. The imaginary part is at N - 1 - index.
    float cosine = 0;
    float sine = 0;
  };

  std::vector<Element> inputs;   // Column by column.
  std::vector<Element> outputs;  // Row by row.
};

// `size` is 60, 120, 240, 480 or 960.
const DctPlan& GetDctPlan(int size);

// The rising half of the window (RFC 6716, section 4.3.7).
// `overlap` is kMdctOverlap, or half of that at 24 kHz.
const std::vector<float>& GetMdctWindow(int overlap = kMdctOverlap);

}  // namespace localemix::celt
