// The DCT-IV of one signal in each lane. `Value` is a vector of floats.

#if defined(LOCALEMIX_CODEC_CELT_DCT_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef LOCALEMIX_CODEC_CELT_DCT_INL_H_
#undef LOCALEMIX_CODEC_CELT_DCT_INL_H_
#else
#define LOCALEMIX_CODEC_CELT_DCT_INL_H_
#endif

#include <hwy/highway.h>

#include "codec/celt/dct_plan.h"

HWY_BEFORE_NAMESPACE();
namespace localemix::celt::HWY_NAMESPACE {

template <typename Value>
struct Complex {
  Value real;
  Value imag;

  HWY_INLINE Complex operator+(const Complex& other) const {
    return {real + other.real, imag + other.imag};
  }
  HWY_INLINE Complex operator-(const Complex& other) const {
    return {real - other.real, imag - other.imag};
  }
  HWY_INLINE Complex operator*(float factor) const { return {real * factor, imag * factor}; }
  HWY_INLINE Complex RotateBy(float cosine, float sine) const {
    return {real * cosine - imag * sine, imag * cosine + real * sine};
  }
  // Returns *this + i * other.
  HWY_INLINE Complex AddTimesI(const Complex& other) const {
    return {real - other.imag, imag + other.real};
  }
  HWY_INLINE Complex SubtractTimesI(const Complex& other) const {
    return {real + other.imag, imag - other.real};
  }
};

template <typename Point>
HWY_INLINE void ComputeFft3(const Point (&input)[3], Point* output, ptrdiff_t stride) {
  const Point sum = input[1] + input[2];
  const Point even = input[0] - sum * 0.5F;
  const Point odd = (input[1] - input[2]) * 0.866025404F;
  output[0] = input[0] + sum;
  output[stride] = even.SubtractTimesI(odd);
  output[2 * stride] = even.AddTimesI(odd);
}

template <typename Point>
HWY_INLINE void ComputeFft5(const Point* input, Point (&output)[5]) {
  constexpr float kCosine72 = 0.309016994F;
  constexpr float kSine72 = 0.951056516F;
  constexpr float kCosine144 = -0.809016994F;
  constexpr float kSine144 = 0.587785252F;
  const Point outer_sum = input[1] + input[4];
  const Point inner_sum = input[2] + input[3];
  const Point outer_difference = input[1] - input[4];
  const Point inner_difference = input[2] - input[3];
  const Point outer_even = input[0] + outer_sum * kCosine72 + inner_sum * kCosine144;
  const Point inner_even = input[0] + outer_sum * kCosine144 + inner_sum * kCosine72;
  const Point outer_odd = outer_difference * kSine72 + inner_difference * kSine144;
  const Point inner_odd = outer_difference * kSine144 - inner_difference * kSine72;
  output[0] = input[0] + outer_sum + inner_sum;
  output[1] = outer_even.SubtractTimesI(outer_odd);
  output[2] = inner_even.SubtractTimesI(inner_odd);
  output[3] = inner_even.AddTimesI(inner_odd);
  output[4] = outer_even.AddTimesI(outer_odd);
}

// `kSize` is a power of 2, at most 32. Input points are `kStride` apart.
template <int kSize, int kStride = 1, typename Point>
HWY_INLINE void ComputeRadix2Fft(const Point* input, Point* output) {
  // The cosines of the multiples of pi / 16.
  constexpr float kCosines[] = {1,
                                0.980785280F,
                                0.923879533F,
                                0.831469612F,
                                0.707106781F,
                                0.555570233F,
                                0.382683432F,
                                0.195090322F,
                                0};
  if constexpr (kSize == 2) {
    output[0] = input[0] + input[kStride];
    output[1] = input[0] - input[kStride];
  } else {
    constexpr ptrdiff_t kQuarter = kSize / 4;
    ComputeRadix2Fft<kSize / 2, 2 * kStride>(input, output);
    ComputeRadix2Fft<kSize / 2, 2 * kStride>(input + kStride, output + 2 * kQuarter);
#pragma GCC unroll 8
    for (int index = 0; index < kQuarter; ++index) {
      Point* points = output + index;
      Point lower = points[2 * kQuarter];
      Point upper = points[3 * kQuarter];
      if (const int angle = index * 32 / kSize; angle > 0) {
        lower = lower.RotateBy(kCosines[angle], -kCosines[8 - angle]);
        upper = upper.RotateBy(kCosines[angle], -kCosines[8 - angle]);
      }
      points[2 * kQuarter] = points[0] - lower;
      points[0] = points[0] + lower;
      points[3 * kQuarter] = points[kQuarter].AddTimesI(upper);
      points[kQuarter] = points[kQuarter].SubtractTimesI(upper);
    }
  }
}

template <typename Value>
HWY_NOINLINE void TransformDctColumns(const Value* input, int size, Complex<Value>* matrix) {
  const DctPlan::Element* elements = GetDctPlan(size).inputs.data();
  const int column_count = size / 2 / DctPlan::kRowCount;
  for (int column = 0; column < column_count; ++column, elements += DctPlan::kRowCount) {
    Complex<Value> points[DctPlan::kRowCount];
#pragma GCC unroll 5
    for (int group = 0; group < 5; ++group) {
      Complex<Value> triple[3];
#pragma GCC unroll 3
      for (int member = 0; member < 3; ++member) {
        const auto [index, cosine, sine] = elements[(5 * member + 3 * group) % 15];
        triple[member] =
            Complex<Value>{input[index], input[size - 1 - index]}.RotateBy(cosine, sine);
      }
      ComputeFft3(triple, points + group, 5);
    }
#pragma GCC unroll 3
    for (ptrdiff_t group = 0; group < 3; ++group) {
      Complex<Value> quintuple[5];
      ComputeFft5(points + 5 * group, quintuple);
#pragma GCC unroll 5
      for (ptrdiff_t member = 0; member < 5; ++member)
        matrix[(10 * group + 6 * member) % 15 * column_count + column] = quintuple[member];
    }
  }
}

template <int kSize, typename Value>
HWY_NOINLINE void TransformDctRows(const Complex<Value>* matrix, Value* output) {
  constexpr int kColumnCount = kSize / 2 / DctPlan::kRowCount;
  const DctPlan::Element* element = GetDctPlan(kSize).outputs.data();
  for (int row = 0; row < DctPlan::kRowCount; ++row, matrix += kColumnCount) {
    Complex<Value> points[kColumnCount];
    ComputeRadix2Fft<kColumnCount>(matrix, points);
    for (const Complex<Value>& point : points) {
      const auto [index, cosine, sine] = *element++;
      output[index] = point.real * cosine - point.imag * sine;
      output[kSize - 1 - index] = point.imag * -cosine - point.real * sine;
    }
  }
}

template <typename Value>
struct DctScratch {
  Complex<Value> matrix[kMaxMdctSize / 2];
};

// Replaces values[k] with the sum over n of values[n] * cos(pi / size * (n + 0.5) * (k + 0.5)).
// `size` is 60, 120, 240, 480 or 960.
template <typename Value>
void ComputeDct(Value* values, int size, DctScratch<Value>& scratch) {
  TransformDctColumns(values, size, scratch.matrix);
  if (size == 60) return TransformDctRows<60>(scratch.matrix, values);
  if (size == 120) return TransformDctRows<120>(scratch.matrix, values);
  if (size == 240) return TransformDctRows<240>(scratch.matrix, values);
  if (size == 480) return TransformDctRows<480>(scratch.matrix, values);
  TransformDctRows<960>(scratch.matrix, values);
}

}  // namespace localemix::celt::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
