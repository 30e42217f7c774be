#include "sdk/coordinate_system.h"

#include <gmock/gmock.h>

#include <numbers>

namespace localemix {
namespace {

using ::testing::HasSubstr;

TEST(CoordinateSystemTest, ConvertsEachEngineInBothDirections) {
  // Each is 1 m to the right, 2 m forward and 3 m up.
  const std::vector<std::pair<localemix_coordinates, localemix_vector>> cases = {
      {{LOCALEMIX_AXES_NATIVE}, {1, 2, 3}},
      {{LOCALEMIX_AXES_UNITY}, {1, 3, 2}},
      {{LOCALEMIX_AXES_UNREAL}, {200, 100, 300}},
      {{LOCALEMIX_AXES_GODOT}, {1, 3, -2}},
      {{LOCALEMIX_AXES_GODOT, 32}, {32, 96, -64}}};
  for (const auto& [settings, vector] : cases) {
    const CoordinateSystem system = CoordinateSystem::Create(settings).value();
    EXPECT_EQ(system.ToWorldVector(vector), (Vector3{1, 2, 3}));
    EXPECT_THAT(system.ToGameVector({1, 2, 3}), ::testing::FieldsAre(vector.x, vector.y, vector.z));
  }
}

TEST(CoordinateSystemTest, DerivesYawFromHorizontalPartOfForward) {
  const CoordinateSystem unity = CoordinateSystem::Create({LOCALEMIX_AXES_UNITY}).value();
  const auto get_yaw = [&](localemix_vector forward) {
    return unity.ToWorldPose({.forward = forward}, 7)->yaw;
  };
  EXPECT_EQ(get_yaw({0, 5, 1}), 0);
  EXPECT_FLOAT_EQ(get_yaw({-3, 0, 0}), std::numbers::pi_v<float> / 2);
  EXPECT_EQ(get_yaw({1e-7F, 1, 0}), 7);
  EXPECT_EQ(get_yaw({}), 7);
}

TEST(CoordinateSystemTest, ErrorNamesFieldAndValue) {
  EXPECT_THAT(CoordinateSystem::Create({4}).error(), HasSubstr("axes 4"));
  EXPECT_THAT(CoordinateSystem::Create({0, -1}).error(), HasSubstr("units_per_metre -1"));
  EXPECT_THAT(CoordinateSystem::Create({0, NAN}).error(), HasSubstr("units_per_metre nan"));
  const CoordinateSystem system = CoordinateSystem::Create({}).value();
  EXPECT_THAT(system.ToWorldPose({.position = {NAN}}, 0).error(),
              HasSubstr("position (nan, 0, 0)"));
  EXPECT_THAT(system.ToWorldPose({.velocity = {INFINITY}}, 0).error(), HasSubstr("velocity (inf"));
  EXPECT_THAT(system.ToWorldPose({.forward = {NAN}}, 0).error(), HasSubstr("forward (nan"));
}

}  // namespace
}  // namespace localemix
