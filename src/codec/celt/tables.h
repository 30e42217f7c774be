#pragma once

// The constants of CELT's format (RFC 6716, section 4.3), for frames of 5, 10 and 20 ms.
//
// A `size_shift` (the RFC's LM) of 1, 2 or 3 means a frame of 120 << size_shift bins.
// Every `budget` and `cost` is in eighths of a bit.

#include <array>
#include <cstdint>

namespace localemix::celt {

inline constexpr int kBandCount = 21;
inline constexpr int kBitCost = 8;
inline constexpr int kMaxFineBits = 8;

// The first bin of each band at a size_shift of 0, where a bin is 200 Hz wide.
inline constexpr uint8_t kBandEdges[kBandCount + 1] = {0,  1,  2,  3,  4,  5,  6,  7,  8,  10, 12,
                                                       14, 16, 20, 24, 28, 34, 40, 48, 60, 78, 100};

constexpr int GetBandWidth(int band) { return kBandEdges[band + 1] - kBandEdges[band]; }

inline constexpr int kMaxBandSize = GetBandWidth(kBandCount - 1) << 3;

// log2(GetBandWidth(band)) as a cost.
inline constexpr uint8_t kLogBandWidths[kBandCount] = {0, 0,  0,  0,  0,  0,  0,  0,  8,  8, 8,
                                                       8, 16, 16, 16, 21, 21, 24, 29, 34, 36};

// A band's energy is coded as log2 of its norm, less this mean. Full scale is 32768.
inline constexpr float kMeanEnergies[kBandCount] = {
    6.4375, 6.25,  5.75,  5.3125, 5.0625, 4.8125, 4.5,   4.375, 4.875,  4.6875, 4.5625,
    4.4375, 4.875, 4.625, 4.3125, 4.5,    4.375,  4.625, 4.75,  4.4375, 3.75};

// The distribution of each band's coarse energy residual, in units of 1/256.
struct LaplaceModel {
  uint8_t zero_probabilities[kBandCount];
  uint8_t decays[kBandCount];
};

// Indexed by size_shift - 1, like the coefficients of the prediction that follow.
inline constexpr LaplaceModel kInterModels[3] = {
    {{83,  84,  88,  86,  87,  90,  93,  93,  109, 114, 117,
      117, 143, 145, 146, 162, 165, 178, 189, 190, 177},
     {78, 81, 75, 74, 71, 73, 74, 74, 40, 36, 34, 34, 17, 18, 19, 12, 10, 7, 6, 8, 9}},
    {{61,  93,  105, 107, 110, 116, 113, 112, 124, 132, 136,
      140, 155, 159, 158, 170, 177, 187, 192, 175, 159},
     {90, 60, 42, 41, 45, 38, 38, 38, 26, 27, 19, 20, 14, 16, 18, 13, 10, 8, 6, 9, 10}},
    {{42,  96,  108, 111, 117, 123, 120, 119, 127, 134, 139,
      147, 152, 158, 154, 166, 173, 184, 184, 150, 139},
     {121, 66, 43, 40, 44, 32, 36, 33, 33, 34, 21, 23, 20, 25, 26, 21, 16, 13, 10, 13, 15}},
};
inline constexpr LaplaceModel kIntraModels[3] = {
    {{23, 54, 63, 66, 69, 74, 71, 73, 78, 86, 92, 93, 102, 103, 104, 117, 123, 138, 133, 97, 77},
     {178, 115, 102, 98, 99, 89, 91, 91, 89, 80, 66, 64, 59, 60, 60, 52, 44, 35, 31, 38, 45}},
    {{21, 59, 71, 75, 84, 91, 88, 87, 92, 98, 105, 107, 115, 114, 112, 129, 132, 150, 140, 98, 77},
     {178, 110, 86, 85, 83, 66, 73, 72, 75, 72, 58, 54, 52, 55, 56, 51, 40, 33, 29, 35, 42}},
    {{22,  63,  74,  84,  92,  103, 96,  96,  101, 107, 113,
      118, 125, 118, 117, 135, 137, 157, 145, 97,  77},
     {178, 114, 82, 83, 82, 62, 72, 67, 73, 72, 55, 52, 52, 52, 55, 49, 39, 32, 29, 33, 40}},
};
inline constexpr float kInterAlphas[3] = {26112 / 32768.0, 21248 / 32768.0, 16384 / 32768.0};
inline constexpr float kInterBetas[3] = {22282 / 32768.0, 12124 / 32768.0, 6554 / 32768.0};
inline constexpr float kIntraBeta = 4915 / 32768.0;

// The static allocation of each band at each quality level, in 1/32 bit for each bin.
inline constexpr int kQualityLevelCount = 11;
alignas(64) inline constexpr int32_t kStaticAllocation[kBandCount][16] = {
    {0, 90, 110, 118, 126, 134, 144, 152, 162, 172, 200},
    {0, 80, 100, 110, 119, 127, 137, 145, 155, 165, 200},
    {0, 75, 90, 103, 112, 120, 130, 138, 148, 158, 200},
    {0, 69, 84, 93, 104, 114, 124, 132, 142, 152, 200},
    {0, 63, 78, 86, 95, 103, 113, 123, 133, 143, 200},
    {0, 56, 71, 80, 89, 97, 107, 117, 127, 137, 200},
    {0, 49, 65, 75, 83, 91, 101, 111, 121, 131, 200},
    {0, 40, 58, 70, 78, 85, 95, 105, 115, 125, 200},
    {0, 34, 51, 65, 72, 78, 88, 98, 108, 118, 198},
    {0, 29, 45, 59, 66, 72, 82, 92, 102, 112, 193},
    {0, 20, 39, 53, 60, 66, 76, 86, 96, 106, 188},
    {0, 18, 32, 47, 54, 60, 70, 80, 90, 100, 183},
    {0, 10, 26, 40, 47, 54, 64, 74, 84, 94, 178},
    {0, 0, 20, 31, 39, 47, 57, 67, 77, 87, 173},
    {0, 0, 12, 23, 32, 41, 51, 61, 71, 81, 168},
    {0, 0, 0, 15, 25, 35, 45, 55, 65, 75, 163},
    {0, 0, 0, 4, 17, 29, 39, 49, 59, 69, 158},
    {0, 0, 0, 0, 12, 23, 33, 43, 53, 63, 153},
    {0, 0, 0, 0, 1, 16, 26, 36, 46, 56, 148},
    {0, 0, 0, 0, 0, 10, 15, 20, 30, 45, 129},
    {0, 0, 0, 0, 0, 1, 1, 1, 1, 20, 104},
};

// The largest useful budget of each band, indexed by channel_count - 1 and size_shift - 1.
inline constexpr int16_t kBandCaps[2][3][kBandCount] = {
    {
        {112, 112, 112, 112, 112, 112, 112, 112,  249,  249, 249,
         249, 514, 514, 514, 741, 741, 944, 1212, 1152, 1122},
        {249, 249,  249,  249,  249,  249,  249,  249,  514,  514, 514,
         514, 1028, 1028, 1028, 1482, 1482, 1888, 2424, 2322, 2266},
        {514,  514,  514,  514,  514,  514,  514,  514,  1028, 1028, 1028,
         1028, 2064, 2064, 2064, 2976, 2976, 3792, 4872, 4644, 4532},
    },
    {
        {304, 304,  304,  304,  304,  304,  304,  304,  542,  542, 542,
         542, 1072, 1072, 1072, 1542, 1542, 1952, 2484, 2340, 2288},
        {542,  542,  542,  542,  542,  542,  542,  542,  1072, 1072, 1072,
         1072, 2120, 2120, 2120, 3024, 3024, 3840, 4920, 4680, 4576},
        {1072, 1072, 1072, 1072, 1072, 1072, 1072, 1072, 2120, 2120, 2120,
         2120, 4192, 4192, 4192, 6024, 6024, 7648, 9792, 9360, 9152},
    }};

// The cumulative distributions of the spread, out of 32, and of the allocation trim, out of 128.
inline constexpr int32_t kSpreadDistribution[16] = {0, 7, 9, 30, 32};
inline constexpr int32_t kTrimDistribution[16] = {0, 2, 4, 9, 19, 41, 87, 109, 119, 124, 126, 128};

// The codebooks of the pyramid vector quantizer for vectors of one size, indexed by level.
struct alignas(64) Codebooks {
  std::array<uint32_t, 48> vector_counts{};  // V(size, GetPulseCount(level)).
  std::array<int32_t, 48> costs{};
  // A larger budget is nearer to the cost of the next level. INT32_MAX from max_level on.
  std::array<int32_t, 40> midpoints{};
  int max_level = 0;
  // A partition of over 2 bins is split in halves if its budget exceeds this.
  int split_threshold = 0;
};

constexpr int GetPulseCount(int level) {
  return level < 8 ? level : (8 + level % 8) << (level / 8 - 1);
}

// Indexed by size.
extern const std::array<Codebooks, kMaxBandSize + 1> kCodebooks;

// U(size, k), where V(size, k) = U(size, k) + U(size, k + 1). Values saturate at UINT32_MAX.
struct alignas(64) IndexOffsets {
  static constexpr int kLongRowCount = 16;

  // The row is indexed by k, up to at least 1 more than the pulses of any codebook of this `size`.
  constexpr const uint32_t* GetRow(int size) const {
    return size < kLongRowCount ? long_rows[size] : short_rows[size - kLongRowCount];
  }

  uint32_t long_rows[kLongRowCount][144];
  uint32_t short_rows[kMaxBandSize + 1 - kLongRowCount][16];
};

extern const IndexOffsets kIndexOffsets;

// Element i is i. A vector broadcast costs less from memory than from a register.
extern const std::array<int32_t, kMaxBandSize> kBinIndices;

}  // namespace localemix::celt
