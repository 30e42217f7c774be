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
  TalkFor(speaker, 2s);
  EXPECT_EQ(listener.CountMissedFrames(speaker), 0U);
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

TEST_F(SecondUplinkTest, NewUplinkOvertakesNoFirstFrameOfASpurt) {
  constexpr int kPeriodFrameCount = 10;
  SubmitCommand(SetPolicy{Policy::kNearest});
  std::array<TestPlayer*, kPeriodFrameCount> speakers{};
  for (TestPlayer*& speaker : speakers) speaker = &AddPlayer({.site = 0, .position = {3, 0, 0}});
  TestPlayer& listener = AddPlayer({.site = 2});
  link_override_ = [&](const Address& source, const Address& destination, LinkConditions& link) {
    if (!IsPlayerAddress(source) && !IsPlayerAddress(destination)) link.delay *= 3;
  };
  WaitUntilSettled();

  // Whenever the uplinks attach, one speaker has just started a spurt of three frames.
  SubmitCommand(SetPolicy{Policy::kNearestRouted});
  for (int frame_index = 0; frame_index < 200; ++frame_index) {
    for (int index = 0; index < kPeriodFrameCount; ++index)
      speakers[index]->is_talking = (frame_index + index) % kPeriodFrameCount < 3;
    RunFor(kFrameDuration);
  }
  for (TestPlayer* speaker : speakers) speaker->is_talking = false;
  RunFor(1s);
  for (const TestPlayer* speaker : speakers) EXPECT_EQ(listener.CountMissedFrames(*speaker), 0U);
}

TEST_F(SecondUplinkTest, NewUplinkOvertakesNoFirstFrameThatPassesADistantHolder) {
  constexpr int kPeriodFrameCount = 30;
  SubmitCommand(SetPolicy{Policy::kNearestRouted});
  std::array<TestPlayer*, kPeriodFrameCount / 3> speakers{};
  for (TestPlayer*& speaker : speakers) speaker = &AddPlayer({.site = 0, .position = {3, 0, 0}});
  TestPlayer& listener = AddPlayer({.site = 2});
  WaitUntilSettled();

  // Without a controller the speakers stay on the slow site, and only gain uplinks.
  network_.RemoveNode(GetAddress(NodeId{kSiteCount * kMixersPerSite + 1}));
  const std::set<Address> slow_addresses = {GetAddress(GetSiteMixers(0)[0]),
                                            GetAddress(GetSiteMixers(0)[1])};
  Duration bypass_delay = 300ms;
  link_override_ = [&](const Address& source, const Address& destination, LinkConditions& link) {
    if (slow_addresses.contains(source) != slow_addresses.contains(destination)) {
      link.delay += 130ms;
    } else if (IsPlayerAddress(source) != IsPlayerAddress(destination) &&
               source != listener.GetAddress() && destination != listener.GetAddress()) {
      link.delay += bypass_delay;
    }
  };
  WaitUntilSettled();

  bypass_delay = {};
  for (int frame_index = 0; frame_index < 400; ++frame_index) {
    for (int index = 0; index < std::ssize(speakers); ++index)
      speakers[index]->is_talking = (frame_index + 3 * index) % kPeriodFrameCount < 18;
    RunFor(kFrameDuration);
  }
  for (TestPlayer* speaker : speakers) speaker->is_talking = false;
  RunFor(1s);
  for (const TestPlayer* speaker : speakers) EXPECT_EQ(listener.CountMissedFrames(*speaker), 0U);
}

}  // namespace
}  // namespace localemix
