#include <gmock/gmock.h>

#include "codec/tagged_codec.h"
#include "tests/mixing/engine_harness.h"

namespace localemix {
namespace {

constexpr StreamId kNewStreamId = 1;

// Two logins of one player, whose sequences are on one scale. The harness checks their order.
class StreamArbiterTest : public testing::Test {
 protected:
  StreamArbiterTest() {
    old_login.get_delays = MakeConstantDelay(150ms);
    new_login.is_talking = false;
    new_login.corrupt_frame = [this](VoiceFrame& frame) {
      payload = MakeTaggedFrame(old_login.id, frame.sequence);
      frame.payload = payload;
      frame.speaker_id = old_login.id;
      frame.stream_id = kNewStreamId;
      frame.is_joining = frame.spurt_index < 10;
    };
    harness.RunFor(1s);
  }

  EngineHarness harness;
  MixEngine& successor = harness.AddEngine({});
  Player& listener = harness.AddListener();
  Player& old_login = harness.AddSpeaker({});
  Player& new_login = harness.AddSpeaker({});
  TaggedFrame payload{};
};

TEST_F(StreamArbiterTest, NewStreamDoesNotOvertakeTheOldOne) {
  old_login.is_talking = false;
  new_login.is_talking = true;
  harness.RunFor(1s);
  harness.Drain();
  EXPECT_THAT(listener.ListHeardFrames(old_login), testing::IsSupersetOf(MakeRange(0, 50)));
  EXPECT_THAT(listener.ListHeardFrames(old_login), testing::IsSupersetOf(MakeRange(80, 100)));
  EXPECT_THAT(listener.ListUnexplainedFrames(old_login, 100), testing::IsEmpty());
}

// The parameter is the old login's pause. After a short one, the resume point still has its cursor.
class SupersededStreamTest : public StreamArbiterTest,
                             public testing::WithParamInterface<Duration> {};
INSTANTIATE_TEST_SUITE_P(Pauses, SupersededStreamTest, testing::Values(600ms, 3s));

TEST_P(SupersededStreamTest, SuccessorSkipsTheOldStreamOnceItsPredecessorHasPlayedTheNewOne) {
  old_login.is_talking = false;
  harness.RunFor(GetParam());
  // Only the successor gets the old login's last frames, so each engine admits another stream.
  old_login.get_delays = [](int) { return std::vector<Duration>{}; };
  old_login.corrupt_frame = [&](const VoiceFrame& frame) {
    successor.InsertFrame(harness.GetTime(), frame);
  };
  for (Player* login : {&old_login, &new_login}) {
    login->is_talking = true;
    harness.RunFor(100ms);
    login->is_talking = false;
  }
  const ResumePoint point = harness.GetEngine().StopMixing(harness.GetTime(), listener.GetIndex());
  const std::vector<int> heard_frames = listener.ListHeardFrames(old_login);
  successor.StartMixing(harness.GetTime(), listener.GetIndex(), point, 350ms);
  harness.Drain();
  EXPECT_EQ(listener.ListHeardFrames(old_login), heard_frames);
}

TEST_F(StreamArbiterTest, OnlyAnotherLoginInvalidatesStalePositions) {
  old_login.get_delays = MakeConstantDelay(250ms);
  const auto count_frames_after_login = [&](StreamId stream_id) {
    harness.RunFor(1s);
    const size_t previous_count = listener.ListHeardFrames(old_login).size();
    harness.GetEngine().ObserveLogin(harness.GetTime(), old_login.id, stream_id);
    harness.RunFor(200ms);
    return listener.ListHeardFrames(old_login).size() - previous_count;
  };
  EXPECT_EQ(count_frames_after_login(0), 10U);
  EXPECT_EQ(count_frames_after_login(kNewStreamId), 0U);
}

}  // namespace
}  // namespace localemix
