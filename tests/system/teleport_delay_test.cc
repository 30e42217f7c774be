// For how long the old position is heard after a teleport or a second login.

#include "lease/lease_timing.h"
#include "tests/support/known_issue.h"
#include "tests/system/notice_fixture.h"

namespace localemix {
namespace {

constexpr Vector3 kDestination{5000, 0, 0};
constexpr int kBlockFrameCount = 24;
constexpr Duration kMaxPlayoutDelay = 40ms;  // From a mix until a near listener plays it.

class TeleportDelayTest : public NoticeTest {
 protected:
  // The frames of a microphone block wait at the listener's mixer, 20 ms longer each.
  void SendBlock() { speaker_.SendBlock(kBlockFrameCount); }

  void MuteSpeakerFor(Duration duration) {
    const auto set_volume = [&](float volume) {
      ASSERT_TRUE(listener_.GetClient().SetSpeakerVolume(speaker_.GetId(), volume));
      listener_.GetClient().Poll(listener_.GetTime());
    };
    set_volume(0);
    RunFor(duration);
    set_volume(1);
  }

  // Returns how long after this call the listener plays the speaker's last frame.
  Duration MeasureRemainingSpeech() {
    const Duration start_time = network_.GetElapsedTime();
    RunFor(2s);
    const std::vector<HeardFrame>& frames = listener_.heard[speaker_.GetId()];
    EXPECT_FALSE(frames.empty());
    return frames.empty() ? 0us : frames.back().play_time - start_time;
  }

  TeleportDelayTest() {
    link_override_ = [this](const Address& source, const Address& destination,
                            LinkConditions& link) {
      if (!IsPlayerAddress(source) && !IsPlayerAddress(destination) && link.delay > 10ms)
        link.delay += backbone_delay_;
      if (source == listener_.GetAddress() || destination == listener_.GetAddress())
        link.delay += listener_delay_;
      else if (IsPlayerAddress(source) || IsPlayerAddress(destination))
        link.delay += speaker_delay_;
      if (destination == listener_.GetAddress()) link.loss_probability = downlink_loss_;
      if (source == dropped_source_) link.loss_probability = 1;
    };
  }

