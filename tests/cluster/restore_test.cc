#include "tests/cluster/cluster_fixture.h"

namespace localemix {
namespace {

using RestoreTest = ClusterFixture;
using testing::HasSubstr;

TEST_F(RestoreTest, RestoresSanctionsAndSettingsOntoAClusterWithOtherAddresses) {
  StartCluster("--sites A,B,C");
  RunCommand("localemix admin ban 7");
  RunCommand("localemix admin set-world --hearing-range 25");
  RunCommand("localemix admin backup map.backup");
  RunCommand("localemix cluster down --erase");

  StartCluster("--sites A,B,C --hosts 127.0.0.2");
  RunCommand("localemix admin restore map.backup");
  RunCommand("localemix admin mute 8");
  EXPECT_THAT(RunCommand("localemix admin map"), testing::ContainsRegex("hearing_range +25"));
  EXPECT_THAT(RunCommand("localemix talk --player-id 9 --seconds 0.1"),
              HasSubstr("state=connected"));
  EXPECT_THAT(RunCommand("localemix talk --player-id 7 --seconds 0.1", 1), HasSubstr("banned"));
}

}  // namespace
}  // namespace localemix
