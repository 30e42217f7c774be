#include "codec/celt/dct_plan.h"

#include <bit>
#include <cmath>
#include <numbers>

namespace localemix::celt {
namespace {

DctPlan MakeDctPlan(int size) {
  const int point_count = size / 2;
  const int column_count = point_count / DctPlan::kRowCount;
  const auto make_element = [size](int point) {
    const double angle = -std::numbers::pi * (point + 0.125) / size;
    return DctPlan::Element{2 * point, static_cast<float>(std::cos(angle)),
                            static_cast<float>(std::sin(angle))};
  };
  DctPlan plan;
  plan.outputs.resize(point_count);
  for (int point = 0; point < point_count; ++point) {
    const int row = point % DctPlan::kRowCount;
    plan.inputs.push_back(make_element((row * column_count + point - row) % point_count));
    plan.outputs[row * column_count + point % column_count] = make_element(point);
  }
  return plan;
}

std::vector<float> MakeWindow(int overlap) {
  std::vector<float> weights(overlap);
  for (int index = 0; index < overlap; ++index) {
    const double sine = std::sin(std::numbers::pi / 2 * (index + 0.5) / overlap);
    weights[index] = static_cast<float>(std::sin(std::numbers::pi / 2 * sine * sine));
  }
  return weights;
}

}  // namespace

const DctPlan& GetDctPlan(int size) {
  static const std::array plans = {MakeDctPlan(60), MakeDctPlan(120), MakeDctPlan(240),
                                   MakeDctPlan(480), MakeDctPlan(960)};
  return plans[std::countr_zero(static_cast<unsigned>(size / 60))];
}

const std::vector<float>& GetMdctWindow(int overlap) {
  static const std::array windows = {MakeWindow(kMdctOverlap / 2), MakeWindow(kMdctOverlap)};
  return windows[overlap / kMdctOverlap];
}

}  // namespace localemix::celt
