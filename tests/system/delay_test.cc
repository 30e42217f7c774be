#include "tests/system/cluster_fixture.h"

namespace localemix {
namespace {

TEST_F(ConversationTest, OverheadAboveTheRouteIsUnder55Milliseconds) {
  TalkFor(speaker_, 2s);
  EXPECT_LT(listener_.GetLastDelay(speaker_), 50'500us + 55ms);
  EXPECT_THAT(listener_.over_budget_speakers, testing::IsEmpty());
}

TEST_F(ConversationTest, DelayReturnsWithinFiveSecondsAfterHeavyJitter) {
  speaker_.is_talking = true;
  RunFor(2s);
  const Duration clean_delay = listener_.GetLastDelay(speaker_);
  link_override_ = [&](const Address& source, const Address& destination, LinkConditions& link) {
    if (IsPlayerAddress(source) || IsPlayerAddress(destination)) link.jitter = 60ms;
  };
  RunFor(3s);
  EXPECT_GT(listener_.GetLastDelay(speaker_), clean_delay + 60ms);
  link_override_ = nullptr;
  RunFor(5s);
  EXPECT_LT(listener_.GetLastDelay(speaker_), clean_delay + 5ms);
  EXPECT_EQ(listener_.GetClient().GetStatus().failovers, 0U);
}

TEST_F(ConversationTest, RepeatsOnALossyJitteryUplinkStayWithinTheRateLimit) {
  link_override_ = [&](const Address& source, const Address& destination, LinkConditions& link) {
    if (source == speaker_.GetAddress()) link.jitter = 60ms;
    if (destination == speaker_.GetAddress()) link.loss_probability = 0.05;
  };
  TalkFor(speaker_, 30s);
  EXPECT_EQ(GetMixer(speaker_.GetMixerId()).GetStatus().rate_limited_packets, 0U);
}

TEST_F(ConversationTest, SlowSpeakerIsReportedAndDelaysNobodyElse) {
  TestPlayer& distant = AddPlayer({.position = {0, 3, 0}});
  link_override_ = [&](const Address& source, const Address& destination, LinkConditions& link) {
    if (source == distant.GetAddress() || destination == distant.GetAddress()) link.delay += 100ms;
  };
  WaitUntilSettled();
  speaker_.is_talking = true;
  RunFor(1s);
  const Duration own_delay = listener_.GetLastDelay(speaker_);
  TalkFor(distant, 3s);
  EXPECT_EQ(listener_.CountMissedFrames(distant), 0U);
  EXPECT_LT(listener_.GetLastDelay(speaker_), own_delay + 1ms);
  ASSERT_THAT(listener_.over_budget_speakers, testing::ElementsAre(distant.GetId()));
  const Notice notice = listener_.notices.back();
  EXPECT_EQ(notice.cause, DelayCause::kPhysics);
  EXPECT_LT(std::chrono::abs(notice.estimated_delay - listener_.GetLastDelay(distant)), 10ms);

  link_override_ = nullptr;
  distant.is_talking = true;
  RunFor(5s);
  EXPECT_THAT(listener_.over_budget_speakers, testing::IsEmpty());
}

}  // namespace
}  // namespace localemix
