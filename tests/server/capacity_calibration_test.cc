#include "server/capacity_calibration.h"

#include <gtest/gtest.h>

#include "placement/load_model.h"

namespace localemix {
namespace {

uint32_t GetCapacity(const CapacityCalibration& calibration, size_t thread_count = 1) {
  return ComputeCapacityLimits(UINT32_MAX, thread_count, calibration.GetHostSpeed()).capacity;
}

TEST(CapacityCalibrationTest, CpuQuotaBelowTheThreadsLimitsTheCapacity) {
  for (const auto& [cpu_quota, capacity] :
       {std::pair<double, uint32_t>(2.5, 1250), {16, UINT32_MAX}}) {
    CapacityCalibration calibration(16, cpu_quota);
    calibration.AddMeasurement(1);
    EXPECT_EQ(GetCapacity(calibration, 16), capacity);
  }
}

TEST(CapacityCalibrationTest, LimitsASlowHostInProportionToItsSpeed) {
  CapacityCalibration calibration(1);
  calibration.AddMeasurement(8);
  const uint32_t slow_capacity = GetCapacity(calibration);
  EXPECT_NEAR(slow_capacity, 62, 3);
  calibration.AddMeasurement(4);
  EXPECT_NEAR(GetCapacity(calibration), 2 * slow_capacity, 1);
}

TEST(CapacityCalibrationTest, OneFastMeasurementRemovesTheLimit) {
  CapacityCalibration calibration(1);
  calibration.AddMeasurement(5);
  EXPECT_TRUE(calibration.IsHostSlow());
  calibration.AddMeasurement(1.8);
  calibration.AddMeasurement(5);
  EXPECT_FALSE(calibration.IsHostSlow());
  EXPECT_EQ(GetCapacity(calibration), UINT32_MAX);
}

}  // namespace
}  // namespace localemix
