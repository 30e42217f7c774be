#include "tests/system/cluster_fixture.h"

namespace localemix {
namespace {

using testing::IsEmpty;

class HeldPacketsTest : public ConversationTest {
 protected:
  using LinkFilter = std::function<bool(const Address& source, const Address& destination)>;
  static constexpr Duration kMaxDelay = 50ms + 500ms;  // The pair's route and the promised wait.

  // `get_delay` maps the time since this call to the added delay of the links of `filter`.
  void AddDelay(const LinkFilter& filter, const std::function<Duration(Duration)>& get_delay) {
    link_override_ = [=, this, start = network_.GetElapsedTime()](
                         const Address& source, const Address& destination, LinkConditions& link) {
      if (filter(source, destination)) link.delay += get_delay(network_.GetElapsedTime() - start);
    };
  }

  void HoldPackets(const LinkFilter& filter, Duration duration) {
    AddDelay(filter, [=](Duration elapsed) { return std::max(duration - elapsed, 0us); });
  }

  void TalkThroughGrowingQueue(const LinkFilter& filter) {
    speaker_.is_talking = true;
    RunFor(1s);
    AddDelay(filter, [](Duration elapsed) { return elapsed < 5s ? elapsed / 6 : 0us; });
    RunFor(5s);
    speaker_.is_talking = false;
    WaitUntilSettled();
  }

  std::vector<int64_t> ListExcessiveDelaysMs() {
    std::vector<int64_t> delays;
    for (const HeardFrame& frame : listener_.heard[speaker_.GetId()]) {
      const Duration delay = frame.play_time - speaker_.capture_times.at(frame.sequence);
      if (delay > kMaxDelay) delays.push_back(delay / 1ms);
    }
    return delays;
  }

  const LinkFilter uplink_ = [this](const Address& source, const Address&) {
    return source == speaker_.GetAddress();
  };
  const LinkFilter downlink_ = [this](const Address&, const Address& destination) {
    return destination == listener_.GetAddress();
  };
  const LinkFilter backbone_ = [this](const Address& source, const Address& destination) {
    return !IsPlayerAddress(source) && !IsPlayerAddress(destination);
  };
};

TEST_F(HeldPacketsTest, HeldWordIsDroppedAndReported) {
  for (const LinkFilter& filter : {uplink_, backbone_, downlink_}) {
    for (const Duration duration : {600ms, 900ms, 1400ms}) {
      listener_.notices.clear();
      HoldPackets(filter, duration);
      TalkFor(speaker_, 300ms);
      WaitUntilSettled();
      EXPECT_THAT(listener_.notices,
                  testing::Contains(testing::Field(
                      &Notice::reason,
                      testing::AnyOf(NoticeReason::kIncomplete, NoticeReason::kStalePosition))));
    }
  }
  EXPECT_THAT(ListExcessiveDelaysMs(), IsEmpty());
}

TEST_F(HeldPacketsTest, GrowingQueueDoesNotCountAsRoute) {
  for (const LinkFilter& filter : {uplink_, backbone_}) TalkThroughGrowingQueue(filter);
  EXPECT_THAT(ListExcessiveDelaysMs(), IsEmpty());
}

// The listener is handed over to a link that has never measured a delay without the queue.
TEST_F(HeldPacketsTest, QueueOnANewLinkDoesNotCountAsRoute) {
  for (const LinkFilter& filter : {uplink_, backbone_}) TalkThroughGrowingQueue(filter);
  ASSERT_THAT(ListExcessiveDelaysMs(), IsEmpty());
  TalkThroughGrowingQueue(downlink_);
  EXPECT_THAT(ListExcessiveDelaysMs(), IsEmpty());
}

TEST_F(HeldPacketsTest, QueueOnANewUplinkDoesNotCountAsRoute) {
  speaker_.is_talking = true;
  RunFor(1s);
  AddDelay(uplink_, [](Duration elapsed) { return elapsed / 6; });
  RunFor(3s);
  KillSite(GetSite(speaker_.GetMixerId()));
  RunFor(6s);
  EXPECT_THAT(ListExcessiveDelaysMs(), IsEmpty());
}

// The client has never measured a delay without the queue.
TEST_F(HeldPacketsTest, QueueBeforeAJoinDoesNotCountAsRoute) {
  TestPlayer& player = AddPlayer({.site = 2});
  AddDelay([&](const Address&,
               const Address& destination) { return destination == player.GetAddress(); },
           [](Duration elapsed) { return 300ms + elapsed / 16; });
  TalkFor(speaker_, 5s);
  ASSERT_GT(player.CountHeardFrames(speaker_), 0);
  EXPECT_LE(player.GetLastDelay(speaker_), kMaxDelay);
}

TEST_F(HeldPacketsTest, LongerRouteIsNoWait) {
  AddDelay(uplink_, [](Duration) { return 500ms; });
  WaitUntilSettled();
  TalkFor(speaker_, 1s);
  RunFor(1s);
  EXPECT_EQ(listener_.CountMissedFrames(speaker_), 0);
}

}  // namespace
}  // namespace localemix
