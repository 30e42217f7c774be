#include "protocol/control_messages.h"
#include "tests/system/cluster_fixture.h"

namespace localemix {
namespace {

// The speaker blocks as many players as possible, among them one at its site and one at another.
class BlockListTest : public ConversationTest {
 protected:
  BlockListTest() {
    BlockPlayers(speaker_);
    WaitUntilSettled();
    for (TestPlayer* player : blocked_players_) player->is_talking = true;
  }

  // It has the longest encoding.
  static PlayerId GetAbsentPlayerId(size_t index) { return PlayerId{UINT64_MAX - index}; }

  void BlockPlayers(TestPlayer& blocker) {
    for (size_t index = blocked_players_.size(); index < kMaxClientBlocks; ++index)
      EXPECT_TRUE(blocker.GetClient().BlockPlayer(GetAbsentPlayerId(index)));
    for (const TestPlayer* player : blocked_players_)
      EXPECT_TRUE(blocker.GetClient().BlockPlayer(player->GetId()));
  }

  void ExpectMutualSilence(TestPlayer& blocker) {
    for (TestPlayer* player : blocked_players_) {
      EXPECT_EQ(player->CountHeardFrames(blocker), 0U);
      EXPECT_EQ(blocker.CountHeardFrames(*player), 0U);
      EXPECT_FALSE(player->revealed_players.contains(blocker.GetId()));
      EXPECT_GT(listener_.CountHeardFrames(*player), 0U);
    }
  }

