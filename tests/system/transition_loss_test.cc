// Speech that is lost when a route changes or starts to lose packets.

#include "codec/tagged_codec.h"
#include "tests/support/known_issue.h"
#include "tests/system/notice_fixture.h"

namespace localemix {
namespace {

using testing::IsEmpty;

class TransitionLossTest : public NoticeTest {
 protected:
  void FinishSpeech() {
    speaker_.is_talking = false;
    WaitUntilSettled();
  }
};

TEST_F(TransitionLossTest, SpeechAfterAQuickReconnectIsHeardFromTheConnection) {
  speaker_.is_talking = true;
  RunFor(1s);
  speaker_.GetClient().Disconnect(speaker_.GetTime());
  speaker_.is_talking = false;
  TestPlayer& successor =
      AddPlayer({.site = 0, .position = {3, 0, 0}, .player_id = speaker_.GetId()});
  successor.next_sequence = speaker_.next_sequence + 1000;
  successor.is_talking = true;
  ASSERT_TRUE(network_.RunUntil(
      [&] { return successor.GetClient().GetStatus().state == ConnectionState::kConnected; }, 2s));
  successor.capture_times.clear();
  TalkFor(successor, 1s);
  for (const HeardFrame& frame : listener_.heard[successor.GetId()])
    successor.capture_times.erase(frame.sequence);
  EXPECT_THAT(successor.capture_times, IsEmpty());
}

// The parameter is the time from another mixer's isolation until the speaker's mixer is drained.
class IsolationHandoverTest : public TransitionLossTest,
                              public testing::WithParamInterface<Duration> {};

TEST_P(IsolationHandoverTest, SpeakersHandoverLosesNoFrame) {
  speaker_.is_talking = true;
  RunFor(1s);
  const NodeId holder_id = speaker_.GetMixerId();
  std::vector<NodeId> neighbor_ids = GetSiteMixers(GetSite(holder_id));
  std::erase(neighbor_ids, holder_id);
  const Address isolated = GetAddress(neighbor_ids.at(0));
  link_override_ = [&](const Address& source, const Address& destination, LinkConditions& link) {
    if ((source == isolated || destination == isolated) && !IsPlayerAddress(source) &&
        !IsPlayerAddress(destination))
      link.loss_probability = 1;
  };
  RunFor(GetParam());
  SubmitCommand(SetMemberState{holder_id, MemberState::kDraining});
  RunFor(3s);
  FinishSpeech();
  EXPECT_NE(speaker_.GetMixerId(), holder_id);
  EXPECT_EQ(listener_.CountMissedFrames(speaker_), 0);
}

INSTANTIATE_TEST_SUITE_P(Delays, IsolationHandoverTest, testing::Values(0ms, 100ms, 400ms));

// The speaker is so distant that its position is stale, and needs confirmations.
class LongRouteTest : public TransitionLossTest {
 protected:
  LongRouteTest() {
    link_override_ = [this](const Address& source, const Address& destination,
                            LinkConditions& link) {
      if (source == speaker_.GetAddress() || destination == speaker_.GetAddress())
        link.delay += 250ms;
      if (IsPlayerAddress(source) || IsPlayerAddress(destination)) return;
      link.delay += bundle_interval_ - network_.GetElapsedTime() % bundle_interval_;
      link.jitter += jitter_;
    };
    WaitUntilSettled();
  }

  // Counts from `skipped_duration` into the speech.
  size_t CountMissedFrames(Duration skipped_duration = {}) {
    speaker_.is_talking = true;
    RunFor(skipped_duration);
    speaker_.capture_times.clear();
    RunFor(2s);
    FinishSpeech();
    for (const HeardFrame& frame : listener_.heard[speaker_.GetId()])
      speaker_.capture_times.erase(frame.sequence);
    return speaker_.capture_times.size();
  }

