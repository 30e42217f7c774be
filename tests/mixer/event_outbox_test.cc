#include "mixer/control/event_outbox.h"

#include <gtest/gtest.h>

namespace localemix {
namespace {

class EventOutboxTest : public testing::Test {
 protected:
  EventOutboxTest() { exchange_.ActivateCore(now_, kFirstCore); }

  void BroadcastStatus(int count, Duration interval) {
    for (int index = 0; index < count; ++index) {
      now_ += interval;
      ++view_.version;
      outbox_.BroadcastView(now_, std::make_shared<const MixerView>(view_));
      outbox_.BroadcastWatermark(now_, std::make_shared<const Watermark>());
      outbox_.PostEvents(now_);
    }
  }
  size_t CountQueuedBatches() { return exchange_.GetEvents(kFirstCore).GetSize(); }

  CoreExchange exchange_{std::vector<CorePort>(1)};
  EventOutbox outbox_{exchange_};
  MixerView view_;
  TimePoint now_{1000s};
};

TEST_F(EventOutboxTest, StalledCoreGetsOnlyTheNewestViewAndTheDropTime) {
  BroadcastStatus(1000, kStatusInterval);
  EXPECT_LT(CountQueuedBatches(), 200U);
  EXPECT_EQ(exchange_.GetWatermarkDropTime(kFirstCore).load(), now_);
  const auto view = exchange_.TakeNewestView(kFirstCore);
  ASSERT_NE(view, nullptr);
  EXPECT_EQ(view->version, view_.version);

  exchange_.GetEvents(kFirstCore).ConsumeAll([](const EventBatch&) {});
  BroadcastStatus(1, kStatusInterval);
  EXPECT_EQ(CountQueuedBatches(), 1U);
  EXPECT_LT(exchange_.GetWatermarkDropTime(kFirstCore).load(), now_);
  EXPECT_EQ(exchange_.TakeNewestView(kFirstCore), nullptr);
}

TEST_F(EventOutboxTest, ShortStallDropsNothing) {
  BroadcastStatus(1000, 1ms);
  EXPECT_EQ(CountQueuedBatches(), 1000U);
}

TEST_F(EventOutboxTest, ProcessPauseDropsNothing) {
  now_ += 60s;
  BroadcastStatus(10, 1ms);
  EXPECT_EQ(CountQueuedBatches(), 10U);
}

}  // namespace
}  // namespace localemix
