#include "client/mix_receiver.h"

#include <gmock/gmock.h>

namespace localemix {
namespace {

class MixReceiverTest : public testing::Test, public ClientObserver {
 protected:
  MixReceiverTest() { clock_.ReceiveTiming(now_, {now_ - 10ms, now_ - 20ms, 0us}); }

  void PlayMix(const ScheduledMix& mix) override { played_sequences_.push_back(mix.mix_sequence); }
  void OnNotice(const Notice& notice) override {
    if (notice.reason != NoticeReason::kOverBudget) notices_.push_back(notice);
  }

  void ReceiveMix(Duration max_wait, Duration lag) {
    now_ += kFrameDuration;
    Downlink downlink;
    downlink.timing.stamp = now_ - 10ms;
    downlink.emission = Emission{.fencing_token = 1, .mix_sequence = sequence_};
    downlink.emission->completeness.mix_count = sequence_++;
    downlink.emission->mix = Mix{.lag = lag,
                                 .slot_count = 8,
                                 .max_wait = ToCompactDelay(max_wait),
                                 .speakers = {SpeakerSummary{}}};
    receiver_.GetReorderBuffer().SkipToToken(now_, 1);
    receiver_.ReceiveEmission(now_, now_, NodeId{1}, clock_, downlink);
  }

  TimePoint now_{1000s};
  uint32_t sequence_ = 0;
  ClockSync clock_;
  MixReceiver receiver_{*this};
  std::vector<uint32_t> played_sequences_;
  std::vector<Notice> notices_;
};

TEST_F(MixReceiverTest, SkipsAndReportsAMixWhoseTotalWaitExceedsTheLimit) {
  ReceiveMix(200ms, 0ms);
  ReceiveMix(0ms, 300ms);
  EXPECT_THAT(notices_, testing::IsEmpty());
  ReceiveMix(200ms, 300ms);
  ReceiveMix(0ms, 0ms);
  EXPECT_THAT(played_sequences_, testing::ElementsAre(0, 1, 3));
  EXPECT_THAT(notices_,
              testing::ElementsAre(testing::Field(&Notice::reason, NoticeReason::kIncomplete)));
}

}  // namespace
}  // namespace localemix
