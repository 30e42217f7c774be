// Listeners who leave the hearing range of a frame's position before it reaches their mixer.

#include "tests/support/known_issue.h"
#include "tests/system/cluster_fixture.h"

namespace localemix {
namespace {

class FastListenerTest : public ConversationTest {
 protected:
  FastListenerTest() {
    for (TestPlayer* player : {&speaker_, &listener_}) {
      player->state.max_speed = kMaxSpeedLimit;
      TeleportPlayer(*player, player->pose.position);
    }
    RunFor(2s);
  }

  void DelayServerLinks(Duration delay) {
    link_override_ = [=, this](const Address& source, const Address& destination,
                               LinkConditions& link) {
      if (!IsPlayerAddress(source) && !IsPlayerAddress(destination)) link.delay += delay;
    };
  }

  size_t CountOmissionNotices() const {
    return std::ranges::count_if(listener_.notices, [](const Notice& notice) {
      return notice.reason == NoticeReason::kIncomplete ||
             notice.reason == NoticeReason::kStalePosition;
    });
  }
};

using FastListenerKnownIssueTest = FastListenerTest;

TEST_F(FastListenerKnownIssueTest, HearsACompanion) {
  DelayServerLinks(40ms);
  speaker_.pose.velocity = listener_.pose.velocity = {0, 900, 0};
  RunFor(2s);
  TalkFor(speaker_, 5s);
  ExpectKnownFailure([&] { EXPECT_EQ(listener_.CountMissedFrames(speaker_), 0U); });
}

TEST_F(FastListenerTest, DoesNotHearAFollowerAtItsEarlierPosition) {
  listener_.pose.velocity = {0, 900, 0};
  RunFor(100ms);
  speaker_.pose.velocity = listener_.pose.velocity;
  RunFor(2s);
  TalkFor(speaker_, 2s);
  EXPECT_EQ(listener_.CountHeardFrames(speaker_), 0U);
}

TEST_F(FastListenerKnownIssueTest, IsToldOfACompanionWhosePositionsAreStale) {
  DelayServerLinks(180ms);
  speaker_.pose.velocity = listener_.pose.velocity = {0, 900, 0};
  RunFor(3s);
  listener_.notices.clear();
  TalkFor(speaker_, 1s);
  RunFor(2s);
  ExpectKnownFailure([&] {
    EXPECT_TRUE(listener_.CountMissedFrames(speaker_) == 0 || CountOmissionNotices() > 0);
  });
}

}  // namespace
}  // namespace localemix
