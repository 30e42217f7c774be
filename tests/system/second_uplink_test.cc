#include "tests/system/cluster_fixture.h"

namespace localemix {
namespace {

class SecondUplinkTest : public ClusterTest {
 protected:
  SecondUplinkTest() : ClusterTest(Policy::kNearestRouted) {}
};

// Frames that pass only the slow successor would be overtaken by those of its second uplink.
TEST_F(SecondUplinkTest, PredecessorCarriesVoiceWhileTheSuccessorsUplinkAttaches) {
  std::optional<Address> slow_address;
  TestPlayer& speaker = AddPlayer({.site = 0, .position = {3, 0, 0}});
  TestPlayer& listener = AddPlayer({.site = 2});
  const std::set<Address> distant_addresses = {
      listener.GetAddress(), GetAddress(GetSiteMixers(2)[0]), GetAddress(GetSiteMixers(2)[1])};
  link_override_ = [&](const Address& source, const Address& destination, LinkConditions& link) {
    const bool is_speaker_link =
        source == speaker.GetAddress() || destination == speaker.GetAddress();
    if (distant_addresses.contains(source) != distant_addresses.contains(destination))
      link.delay += is_speaker_link ? 98ms : 100ms;
    if (source == slow_address && !is_speaker_link) link.delay += 340ms;
  };
  WaitUntilSettled();
  const NodeId predecessor = speaker.GetMixerId();
  std::vector<NodeId> successors = GetSiteMixers(0);
  std::erase(successors, predecessor);
  slow_address = GetAddress(successors[0]);
  WaitUntilSettled();

  speaker.is_talking = true;
  RunFor(1s);
  GetMixer(predecessor).StartDrain();
  ASSERT_TRUE(network_.RunUntil([&] { return speaker.GetMixerId() == successors[0]; }, 10s));
  const uint32_t first_sequence = speaker.next_sequence;
  TalkFor(speaker, 2s);
  // Known limit: the drain dismisses the speaker after 240 ms, and the uplink attaches in 290 ms.
  for (uint32_t sequence = first_sequence; sequence < first_sequence + 10; ++sequence) {
    EXPECT_THAT(listener.heard[speaker.GetId()],
                testing::Contains(testing::Field(&HeardFrame::sequence, sequence)));
  }
}

TEST_F(SecondUplinkTest, SpurtKeepsAnUplinkThatThePlanDrops) {
  TestPlayer& speaker = AddPlayer({.site = 0, .position = {3, 0, 0}});
  TestPlayer& listener = AddPlayer({.site = 2});
  link_override_ = [&](const Address& source, const Address& destination, LinkConditions& link) {
    if (!IsPlayerAddress(source) && !IsPlayerAddress(destination)) link.delay *= 2;
  };
  WaitUntilSettled();
  TalkFor(speaker, 3s);
  speaker.is_talking = true;
  RunFor(500ms);
  const Duration delay = listener.GetLastDelay(speaker);
  SubmitCommand(SetPolicy{Policy::kNearest});
  TalkFor(speaker, 3s);
  EXPECT_LT(listener.GetLastDelay(speaker), delay + 1ms);
  TalkFor(speaker, 1s);
  EXPECT_GT(listener.GetLastDelay(speaker), delay + 20ms);
}

}  // namespace
}  // namespace localemix
