#include "tests/system/cluster_fixture.h"

namespace localemix {
namespace {

class BacklogTest : public ConversationTest {
 protected:
  // The mixers read two thirds of their packets until they are 400 ms behind.
  void BuildBacklog(const std::vector<NodeId>& ids) {
    for (Duration delay = 0ms; delay <= 400ms; delay += 5ms) {
      for (const NodeId id : ids) network_.SetReadDelay(GetAddress(id), delay);
      RunFor(15ms);
    }
  }

  std::vector<NodeId> ListMixers() const {
    std::vector<NodeId> ids;
    ids.reserve(mixers_.size());
    for (const auto& [id, mixer] : mixers_) ids.push_back(id);
    return ids;
  }
};

TEST_F(BacklogTest, ListenerKeepsItsLeaseWhileNoMixerHasRoom) {
  const NodeId holder = listener_.GetMixerId();
  BuildBacklog(ListMixers());
  EXPECT_FALSE(
      network_.RunUntil([&] { return GetMixer(holder).GetStatus().listener_count == 0; }, 5s));

  for (const NodeId id : ListMixers()) network_.SetReadDelay(GetAddress(id), 0ms);
  RunFor(500ms);
  TalkFor(speaker_, 1s);
  EXPECT_EQ(listener_.CountMissedFrames(speaker_), 0);
  EXPECT_EQ(listener_.GetClient().GetStatus().failovers, 0);
}

TEST_F(BacklogTest, ListenerAmongSaturatedMixersOutwaitsAStallButNotAFailure) {
  for (const NodeId id : ListMixers()) network_.SetReadDelay(GetAddress(id), 30ms);
  speaker_.is_talking = true;
  RunFor(3s);
  const NodeId holder = listener_.GetMixerId();
  network_.PauseNode(GetAddress(holder));
  RunFor(500ms);
  network_.ResumeNode(GetAddress(holder));
  RunFor(2s);
  EXPECT_EQ(listener_.GetClient().GetStatus().failovers, 0);

  network_.PauseNode(GetAddress(holder));
  RunFor(1500ms);
  EXPECT_EQ(listener_.GetClient().GetStatus().failovers, 1);
  EXPECT_NE(listener_.GetMixerId(), holder);
}

TEST_F(BacklogTest, ListenerFailsOverToAStandbyWithRoom) {
  BuildBacklog(GetSiteMixers(2));
  RunFor(500ms);
  TalkFor(speaker_, 3s);
  EXPECT_EQ(listener_.CountMissedFrames(speaker_), 0);
  EXPECT_EQ(listener_.GetClient().GetStatus().failovers, 1);
}

TEST_F(BacklogTest, BackloggedMixerAdmitsAFailover) {
  // Only a mixer to which no client is attached survives.
  const auto survivor = std::ranges::find_if(
      mixers_, [](const auto& entry) { return entry.second->GetStatus().attachment_count == 0; });
  ASSERT_NE(survivor, mixers_.end());
  network_.SetReadDelay(GetAddress(survivor->first), 50ms);
  RunFor(1s);
  ASSERT_GT(survivor->second->GetStatus().receive_queue_delay, 0ms);
  for (const NodeId id : ListMixers()) {
    if (id != survivor->first) network_.PauseNode(GetAddress(id));
  }
  RunFor(2s);
  EXPECT_EQ(listener_.GetMixerId(), survivor->first);
  EXPECT_EQ(listener_.GetClient().GetStatus().state, ConnectionState::kConnected);
}

TEST_F(BacklogTest, JoinGoesToAMixerWithRoom) {
  BuildBacklog(GetSiteMixers(2));
  TestPlayer& player = AddPlayer({.site = 2});
  RunFor(1500ms);
  TalkFor(speaker_, 3s);
  EXPECT_EQ(player.CountMissedFrames(speaker_), 0);
  uint64_t refused_count = 0;
  for (const NodeId id : GetSiteMixers(2))
    refused_count += GetMixer(id).GetStatus().refused_attachments;
  EXPECT_GT(refused_count, 0);
}

TEST_F(BacklogTest, ALongPollDoesNotCountAsTheDelayOfANewLink) {
  poll_duration_ = 60ms;
  link_override_ = [&](const Address&, const Address& destination, LinkConditions& link) {
    if (IsPlayerAddress(destination)) link.delay += *poll_duration_;
  };
  const Client& client = AddPlayer({.site = 2}).GetClient();
  ASSERT_TRUE(network_.RunUntil([&] { return client.GetStatus().mixer_id != kNoNode; }, 2s));
  EXPECT_LT(client.GetStatus().round_trip, *poll_duration_);
}

TEST_F(BacklogTest, SpeakerOnALossyLinkRepeatsNoPackets) {
  link_override_ = [&](const Address&, const Address& destination, LinkConditions& link) {
    if (destination == speaker_.GetAddress()) link.loss_probability = 0.05;
  };
  RunFor(3s);
  BuildBacklog(ListMixers());
  int packet_count = 0;
  datagram_observer_ = [&](const Address& source, const Address& destination, ByteView) {
    if (source == speaker_.GetAddress() && destination == GetAddress(speaker_.GetMixerId()))
      ++packet_count;
  };
  speaker_.is_talking = true;
  RunFor(100 * kFrameDuration);
  EXPECT_LT(packet_count, 150);
}

TEST_F(BacklogTest, NoVoiceIsMixedWhileATeleportMayBeUnread) {
  speaker_.is_talking = true;
  BuildBacklog(ListMixers());
  for (const NodeId id : ListMixers())
    network_.SetReadDelay(GetAddress(id), id == listener_.GetMixerId() ? 250ms : 30ms);
  RunFor(5s);
  TeleportPlayer(listener_, {5000, 0, 0});
  RunFor(200ms);
  const InterleavedMixer& holder = GetMixer(listener_.GetMixerId());
  const uint64_t slot_count = holder.GetStatus().engine.mixed_pair_slots;
  RunFor(1s);
  EXPECT_EQ(holder.GetStatus().engine.mixed_pair_slots, slot_count);
}

}  // namespace
}  // namespace localemix
