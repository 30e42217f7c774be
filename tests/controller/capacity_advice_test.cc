#include "controller/telemetry/capacity_advice.h"

#include <gmock/gmock.h>

namespace localemix {
namespace {

using testing::ElementsAre;

// Four sites on a line, with two mixers of capacity 100 each.
class CapacityAdviceTest : public testing::Test {
 protected:
  CapacityAdviceTest() {
    MapChange change;
    for (uint8_t site = 0; site < 4; ++site) {
      change.sites.upserted.push_back({SiteId{site}, std::to_string(site)});
      for (uint8_t other = 0; other < 4; ++other)
        input_.site_matrix[site].SetDelay(SiteId{other}, 100 * std::abs(site - other));
      for (const uint32_t id : {2U * site + 1, 2U * site + 2}) {
        change.members.upserted.push_back(
            {.id = NodeId{id}, .site = SiteId{site}, .capacity = 100});
        mixers_.push_back({NodeId{id}, true, true, {.free_join_count = 10}});
      }
    }
    EXPECT_TRUE(map_.ApplyDelta(map_.MakeDelta(std::move(change))));
  }

  void AddListeners(size_t count, uint8_t cohort, uint32_t site) {
    input_.listeners.insert(input_.listeners.end(), count,
                            {{.cohort = SiteId{cohort}}, NodeId{2 * site + 1}});
  }
  std::vector<uint32_t> ListAdvice(uint32_t SiteAdvice::*field) const {
    std::vector<uint32_t> values;
    for (const SiteAdvice& site : AdviseCapacity(map_, mixers_, input_, refused_counts_))
      values.push_back(site.*field);
    return values;
  }

  LocaleMap map_;
  std::vector<MixerHealth> mixers_;
  PlacementInput input_;
  CountsBySite refused_counts_{};
};

TEST_F(CapacityAdviceTest, EverySiteKeepsTheReserveOfTheLargest) {
  for (uint8_t site = 0; site < 4; ++site) AddListeners(600, site, site);
  // 9 mixers admit 675 players each beside a reserve of a quarter.
  EXPECT_THAT(ListAdvice(&SiteAdvice::recommended_mixer_count), ElementsAre(9, 9, 9, 9));
}

TEST_F(CapacityAdviceTest, OneBusySiteNeedsMixersInItsNeighbours) {
  AddListeners(400, 3, 3);
  const std::vector<uint32_t> counts = ListAdvice(&SiteAdvice::recommended_mixer_count);
  EXPECT_THAT(counts, ElementsAre(1, 1, 3, 9));
}

TEST_F(CapacityAdviceTest, DemandIncludesRefusedAndDisplacedPlayers) {
  mixers_[0].report.free_join_count = mixers_[1].report.free_join_count = 0;
  AddListeners(150, 0, 0);
  AddListeners(40, 0, 1);
  AddListeners(7, 2, 1);  // Site 2 has room, so these are mixed near their neighbours.
  refused_counts_[0] = 25;
  EXPECT_THAT(ListAdvice(&SiteAdvice::demand), ElementsAre(215, 7, 0, 0));
  EXPECT_THAT(ListAdvice(&SiteAdvice::free_join_count), ElementsAre(0, 20, 20, 20));
}

TEST_F(CapacityAdviceTest, ADeadSiteKeepsItsMixers) {
  mixers_[0].is_available = mixers_[1].is_available = false;
  EXPECT_THAT(ListAdvice(&SiteAdvice::recommended_mixer_count), ElementsAre(2, 1, 1, 1));
  EXPECT_EQ(FindFullSites(map_, mixers_), ToSiteMask(SiteId{0}));
}

}  // namespace
}  // namespace localemix
