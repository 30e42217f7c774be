#include "tests/cluster/cluster_fixture.h"

namespace localemix {
namespace {

using ModerationTest = ClusterFixture;

TEST_F(ModerationTest, BlockHoldsAcrossSitesAndMuteIsReported) {
  StartCluster("--sites A,B");
  const RunningProgram speaker = StartSpeaker("--player-id 7 --site 0 --block 9");
  const RunningProgram blocked = StartSpeaker("--player-id 9 --site 1");
  const RunningProgram listener = ExpectVoice("--player-id 8 --site 1");
  listener.ExpectOutput("speaker_level player_id=9");

  RunCommand("localemix admin mute 7");
  speaker.ExpectOutput("muted");
  RunCommand("localemix admin unmute 7");
  speaker.ExpectOutput("unmuted");
  EXPECT_THAT(blocked.ReadOutput(), testing::Not(testing::HasSubstr("player_id=7")));
  EXPECT_THAT(speaker.ReadOutput(), testing::Not(testing::HasSubstr("player_id=9")));
}

}  // namespace
}  // namespace localemix
