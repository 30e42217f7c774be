#include "routing/best_delays_elision.h"

#include <gtest/gtest.h>

namespace localemix {
namespace {

class BestDelaysElisionTest : public testing::Test {
 protected:
  // Returns the next frame as it travels.
  VoiceFrame SendFrame() {
    now += kFrameDuration;
    VoiceFrame sent = frame;
    if (!sender.MustSendDelays(now, frame, mixers, kAllSites)) sent.best_delays = {};
    return sent;
  }
  SiteDelays DeliverFrame() {
    VoiceFrame sent = SendFrame();
    receiver.RestoreDelays(now, sent);
    return sent.best_delays;
  }
  // Returns how many of them had delays.
  int DropFrames(int frame_count) {
    int count = 0;
    while (frame_count-- > 0) count += SendFrame().best_delays.delays.empty() ? 0 : 1;
    return count;
  }

  TimePoint now{};
  VoiceFrame frame{.speaker_id = PlayerId{1}, .spurt_index = 255, .best_delays = {{100, 200}}};
  std::vector<NodeId> mixers{NodeId{1}};
  BestDelaysSender sender;
  BestDelaysReceiver receiver;
};

TEST_F(BestDelaysElisionTest, MostFramesOmitTheDelays) { EXPECT_LE(DropFrames(100), 12); }

TEST_F(BestDelaysElisionTest, EveryFrameHasCurrentDelaysAcrossChangesAndPauses) {
  for (int index = 0; index < 1000; ++index) {
    if (index % 37 == 0) ++frame.best_delays.delays[1];
    if (index % 7 == 0) now += index * 4ms;
    ASSERT_EQ(DeliverFrame(), frame.best_delays) << index;
  }
}

TEST_F(BestDelaysElisionTest, NewSubscriberGetsTheDelaysDespiteTwoLosses) {
  DropFrames(14);
  mixers.push_back(NodeId{2});
  DropFrames(2);
  EXPECT_EQ(DeliverFrame(), frame.best_delays);
}

TEST_F(BestDelaysElisionTest, RecoversFromALongerLoss) {
  DropFrames(3);
  EXPECT_EQ(DeliverFrame(), SiteDelays{});
  for (int index = 0; index < 9; ++index) DeliverFrame();
  EXPECT_EQ(DeliverFrame(), frame.best_delays);
}

}  // namespace
}  // namespace localemix
