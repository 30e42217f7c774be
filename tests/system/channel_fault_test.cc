// Channels across handovers, failures and loss.

#include "channels/channel_directory.h"
#include "tests/system/channel_fixture.h"

namespace localemix {
namespace {

class ChannelFaultTest : public SquadTest {
 protected:
  static constexpr size_t kMaxGapLength = 1s / kFrameDuration;

  ChannelFaultTest() {
    speaker_.is_talking = true;
    RunFor(1s);
  }

  // Returns the number of absent frames, each of which must have a notice.
  size_t FinishSpeech() {
    TalkFor(speaker_, 4s);
    WaitForNotices();
    EXPECT_EQ(CountUnreportedFrames(listener_, speaker_), 0U);
    EXPECT_EQ(listener_.channel_frames[speaker_.GetId()].back().sequence,
              speaker_.capture_times.rbegin()->first);
    return CountAbsentFrames(listener_, speaker_);
  }

  void DrainMixers(const std::vector<NodeId>& ids) {
    for (const NodeId id : ids) GetMixer(id).StartDrain();
    for (const NodeId id : ids) {
      EXPECT_TRUE(
          network_.RunUntil([&] { return GetMixer(id).GetStatus().attachment_count == 0; }, 10s));
    }
  }

  void DisconnectFor(const TestPlayer& player, Duration duration) {
    link_override_ = [&](const Address& source, const Address& destination, LinkConditions& link) {
      if (source == player.GetAddress() || destination == player.GetAddress())
        link.loss_probability = 1;
    };
    RunFor(duration);
    link_override_ = nullptr;
  }

  // The notices end once the failure is over.
  void ExpectRecovery() {
    RunFor(3s);
    listener_.channel_notices.clear();
    listener_.channel_frames.clear();
    speaker_.capture_times.clear();
    speaker_.is_talking = true;
    EXPECT_EQ(FinishSpeech(), 0U);
    EXPECT_THAT(listener_.channel_notices, testing::IsEmpty());
  }
};

TEST_F(ChannelFaultTest, HandoversInsideASiteLoseNothing) {
  DrainMixers({listener_.GetMixerId(), speaker_.GetMixerId()});
  EXPECT_EQ(FinishSpeech(), 0U);
  EXPECT_THAT(listener_.channel_notices, testing::IsEmpty());
}

TEST_F(ChannelFaultTest, HandoversBetweenSitesLoseNothing) {
  DrainMixers(GetSiteMixers(2));
  DrainMixers(GetSiteMixers(0));
  EXPECT_EQ(FinishSpeech(), 0U);
  EXPECT_EQ(GetSite(listener_.GetMixerId()), 1);
  EXPECT_THAT(listener_.channel_notices, testing::IsEmpty());
}

TEST_F(ChannelFaultTest, ListenerLosesItsSite) {
  KillSite(2);
  EXPECT_LE(FinishSpeech(), kMaxGapLength);
  ExpectRecovery();
}

TEST_F(ChannelFaultTest, SpeakerLosesItsSite) {
  KillSite(0);
  EXPECT_LE(FinishSpeech(), kMaxGapLength);
  ExpectRecovery();
}

TEST_F(ChannelFaultTest, BothHoldersPause) {
  const std::array holders{GetAddress(speaker_.GetMixerId()), GetAddress(listener_.GetMixerId())};
  for (const Address& holder : holders) network_.PauseNode(holder);
  RunFor(3s);
  for (const Address& holder : holders) network_.ResumeNode(holder);
  EXPECT_LE(FinishSpeech(), kMaxGapLength);
  ExpectRecovery();
}

TEST_F(ChannelFaultTest, HomesFailAndRestartWithoutAGap) {
  std::vector<ChannelPeers::Mixer> mixers;
  for (const auto& [id, mixer] : mixers_) mixers.push_back({id, static_cast<SiteId>(GetSite(id))});
  const auto has_no_player = [&](NodeId id) {
    return id != speaker_.GetMixerId() && id != listener_.GetMixerId();
  };
  ChannelId channel_id{100};
  while (!std::ranges::all_of(SelectChannelHomes(channel_id, mixers), has_no_player))
    channel_id = ChannelId{ToInteger(channel_id) + 1};
  for (TestPlayer* player : {&speaker_, &listener_}) {
    player->state.channels.push_back({channel_id, true});
    ChangeRole(*player);
  }
  RunFor(1s);
  AddressChannels(speaker_, {channel_id});
  const MixerIds homes = SelectChannelHomes(channel_id, mixers);
  for (const NodeId home : homes) network_.RemoveNode(GetAddress(home));
  RunFor(4s);
  TestPlayer& late_listener = AddMember(2, {{channel_id}});
  RunFor(4s);
  EXPECT_GT(CountPlayedFrames(late_listener, speaker_), 100U);
  for (const NodeId home : homes) StartMixer(home);
  EXPECT_EQ(FinishSpeech(), 0U);
  ExpectRecovery();
}

TEST_F(ChannelFaultTest, EveryLostFrameIsReportedAndLittleElse) {
  link_override_ = [&](const Address&, const Address&, LinkConditions& link) {
    link.loss_probability = 0.01;
    link.duplication_probability = 0.05;
    link.jitter = 8ms;
  };
  for (int index = 0; index < 40; ++index) TalkFor(speaker_, index % 2 == 0 ? 20ms : 700ms);
  const size_t absent_count = FinishSpeech();
  EXPECT_GT(absent_count, 5U);
  EXPECT_LT(absent_count, speaker_.capture_times.size() / 25);
  EXPECT_LE(listener_.channel_notices.size(), absent_count);
}

TEST_F(ChannelFaultTest, SpeechOfAPlayerWithoutAMixerIsReportedAtOnceAndOnItsReturn) {
  DisconnectFor(speaker_, 2s);
  EXPECT_LE(CountUnreportedFrames(listener_, speaker_), 50U);
  DisconnectFor(speaker_, 20s);
  EXPECT_GT(FinishSpeech(), 1100U);
  ExpectRecovery();
}

TEST_F(ChannelFaultTest, ListenerWithoutAMixerIsToldMeanwhile) {
  DisconnectFor(listener_, 8s);
  EXPECT_LE(CountUnreportedFrames(listener_, speaker_), 50U);
  EXPECT_GT(FinishSpeech(), 400U);
  ExpectRecovery();
}

TEST_F(ChannelFaultTest, SpeechInAnIsolatedSiteIsReportedWhenItReturns) {
  const auto is_inside = [&](const Address& address) {
    return address == speaker_.GetAddress() ||
           std::ranges::count(GetSiteMixers(0), address, GetAddress) > 0;
  };
  link_override_ = [&](const Address& source, const Address& destination, LinkConditions& link) {
    if (is_inside(source) != is_inside(destination)) link.loss_probability = 1;
  };
  RunFor(15s);
  link_override_ = nullptr;
  EXPECT_GT(FinishSpeech(), 700U);
  ExpectRecovery();
}

TEST_F(ChannelFaultTest, LastFramesBeforeALeaveAreReported) {
  link_override_ = [&](const Address&, const Address& destination, LinkConditions& link) {
    if (destination == listener_.GetAddress()) link.loss_probability = 1;
  };
  RunFor(60ms);
  speaker_.is_talking = false;
  speaker_.GetClient().Disconnect(speaker_.GetTime());
  RunFor(60ms);
  link_override_ = nullptr;
  WaitForNotices();
  EXPECT_GT(CountAbsentFrames(listener_, speaker_), 2U);
  EXPECT_EQ(CountUnreportedFrames(listener_, speaker_), 0U);
}

}  // namespace
}  // namespace localemix
