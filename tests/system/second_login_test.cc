#include "tests/support/known_issue.h"
#include "tests/system/cluster_fixture.h"

namespace localemix {
namespace {

using SecondLoginKnownIssueTest = ConversationTest;

TEST_F(SecondLoginKnownIssueTest, LeavesOneEmitterAcrossATotalPartition) {
  link_override_ = [&](const Address& /*source*/, const Address& /*destination*/,
                       LinkConditions& link) {
    if (link.delay > 5ms) link.loss_probability = 1;
  };
  RunFor(3s);
  TestPlayer& second = AddPlayer({.site = 0, .player_id = listener_.GetId()});
  WaitUntilSettled();
  const auto has_emitter = [&](const TestPlayer& player) {
    return player.GetLastEmissionTime() > network_.GetElapsedTime() - 200ms;
  };
  ASSERT_TRUE(has_emitter(second) || has_emitter(listener_));
  ExpectKnownFailure([&] { EXPECT_NE(has_emitter(second), has_emitter(listener_)); });
}

}  // namespace
}  // namespace localemix
