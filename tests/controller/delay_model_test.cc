#include "controller/delay_model.h"

#include "tests/placement/placer_fixture.h"

namespace localemix {
namespace {

using DelayModelTest = PlacerFixture;

TEST_F(DelayModelTest, RouteEntersOnlyWhereTheSpeakerHasAnUplink) {
  AddListeners(1, kWest);
  AddListeners(1, kEast);
  ReportedListener& speaker = input_.listeners[0];
  speaker.report.site_delays.SetDelay(kEast, ToCompactDelay(80ms));
  const DelayModel model(map_, input_);

  const PairEstimate estimate = model.EstimatePair(speaker, input_.listeners[1]).value();
  EXPECT_EQ(estimate.route.ingress_site, kWest);
  EXPECT_EQ(estimate.route.GetDelay(), 140ms);
  EXPECT_EQ(estimate.FindOverBudgetCause(), DelayCause::kPlacement);

  speaker.report.second_uplink_sites = ToSiteMask(kEast);
  EXPECT_EQ(model.EstimatePair(speaker, input_.listeners[1]).value().route.GetDelay(), 85ms);
}

}  // namespace
}  // namespace localemix
