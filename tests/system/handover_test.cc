#include "tests/system/cluster_fixture.h"

namespace localemix {
namespace {

class HandoverTest : public ConversationTest {
 protected:
  void DrainMixers(const std::vector<NodeId>& ids) {
    for (const NodeId id : ids) GetMixer(id).StartDrain();
    for (const NodeId id : ids) {
      EXPECT_TRUE(
          network_.RunUntil([&] { return GetMixer(id).GetStatus().attachment_count == 0; }, 10s));
    }
  }
};

// The new owner's mix sequence starts at 0, below the old owner's.
TEST_F(HandoverTest, MoveInsideASiteNeitherSkipsNorRepeatsAFrame) {
  speaker_.is_talking = true;
  RunFor(1s);
  DrainMixers({listener_.GetMixerId(), speaker_.GetMixerId()});
  TalkFor(speaker_, 1s);
  EXPECT_EQ(GetSite(listener_.GetMixerId()), 2);
  EXPECT_EQ(listener_.CountMissedFrames(speaker_), 0U);
  EXPECT_EQ(listener_.GetClient().GetStatus().failovers, 0U);
}

TEST_F(HandoverTest, MoveBetweenSitesNeitherSkipsNorRepeatsAFrame) {
  speaker_.is_talking = true;
  RunFor(1s);
  DrainMixers(GetSiteMixers(2));
  DrainMixers(GetSiteMixers(0));
  TalkFor(speaker_, 1s);
  EXPECT_EQ(GetSite(listener_.GetMixerId()), 1);
  EXPECT_EQ(listener_.CountMissedFrames(speaker_), 0U);
  EXPECT_EQ(listener_.GetClient().GetStatus().failovers, 0U);
}

TEST_F(HandoverTest, ClientDeclinesAMixerThatWouldGetOnlyStalePositions) {
  const auto get_holders = [&] {
    return std::array{speaker_.GetMixerId(), listener_.GetMixerId()};
  };
  const std::array holders = get_holders();
  link_override_ = [&](const Address& source, const Address& destination, LinkConditions& link) {
    if ((source == speaker_.GetAddress() && destination != GetAddress(holders[0])) ||
        (source == listener_.GetAddress() && destination != GetAddress(holders[1])))
      link.delay += 2 * kMaxPositionAge;
  };
  RunFor(30s);
  SubmitCommand(SetPolicy{Policy::kCentral});
  RunFor(15s);
  EXPECT_EQ(get_holders(), holders);
  link_override_ = nullptr;
  EXPECT_TRUE(network_.RunUntil([&] { return get_holders() != holders; }, 15s));
}

// The handover that would leave such a standby loses the frames that expire at the successor.
TEST_F(HandoverTest, ClientReplacesAStandbyThatWouldGetOnlyStalePositions) {
  const NodeId holder = listener_.GetMixerId();
  speaker_.is_talking = true;
  RunFor(1s);
  link_override_ = [&](const Address& source, const Address& destination, LinkConditions& link) {
    for (const NodeId id : GetSiteMixers(1)) {
      if (source == GetAddress(id) || destination == GetAddress(id)) link.delay += kMaxPositionAge;
    }
  };
  RunFor(1500ms);
  KillSite(2);
  ASSERT_TRUE(network_.RunUntil([&] { return listener_.GetMixerId() != holder; }, 2s));
  EXPECT_EQ(GetSite(listener_.GetMixerId()), 0);
  TalkFor(speaker_, 4s);
  EXPECT_LE(listener_.CountMissedFrames(speaker_), size_t{600ms / kFrameDuration});
}

TEST_F(HandoverTest, FailoverSkipsASuccessorThatWouldGetOnlyStalePositions) {
  for (int index = 0; index < 3; ++index) AddPlayer({.site = 1});  // Makes site 1 the central one.
  WaitUntilSettled();
  const NodeId holder = listener_.GetMixerId();
  speaker_.is_talking = true;
  SubmitCommand(SetPolicy{Policy::kCentral});
  ASSERT_TRUE(network_.RunUntil([&] { return GetSite(speaker_.GetMixerId()) == 1; }, 15s));
  // The listener's handover to site 1 still waits for a pause.
  link_override_ = [&](const Address& source, const Address& destination, LinkConditions& link) {
    for (const NodeId id : GetSiteMixers(1)) {
      if (source == listener_.GetAddress() && destination == GetAddress(id))
        link.delay += 2 * kMaxPositionAge;
    }
  };
  RunFor(800ms);  // Until the delayed link is usable again.
  ASSERT_EQ(listener_.GetMixerId(), holder);
  KillSite(2);
  ASSERT_TRUE(network_.RunUntil([&] { return listener_.GetMixerId() != holder; }, 1s));
  EXPECT_EQ(GetSite(listener_.GetMixerId()), 0);
}

TEST_F(HandoverTest, ReportsNothingWhenDrainedMixersExit) {
  speaker_.is_talking = true;
  RunFor(1s);
  listener_.notices.clear();
  const std::vector<NodeId> ids = {listener_.GetMixerId(), speaker_.GetMixerId()};
  DrainMixers(ids);
  for (const NodeId id : ids) {
    ASSERT_TRUE(network_.RunUntil([&] { return GetMixer(id).GetStatus().is_drained; }, 10s));
    network_.RemoveNode(GetAddress(id));
  }
  TalkFor(speaker_, 3s);
  EXPECT_THAT(listener_.notices, testing::IsEmpty());
  EXPECT_EQ(listener_.CountMissedFrames(speaker_), 0U);
}

TEST_F(HandoverTest, ClientsSurviveTheRetirementOfTheirTokensKey) {
  speaker_.is_talking = true;
  token_keys_.keys.push_back({2, Key{9}, GetUnixTime()});
  for (const auto& [id, mixer] : mixers_) mixer->SetKeys(token_keys_, peer_keys_);
  RunFor(6s);
  token_keys_.keys.erase(token_keys_.keys.begin());
  for (const auto& [id, mixer] : mixers_) mixer->SetKeys(token_keys_, peer_keys_);
  DrainMixers({listener_.GetMixerId()});
  TalkFor(speaker_, 1s);
  EXPECT_EQ(listener_.CountMissedFrames(speaker_), 0U);
}

}  // namespace
}  // namespace localemix
