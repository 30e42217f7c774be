#include "server/capacity_calibration.h"

#include <gtest/gtest.h>

namespace localemix {
namespace {

TEST(CapacityCalibrationTest, LimitsASlowHostInProportionToItsSpeed) {
  CapacityCalibration calibration(1);
  calibration.AddMeasurement(8);
  const uint32_t slow_capacity = calibration.GetCapacity();
  EXPECT_NEAR(slow_capacity, 62, 3);
  calibration.AddMeasurement(4);
  EXPECT_NEAR(calibration.GetCapacity(), 2 * slow_capacity, 1);
}

TEST(CapacityCalibrationTest, OneFastMeasurementRemovesTheLimit) {
  CapacityCalibration calibration(1);
  calibration.AddMeasurement(5);
  EXPECT_TRUE(calibration.IsHostSlow());
  calibration.AddMeasurement(1.8);
  calibration.AddMeasurement(5);
  EXPECT_FALSE(calibration.IsHostSlow());
  EXPECT_EQ(calibration.GetCapacity(), UINT32_MAX);
}

}  // namespace
}  // namespace localemix
