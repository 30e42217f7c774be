#include "tests/support/known_issue.h"
#include "tests/system/cluster_fixture.h"

namespace localemix {
namespace {

class QuorumLossTest : public ConversationTest {
 protected:
  void RestartMixersAndTalk() {
    for (const auto& [id, mixer] : mixers_) StartMixer(id);
    WaitUntilSettled();
    TalkFor(speaker_, 1s);
  }
};

TEST_F(QuorumLossTest, RestartedMixersServeWithAQuorum) {
  RestartMixersAndTalk();
  EXPECT_GT(listener_.CountHeardFrames(speaker_), 0U);
}

using QuorumLossKnownIssueTest = QuorumLossTest;

TEST_F(QuorumLossKnownIssueTest, RestartedMixersServeWithoutAQuorum) {
  database_.has_quorum = false;
  RestartMixersAndTalk();
  ExpectKnownFailure([&] { EXPECT_GT(listener_.CountHeardFrames(speaker_), 0U); });
}

}  // namespace
}  // namespace localemix
