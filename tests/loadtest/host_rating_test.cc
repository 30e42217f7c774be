#include "loadtest/host_rating.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

namespace localemix {
namespace {

TEST(HostRatingTest, RanksBySpeedAndListsDefectiveHostsLast) {
  const HostRating normal{.cost_scale = 1, .datagram_cost_us = 4, .round_trip_p99 = 8ms};
  std::vector ratings(7, normal);
  ratings[0].max_stall = 200ms;
  ratings[1].steal_percent = 30;
  ratings[2].round_trip_p99 = 40ms;
  ratings[3].cost_scale = 2;
  ratings[4].steal_percent = 5;
  ratings[6].datagram_cost_us = 3;
  const std::vector<std::string> names = {"a", "b", "c", "d", "e", "f", "g"};

  std::vector<std::string> rows;
  for (const RunReport& host : RankHosts(ratings, names))
    rows.push_back(host.at("name").get<std::string>() + host.at("defects").dump());
  EXPECT_THAT(rows, testing::ElementsAre("g[]", "f[]", "e[]", R"(a["stall"])", R"(c["network"])",
                                         R"(b["steal"])", R"(d["slow"])"));
}

}  // namespace
}  // namespace localemix