  // Of the links between servers.
  Duration bundle_interval_ = 1us;
  Duration jitter_{};
};

TEST_F(LongRouteTest, ShortBundlesOnALongRouteLoseNoFrame) {
  bundle_interval_ = 50ms;
  // FirstShortBundlesOnALongRouteLoseNoFrame includes the skipped time.
  EXPECT_EQ(CountMissedFrames(200ms), 0U);
}

TEST_F(LongRouteTest, JitterOnALongRouteLosesNoFrame) {
  jitter_ = 18ms;
  // As in FirstShortBundlesOnALongRouteLoseNoFrame, the allowance lags behind new jitter.
  EXPECT_EQ(CountMissedFrames(2 * kFrameDuration), 0U);
  for (int spurt = 0; spurt < 3; ++spurt) EXPECT_EQ(CountMissedFrames(), 0U);
}

TEST_F(LongRouteTest, PastJitterDoesNotProlongAnUnconfirmedPosition) {
  // Returns until when after a block its frames are played, although no confirmation follows it.
  // Their number would also depend on whether the jitter buffer is catching up.
  const auto measure_unconfirmed_time = [&] {
    listener_.heard.clear();
    const Duration send_time = network_.GetElapsedTime();
    const auto conditions = link_override_;
    speaker_.SendBlock(12);
    link_override_ = [&](const Address& source, const Address& destination, LinkConditions& link) {
      conditions(source, destination, link);
      if (source == speaker_.GetAddress()) link.loss_probability = 1;
    };
    RunFor(300ms);
    link_override_ = conditions;
    WaitUntilSettled();
    const auto& frames = listener_.heard[speaker_.GetId()];
    return frames.empty() ? Duration{} : frames.back().play_time - send_time;
  };
  const Duration steady_time = measure_unconfirmed_time();
  ASSERT_LT(listener_.CountHeardFrames(speaker_), 12U);
  bundle_interval_ = 50ms;
  TalkFor(speaker_, 1s);
  bundle_interval_ = 1us;
  RunFor(1s);
  EXPECT_LE(measure_unconfirmed_time(), steady_time + kFrameDuration);
}

using LongRouteKnownIssueTest = LongRouteTest;

// The allowance for jitter is that of the earlier confirmations, so it lags behind a new maximum.
TEST_F(LongRouteKnownIssueTest, FirstShortBundlesOnALongRouteLoseNoFrame) {
  size_t missed_count = 0;
  for (Duration phase{}; phase < 50ms; phase += 10ms) {
    bundle_interval_ = 1us;
    RunFor(1s + phase - network_.GetElapsedTime() % 50ms);
    bundle_interval_ = 50ms;
    missed_count += CountMissedFrames();
    ASSERT_LE(speaker_.capture_times.size(), 200ms / kFrameDuration);
  }
  ExpectKnownFailure([&] { EXPECT_EQ(missed_count, 0U); });
}

// Such a wait counts as a stall, which could hide a teleport.
TEST_F(LongRouteKnownIssueTest, BundledPacketsOnALongRouteLoseNoFrame) {
  bundle_interval_ = 140ms;
  const size_t missed_count = CountMissedFrames();
  ASSERT_GT(listener_.CountHeardFrames(speaker_), 0);
  ExpectKnownFailure([&] { EXPECT_EQ(missed_count, 0U); });
}

using TransitionLossKnownIssueTest = TransitionLossTest;

TEST_F(TransitionLossKnownIssueTest, TwoDistantFailoversLoseAtMostTwoSeconds) {
  link_override_ = [&](const Address& source, const Address& destination, LinkConditions& link) {
    if (source == listener_.GetAddress() || destination == listener_.GetAddress())
      link.delay += 375ms;
  };
  WaitUntilSettled();
  speaker_.is_talking = true;
  RunFor(1s);
  for (int count = 0; count < 2; ++count) {
    const NodeId holder_id = listener_.GetMixerId();
    KillSite(GetSite(holder_id));
    ASSERT_TRUE(network_.RunUntil(
        [&] { return listener_.GetMixerId() != holder_id && listener_.GetMixerId() != kNoNode; },
        3s));
  }
  RunFor(4s);
  FinishSpeech();
  ASSERT_THAT(ListUnreportedFrames(), IsEmpty());
  ExpectKnownFailure(
      [&] { EXPECT_LE(listener_.CountMissedFrames(speaker_), 2s / kFrameDuration); });
}

TEST_F(TransitionLossTest, FirstLossOfAnUplinkLosesNoFrame) {
  speaker_.is_talking = true;
  RunFor(1s);
  link_override_ = [&](const Address& source, const Address&, LinkConditions& link) {
    if (source == speaker_.GetAddress()) link.loss_probability = 1;
  };
  RunFor(kFrameDuration);
  link_override_ = nullptr;
  RunFor(1s);
  FinishSpeech();
  EXPECT_EQ(listener_.CountMissedFrames(speaker_), 0);
}

TEST_F(TransitionLossTest, LostFrameOfABlockIsNotRepeatedAfterTheUnblock) {
  ASSERT_TRUE(speaker_.GetClient().BlockPlayer(listener_.GetId()));
  RunFor(1s);
  const auto send_frame = [&](uint32_t sequence, Duration age) {
    speaker_.GetClient().SendVoiceFrame(speaker_.GetTime(), speaker_.GetTime() - age, sequence,
                                        MakeTaggedFrame(speaker_.GetId(), sequence));
  };
  link_override_ = [](const Address&, const Address&, LinkConditions& link) {
    link.loss_probability = 1;
  };
  send_frame(1, 2 * kFrameDuration);
  link_override_ = nullptr;
  speaker_.GetClient().UnblockPlayer(listener_.GetId());
  send_frame(2, kFrameDuration);
  RunFor(1s);
  EXPECT_THAT(listener_.heard[speaker_.GetId()],
              testing::ElementsAre(testing::Field(&HeardFrame::sequence, 2U)));
}

TEST_F(TransitionLossKnownIssueTest, HandoverToAMuchShorterRouteLosesNoFrame) {
  const int slow_site = GetSite(listener_.GetMixerId());
  const Duration start = network_.GetElapsedTime();
  std::set<Address> slow_addresses;
  for (const NodeId id : GetSiteMixers(slow_site)) slow_addresses.insert(GetAddress(id));
  link_override_ = [&](const Address& source, const Address& destination, LinkConditions& link) {
    if (slow_addresses.contains(source) != slow_addresses.contains(destination))
      link.delay += std::min<Duration>((network_.GetElapsedTime() - start) / 4, 190ms);
  };
  speaker_.is_talking = true;
  RunFor(2s);
  const uint32_t first_sequence = speaker_.next_sequence;  // The delay is constant from here on.
  ASSERT_EQ(GetSite(listener_.GetMixerId()), slow_site);
  ASSERT_TRUE(network_.RunUntil([&] { return GetSite(listener_.GetMixerId()) != slow_site; }, 30s));
  RunFor(2s);
  FinishSpeech();
  ASSERT_EQ(listener_.GetClient().GetStatus().failovers, 0);
  ASSERT_THAT(ListUnreportedFrames(), testing::Each(testing::Lt(first_sequence)));
  const auto heard_count = std::ranges::count_if(
      listener_.heard[speaker_.GetId()],
      [&](const HeardFrame& frame) { return frame.sequence >= first_sequence; });
  const auto spoken_count = std::distance(speaker_.capture_times.lower_bound(first_sequence),
                                          speaker_.capture_times.end());
  ExpectKnownFailure([&] { EXPECT_EQ(heard_count, spoken_count); });
}

}  // namespace
}  // namespace localemix
