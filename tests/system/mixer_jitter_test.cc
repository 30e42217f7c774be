#include "tests/system/cluster_fixture.h"

namespace localemix {
namespace {

// The parameters are the bound of the added delay and the shift of its start, in milliseconds.
class MixerJitterTest : public ConversationTest,
                        public testing::WithParamInterface<std::tuple<int, int>> {
 protected:
  MixerJitterTest() { RunFor(std::get<1>(GetParam()) * 1ms); }

  static Duration GetMaxDelay() { return std::get<0>(GetParam()) * 1ms; }
  ClientStatus GetStatus() { return listener_.GetClient().GetStatus(); }

  void AddJitter(const Address& address) {
    link_override_ = [address](const Address& source, const Address& destination,
                               LinkConditions& link) {
      if (source == address || destination == address) link.jitter = GetMaxDelay();
    };
  }

  // The pauses let a handover complete.
  void ExpectCompleteSpeech(int spurt_count) {
    for (int index = 0; index < spurt_count; ++index) TalkFor(speaker_, 1s);
    EXPECT_EQ(listener_.CountMissedFrames(speaker_), 0U);
  }
};

TEST_P(MixerJitterTest, ListenerLeavesHolderUntilItsJitterEnds) {
  const NodeId owner = listener_.GetMixerId();
  AddJitter(GetAddress(owner));
  ASSERT_TRUE(network_.RunUntil([&] { return listener_.GetMixerId() != owner; }, 3s));
  RunFor(500ms);
  const ClientStatus status = GetStatus();
  ExpectCompleteSpeech(10);
  EXPECT_NE(listener_.GetMixerId(), owner);
  EXPECT_EQ(GetStatus().failovers, status.failovers);

  link_override_ = nullptr;
  EXPECT_TRUE(network_.RunUntil([&] { return GetSite(listener_.GetMixerId()) == 2; }, 15s));
}

TEST_P(MixerJitterTest, AccessJitterCausesNoFailoverOnceMeasured) {
  AddJitter(listener_.GetAddress());
  RunFor(5s);
  const ClientStatus status = GetStatus();
  TalkFor(speaker_, 20s);
  EXPECT_EQ(GetStatus().failovers, status.failovers);
}

// All packets of an idle standby can pass between these stalls.
TEST_F(ConversationTest, AccessStallsAtTheIdleIntervalCauseNoFailover) {
  link_override_ = [&](const Address& /*source*/, const Address& destination,
                       LinkConditions& link) {
    if (destination == listener_.GetAddress())
      link.delay += std::max<Duration>(190ms - network_.GetElapsedTime() % 250ms, 0us);
  };
  TalkFor(speaker_, 10s);
  EXPECT_EQ(listener_.GetClient().GetStatus().failovers, 0U);
}

INSTANTIATE_TEST_SUITE_P(Bounds, MixerJitterTest,
                         testing::Combine(testing::Values(300, 400, 500),
                                          testing::Values(0, 115, 230)));

}  // namespace
}  // namespace localemix