  Duration backbone_delay_{};
  Duration listener_delay_{};
  Duration speaker_delay_{};  // Of all its logins.
  double downlink_loss_ = 0;
  Address dropped_source_;
};

TEST_F(TeleportDelayTest, BlockIsPlayedWholeWithoutATeleport) {
  SendBlock();
  EXPECT_GT(MeasureRemainingSpeech(), 2 * kMaxPositionAge);
  EXPECT_EQ(listener_.CountMissedFrames(speaker_), 0U);
}

TEST_F(TeleportDelayTest, LostTeleportOfTheSpeakerEndsItsSpeech) {
  SendBlock();
  dropped_source_ = speaker_.GetAddress();
  TeleportPlayer(speaker_, kDestination);
  EXPECT_LE(MeasureRemainingSpeech(), kMaxPositionAge + kMaxPlayoutDelay);
}

// The first device keeps sending its position until it learns of the eviction.
TEST_F(TeleportDelayTest, EvictedLoginDoesNotConfirmItsPosition) {
  speaker_delay_ = 100ms;
  WaitUntilSettled();
  SendBlock();
  RunFor(speaker_delay_);
  AddPlayer({.site = 0, .position = kDestination, .player_id = speaker_.GetId()});
  EXPECT_LE(MeasureRemainingSpeech(), kMaxPositionAge + kMaxPlayoutDelay);
}

TEST_F(TeleportDelayTest, LostTeleportOfTheListenerEndsTheOldVoices) {
  downlink_loss_ = 0.1;  // Loss makes the lease outlast kMaxPositionAge.
  WaitUntilSettled();
  speaker_.is_talking = true;
  RunFor(1s);
  dropped_source_ = listener_.GetAddress();
  TeleportPlayer(listener_, kDestination);
  EXPECT_LE(MeasureRemainingSpeech(), kMaxPositionAge + kMaxPlayoutDelay);
}

TEST_F(TeleportDelayTest, TeleportOfADistantListenerEndsTheOldVoicesBeforeItArrives) {
  listener_delay_ = 300ms;
  WaitUntilSettled();
  speaker_.is_talking = true;
  RunFor(1s);
  TeleportPlayer(listener_, kDestination);
  EXPECT_LE(MeasureRemainingSpeech(), kMaxPositionAge + listener_delay_ + kMaxPlayoutDelay);
}

TEST_F(TeleportDelayTest, DistantListenerLosesNoFrameToAnUpdateWithoutAMove) {
  listener_delay_ = 300ms;
  WaitUntilSettled();
  speaker_.is_talking = true;
  RunFor(1s);
  TeleportPlayer(listener_, listener_.pose.position);
  TalkFor(speaker_, 1s);
  EXPECT_EQ(listener_.CountMissedFrames(speaker_), 0U);
}

TEST_F(TeleportDelayTest, BlockIsPlayedWholeDespiteALostKeepalive) {
  for (Duration delay = 10ms; delay < 200ms; delay += 20ms) {
    SendBlock();
    RunFor(delay);
    dropped_source_ = speaker_.GetAddress();
    RunFor(kKeepaliveInterval);
    dropped_source_ = {};
    RunFor(2s);
  }
  EXPECT_EQ(listener_.CountMissedFrames(speaker_), 0U);
}

TEST_F(TeleportDelayTest, ListenerHearsNoSpeechFromBeforeItsArrival) {
  TeleportPlayer(listener_, {0, 45, 0});
  RunFor(2s);
  TeleportPlayer(listener_, {});
  SendBlock();
  RunFor(100ms);
  TeleportPlayer(listener_, {0, 20, 0});
  RunFor(2s);
  EXPECT_EQ(listener_.CountHeardFrames(speaker_), 0U);
}

TEST_F(TeleportDelayTest, ListenerHearsNoSpeechFromBeforeItsEntryIntoAnInstance) {
  for (const InstanceId instance : {InstanceId{1}, InstanceId{}}) {
    RunFor(2s);
    listener_.state.instance = instance;
    TeleportPlayer(listener_, {});
  }
  SendBlock();
  RunFor(2s);
  EXPECT_EQ(listener_.CountHeardFrames(speaker_), 0U);
}

TEST_F(TeleportDelayTest, ListenerWhoTeleportsWithinRangeHearsTheWholeBlock) {
  TeleportPlayer(listener_, {0, 30, 0});
  SendBlock();
  RunFor(2s);
  EXPECT_EQ(listener_.CountMissedFrames(speaker_), 0U);
}

TEST_F(TeleportDelayTest, ListenerHearsOnlySpeechFromAfterItsUnblock) {
  ASSERT_TRUE(listener_.GetClient().BlockPlayer(speaker_.GetId()));
  RunFor(2s);
  listener_.GetClient().UnblockPlayer(speaker_.GetId());
  listener_.GetClient().Poll(listener_.GetTime());
  RunFor(5 * kFrameDuration + 5ms);
  SendBlock();
  RunFor(2s);
  EXPECT_EQ(listener_.CountHeardFrames(speaker_), 5U);
}

TEST_F(TeleportDelayTest, MutesDiscardOnlyTheFramesCapturedDuringThem) {
  for (int index = 0; index < 2; ++index) {
    MuteSpeakerFor(3 * kFrameDuration);
    RunFor(85ms);
  }
  SendBlock();
  RunFor(2s);
  EXPECT_EQ(listener_.CountHeardFrames(speaker_), kBlockFrameCount - 6U);
}

TEST_F(TeleportDelayTest, MuteShorterThanItsRampDiscardsNoFrame) {
  MuteSpeakerFor(30ms);
  RunFor(85ms);
  SendBlock();
  RunFor(2s);
  EXPECT_EQ(listener_.CountMissedFrames(speaker_), 0U);
}

TEST_F(TeleportDelayTest, ListenerWithHighMaxSpeedHearsNoSpeechFromBeforeItsArrival) {
  listener_.state.max_speed = 1000;
  TeleportPlayer(listener_, {0, 400, 0});
  RunFor(2s);
  TeleportPlayer(listener_, {});
  SendBlock();
  RunFor(2s);
  EXPECT_EQ(listener_.CountHeardFrames(speaker_), 0U);
}

// The parameter selects a failover instead of a handover.
class NewHolderTest : public TeleportDelayTest, public testing::WithParamInterface<bool> {
 protected:
  // Sends a block that started before this call, once the listener has another holder.
  void ExpectOnlyLaterSpeech() {
    const Duration change_time = network_.GetElapsedTime();
    listener_.GetClient().Poll(listener_.GetTime());
    RunFor(15ms);
    const NodeId holder = listener_.GetMixerId();
    if (GetParam()) {
      network_.RemoveNode(GetAddress(holder));
    } else {
      GetMixer(holder).StartDrain();
    }
    ASSERT_TRUE(network_.RunUntil([&] { return listener_.GetMixerId() != holder; }, 800ms));
    RunFor(50ms);
    const int later_count =
        static_cast<int>((network_.GetElapsedTime() - change_time) / kFrameDuration);
    speaker_.SendBlock(later_count + 8);
    RunFor(2s);
    const std::vector<HeardFrame>& frames = listener_.heard[speaker_.GetId()];
    ASSERT_FALSE(frames.empty());
    const Duration first_delay = speaker_.capture_times.at(frames.front().sequence) - change_time;
    EXPECT_GE(first_delay, 0ms);
    if (GetParam()) return;  // A failover may skip frames.
    EXPECT_LE(first_delay, kFrameDuration);
  }
};

INSTANTIATE_TEST_SUITE_P(IsFailover, NewHolderTest, testing::Bool());

TEST_P(NewHolderTest, PlaysNoSpeechFromBeforeTheListenersArrival) {
  TeleportPlayer(listener_, {0, 45, 0});
  RunFor(2s);
  TeleportPlayer(listener_, {});
  ExpectOnlyLaterSpeech();
}

TEST_P(NewHolderTest, PlaysNoSpeechFromBeforeTheListenersUnblock) {
  ASSERT_TRUE(listener_.GetClient().BlockPlayer(speaker_.GetId()));
  RunFor(2s);
  listener_.GetClient().UnblockPlayer(speaker_.GetId());
  ExpectOnlyLaterSpeech();
}

class BackboneDelayTest : public TeleportDelayTest, public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(Milliseconds, BackboneDelayTest, testing::Range(50, 170, 8));

// The speaker migrates to another core during the last block.
TEST_P(BackboneDelayTest, BlocksArePlayedWhole) {
  backbone_delay_ = GetParam() * 1ms;
  WaitUntilSettled();
  for (int index = 0; index < 4; ++index) {
    speaker_.SendBlock(18);  // With its margin, the last frame waits nearly kMaxFrameWait.
    RunFor(1505ms);
  }
  EXPECT_EQ(listener_.CountMissedFrames(speaker_), 0U);
}

using TeleportDelayKnownIssueTest = TeleportDelayTest;

TEST_F(TeleportDelayKnownIssueTest, LostTeleportActsAsSoonAsADeliveredOneOnALongRoute) {
  backbone_delay_ = 200ms;
  WaitUntilSettled();
  const Vector3 origin = speaker_.pose.position;
  const auto count_heard_frames = [&](Address dropped_source) {
    TeleportPlayer(speaker_, origin);
    RunFor(3s);
    const size_t previous_count = listener_.CountHeardFrames(speaker_);
    SendBlock();
    RunFor(80ms);
    dropped_source_ = dropped_source;
    TeleportPlayer(speaker_, kDestination);
    RunFor(2s);
    return listener_.CountHeardFrames(speaker_) - previous_count;
  };
  const size_t delivered_count = count_heard_frames({});
  ASSERT_GT(delivered_count, 0U);
  const size_t lost_count = count_heard_frames(speaker_.GetAddress());
  ASSERT_LE(lost_count, delivered_count + 3);
  ExpectKnownFailure([&] { EXPECT_LE(lost_count, delivered_count + 1); });
}

using DistantTeleportKnownIssueTest = ConversationTest;

// The client cannot tell that the speaker is in range of both positions.
TEST_F(DistantTeleportKnownIssueTest, TeleportOfADistantListenerWithinRangeLosesNoFrame) {
  link_override_ = [&](const Address& source, const Address& destination, LinkConditions& link) {
    if (source == listener_.GetAddress() || destination == listener_.GetAddress())
      link.delay += 300ms;
  };
  WaitUntilSettled();
  TalkFor(speaker_, 2s);
  RunFor(1s);
  ASSERT_EQ(listener_.CountMissedFrames(speaker_), 0U);
  speaker_.is_talking = true;
  RunFor(1s);
  TeleportPlayer(listener_, {25, 0, 0});
  TalkFor(speaker_, 1s);
  RunFor(1s);
  ExpectKnownFailure([&] { EXPECT_EQ(listener_.CountMissedFrames(speaker_), 0U); });
}

}  // namespace
}  // namespace localemix
