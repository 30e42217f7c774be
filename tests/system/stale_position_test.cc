// Pairs of which the listener's mixer has no position of the last 200 ms.

#include "tests/support/known_issue.h"
#include "tests/system/cluster_fixture.h"

namespace localemix {
namespace {

constexpr size_t kMaxGapFrameCount = 2s / kFrameDuration;

class StalePositionTest : public ClusterTest {
 protected:
  StalePositionTest() : ClusterTest(Policy::kDeadline) {
    link_override_ = [this](const Address& source, const Address& destination,
                            LinkConditions& link) {
      const auto hop_count = link.delay / 20ms;
      link.delay += hop_count * hop_delay_;
      if (source == speaker_.GetAddress() || destination == speaker_.GetAddress())
        link.delay += speaker_delay_;
      if (source == dropped_source_) link.loss_probability = 1;
    };
  }

  // Returns the number of missed frames, for which the listener must get a notice.
  size_t TalkAtTheEdgeOfTheRange() {
    const uint32_t handover_count = listener_.GetClient().GetStatus().handovers;
    TeleportPlayer(speaker_, {39.9F, 0, 0});
    TalkFor(speaker_, 4s);
    RunFor(2s);
    std::map<uint32_t, Duration> missed = speaker_.capture_times;
    for (const HeardFrame& frame : listener_.heard[speaker_.GetId()]) missed.erase(frame.sequence);
    EXPECT_FALSE(missed.empty());
    // A handover can precede the certificate that would state the reason.
    const bool has_moved = listener_.GetClient().GetStatus().handovers > handover_count;
    for (const auto& [sequence, elapsed_time] : missed) {
      const TimePoint time = listener_.GetTime() - network_.GetElapsedTime() + elapsed_time;
      EXPECT_TRUE(std::ranges::any_of(listener_.notices, [&](const Notice& notice) {
        return notice.start <= time && time <= notice.end &&
               (notice.reason == NoticeReason::kStalePosition ||
                notice.reason == NoticeReason::kIncomplete);
      })) << sequence;
    }
    if (!has_moved) {
      EXPECT_THAT(listener_.notices,
                  testing::Contains(testing::Field(&Notice::reason, NoticeReason::kStalePosition)));
    }
    return missed.size();
  }

  Duration hop_delay_{};  // Added between neighbouring sites.
  Duration speaker_delay_{};
  Address dropped_source_;
  TestPlayer& speaker_ = AddPlayer({.site = 0, .position = {500, 0, 0}});
  TestPlayer& listener_ = AddPlayer({.site = 2});
};

TEST_F(StalePositionTest, PlacementEndsTheGapAtASiteWithFreshPositions) {
  hop_delay_ = 95ms;
  RunFor(12s);
  EXPECT_LE(TalkAtTheEdgeOfTheRange(), kMaxGapFrameCount);
}

using StalePositionKnownIssueTest = StalePositionTest;

TEST_F(StalePositionKnownIssueTest, HasNoLongGapAtTheEdgeOfTheRangeWithoutAController) {
  hop_delay_ = 95ms;
  RunFor(12s);
  dropped_source_ = GetAddress(NodeId{kSiteCount * kMixersPerSite + 1});
  const size_t missed_count = TalkAtTheEdgeOfTheRange();
  ExpectKnownFailure([&] { EXPECT_LE(missed_count, kMaxGapFrameCount); });
}

TEST_F(StalePositionKnownIssueTest, HasNoLongGapWithStalePositions) {
  speaker_delay_ = 300ms;
  RunFor(12s);
  const size_t missed_count = TalkAtTheEdgeOfTheRange();
  ExpectKnownFailure([&] { EXPECT_LE(missed_count, kMaxGapFrameCount); });
}

TEST_F(StalePositionKnownIssueTest, PlaysTheFramesThatWaitDuringALossOnALongRoute) {
  speaker_delay_ = 300ms;
  WaitUntilSettled();
  TeleportPlayer(speaker_, {3, 0, 0});
  WaitUntilSettled();
  speaker_.SendBlock(12);
  RunFor(2s);
  ASSERT_EQ(listener_.CountMissedFrames(speaker_), 0U);
  speaker_.SendBlock(12);
  dropped_source_ = speaker_.GetAddress();
  RunFor(100ms);
  dropped_source_ = {};
  RunFor(2s);
  ExpectKnownFailure([&] { EXPECT_EQ(listener_.CountMissedFrames(speaker_), 0U); });
}

}  // namespace
}  // namespace localemix