  std::array<TestPlayer*, 2> blocked_players_{&AddPlayer({.site = 0}), &AddPlayer({.site = 2})};
};

TEST_F(BlockListTest, OthersHearEveryFrameAlsoAfterTheListHasExpired) {
  TalkFor(speaker_, 2s);
  RunFor(160s);
  TalkFor(speaker_, 2s);
  ExpectMutualSilence(speaker_);
  EXPECT_EQ(listener_.CountMissedFrames(speaker_), 0U);
}

TEST_F(BlockListTest, ChangesDuringSpeechInterruptNobody) {
  speaker_.is_talking = true;
  for (size_t index = 10; index < 200; ++index) {
    speaker_.GetClient().UnblockPlayer(GetAbsentPlayerId(index));
    RunFor(16ms);
  }
  ExpectMutualSilence(speaker_);
  speaker_.GetClient().UnblockPlayer(blocked_players_[1]->GetId());
  TalkFor(speaker_, 1s);
  EXPECT_EQ(blocked_players_[0]->CountHeardFrames(speaker_), 0U);
  EXPECT_GT(blocked_players_[1]->CountHeardFrames(speaker_), 45U);
  EXPECT_EQ(listener_.CountMissedFrames(speaker_), 0U);
}

TEST_F(BlockListTest, HoldsUnderPacketLossAndFailoverOfEitherSide) {
  link_override_ = [](const Address&, const Address&, LinkConditions& link) {
    link.loss_probability = 0.05;
  };
  speaker_.is_talking = true;
  RunFor(1s);
  for (const NodeId id : GetSiteMixers(2)) StartMixer(id);
  WaitUntilSettled();
  KillSite(0);
  RunFor(3s);
  const size_t heard_count = listener_.CountHeardFrames(speaker_);
  TalkFor(speaker_, 2s);
  ExpectMutualSilence(speaker_);
  EXPECT_GT(listener_.CountHeardFrames(speaker_), heard_count + 65);
}

TEST_F(BlockListTest, NoFrameIsMixedWhileItsListIsUnknown) {
  // A list fills its packets, so dropping the large ones between mixers leaves only the frames.
  bool is_large = false;
  datagram_observer_ = [&](const Address&, const Address&, ByteView datagram) {
    is_large = datagram.size() > 900;
  };
  link_override_ = [&](const Address& source, const Address& destination, LinkConditions& link) {
    if (is_large && !IsPlayerAddress(source) && !IsPlayerAddress(destination))
      link.loss_probability = 1;
  };
  speaker_.is_talking = true;
  RunFor(700ms);
  EXPECT_GT(GetMixer(listener_.GetMixerId()).GetStatus().router.expired_frames, 0U);
  EXPECT_EQ(listener_.CountHeardFrames(speaker_), 0U);
  datagram_observer_ = nullptr;
  link_override_ = nullptr;
  RunFor(2s);
  EXPECT_GT(listener_.CountHeardFrames(speaker_), 50U);
  ExpectMutualSilence(speaker_);
}

TEST_F(BlockListTest, NewLoginConnectsAsQuicklyAsOneWithoutBlocks) {
  TestPlayer& new_login = AddPlayer({.player_id = speaker_.GetId()});
  TestPlayer& other_login = AddPlayer({});
  std::map<Address, size_t> sent_bytes;
  datagram_observer_ = [&](const Address& source, const Address&, ByteView datagram) {
    sent_bytes[source] += datagram.size();
  };
  BlockPlayers(new_login);
  new_login.is_talking = other_login.is_talking = true;
  const auto is_connected = [](TestPlayer& player) {
    return player.GetClient().GetStatus().state == ConnectionState::kConnected;
  };
  for (int count = 0; count < 300 && !is_connected(other_login); ++count) RunFor(10ms);
  RunFor(kFrameDuration);
  EXPECT_TRUE(is_connected(new_login));
  WaitUntilSettled();
  datagram_observer_ = nullptr;
  ExpectMutualSilence(new_login);
  EXPECT_GT(listener_.CountHeardFrames(new_login), 250U);
  // At most one copy of 12 bytes a block for each mixer.
  EXPECT_LT(sent_bytes[new_login.GetAddress()] - sent_bytes[other_login.GetAddress()],
            mixers_.size() * 12 * kMaxClientBlocks);
}

TEST_F(BlockListTest, DistantClientUploadsItsListOnceToEachMixer) {
  TestPlayer& player = AddPlayer({});
  link_override_ = [&](const Address& source, const Address& destination, LinkConditions& link) {
    if (source == player.GetAddress() || destination == player.GetAddress()) link.delay += 120ms;
  };
  WaitUntilSettled();
  const Address holder = GetAddress(player.GetMixerId());
  size_t sent_bytes = 0;
  datagram_observer_ = [&](const Address& source, const Address& destination, ByteView datagram) {
    if (source == player.GetAddress() && destination == holder) sent_bytes += datagram.size();
  };
  BlockPlayers(player);
  RunFor(1s);
  constexpr size_t kListSize = 12 * kMaxClientBlocks;
  EXPECT_GT(sent_bytes, kListSize);
  EXPECT_LT(sent_bytes, 3 * kListSize / 2);
}

// The parameter is the number of other blocks, which may exceed a packet.
class LostBlockTest : public ConversationTest, public testing::WithParamInterface<uint64_t> {};

TEST_P(LostBlockTest, SpeechDoesNotOvertakeTheBlock) {
  bool is_offline = false;
  link_override_ = [&](const Address& source, const Address&, LinkConditions& link) {
    if (is_offline && source == speaker_.GetAddress()) link.loss_probability = 1;
  };
  speaker_.is_talking = true;
  for (Duration outage = 30ms; outage < 1200ms; outage += 110ms) {
    RunFor(3s);
    ASSERT_GT(listener_.heard[speaker_.GetId()].back().sequence + 20, speaker_.next_sequence);
    is_offline = true;
    for (uint64_t index = 0; index < GetParam(); ++index)
      ASSERT_TRUE(speaker_.GetClient().BlockPlayer(PlayerId{HashInteger(outage.count() + index)}));
    ASSERT_TRUE(speaker_.GetClient().BlockPlayer(listener_.GetId()));
    const uint32_t first_private_sequence = speaker_.next_sequence;
    RunFor(outage);
    is_offline = false;
    RunFor(2s);
    EXPECT_LT(listener_.heard[speaker_.GetId()].back().sequence, first_private_sequence)
        << outage.count();
    speaker_.GetClient().UnblockPlayer(listener_.GetId());
  }
}

INSTANTIATE_TEST_SUITE_P(Counts, LostBlockTest, testing::Values(0, 150));

TEST_F(ConversationTest, BlocksAmongVolumeChangesInterruptNobodyElse) {
  link_override_ = [&](const Address& source, const Address&, LinkConditions& link) {
    if (source == speaker_.GetAddress()) link.delay += 60ms;
  };
  WaitUntilSettled();
  speaker_.is_talking = true;
  for (uint64_t step = 1; step <= 90; ++step) {
    for (uint64_t index = 1000; index < 1050; ++index)
      ASSERT_TRUE(
          speaker_.GetClient().SetSpeakerVolume(PlayerId{HashInteger(index)}, step * 0.01F));
    ASSERT_TRUE(speaker_.GetClient().BlockPlayer(PlayerId{HashInteger(1 + step / 20)}));
    RunFor(33ms);
  }
  TalkFor(speaker_, 1s);
  EXPECT_EQ(listener_.CountMissedFrames(speaker_), 0U);
}

}  // namespace
}  // namespace localemix
