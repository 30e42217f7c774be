#include "tests/support/known_issue.h"
#include "tests/system/cluster_fixture.h"

namespace localemix {
namespace {

TEST_F(ConversationTest, OldLoginIsNotServedAfterMinutesOffline) {
  bool is_offline = true;
  link_override_ = [&](const Address& from, const Address& to, LinkConditions& link) {
    if (is_offline && (from == speaker_.GetAddress() || to == speaker_.GetAddress()))
      link.loss_probability = 1;
  };
  RunFor(5s);
  TestPlayer& second =
      AddPlayer({.site = 2, .position = {1000, 0, 0}, .player_id = speaker_.GetId()});
  WaitUntilSettled();
  // In a large cluster, most mixers get no probe of the second login.
  const auto cut_off_speaker = link_override_;
  link_override_ = [&](const Address& from, const Address& to, LinkConditions& link) {
    cut_off_speaker(from, to, link);
    if (from == second.GetAddress() && std::ranges::count(GetSiteMixers(0), to, &GetAddress) > 0)
      link.loss_probability = 1;
  };
  RunFor(120s);
  const Duration return_time = network_.GetElapsedTime();
  is_offline = false;
  TalkFor(speaker_, 5s);
  EXPECT_LT(speaker_.GetLastEmissionTime(), return_time);
  EXPECT_EQ(listener_.CountHeardFrames(speaker_), 0U);
  EXPECT_EQ(speaker_.reason, DisconnectReason::kEvicted);
  EXPECT_EQ(second.GetClient().GetStatus().state, ConnectionState::kConnected);
}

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
