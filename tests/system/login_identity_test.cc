// A login is not mistaken for another one of its player.

#include "mixer/attachment.h"
#include "tests/system/cluster_fixture.h"

namespace localemix {
namespace {

using LoginIdentityTest = ConversationTest;

TEST_F(LoginIdentityTest, KickByAControllerWithAFastClockSparesTheNextLogin) {
  SubmitCommand(UpdateSanction{.player_id = speaker_.GetId(),
                               .kicked_at = GetUnixTime() + 5s,
                               .issued_before = GetUnixTime()});
  RunFor(1s);
  TestPlayer& next_login = AddPlayer({.player_id = speaker_.GetId()});
  RunFor(2s);
  TalkFor(next_login, 1s);
  EXPECT_EQ(speaker_.reason, DisconnectReason::kKicked);
  EXPECT_EQ(listener_.CountMissedFrames(next_login), 0U);
}

TEST_F(LoginIdentityTest, LoginsWhoseStreamIdsShare16BitsAreBothHeard) {
  constexpr PlayerId kPlayer{9};
  const auto first_id = static_cast<uint16_t>(ComputeStreamId({1, GetUnixTime()}));
  TestPlayer& first_login = AddPlayer({.player_id = kPlayer, .login_generation = 1});
  RunFor(5s);
  TalkFor(first_login, 1s);
  ASSERT_EQ(listener_.CountMissedFrames(first_login), 0U);

  uint64_t generation = 2;
  while (static_cast<uint16_t>(ComputeStreamId({generation, GetUnixTime()})) != first_id)
    ++generation;
  TestPlayer& second_login = AddPlayer({.player_id = kPlayer, .login_generation = generation});
  listener_.heard.clear();
  speaker_.heard.clear();
  RunFor(2s);
  TalkFor(second_login, 1s);
  EXPECT_EQ(listener_.CountMissedFrames(second_login), 0U);
}

}  // namespace
}  // namespace localemix
