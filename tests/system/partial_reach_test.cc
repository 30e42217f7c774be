// Clients that reach only some mixers, or only mixers that refuse them.

#include "client/client_timing.h"
#include "tests/support/known_issue.h"
#include "tests/system/cluster_fixture.h"

namespace localemix {
namespace {

class PartialReachTest : public ClusterTest {
 protected:
  PartialReachTest() {
    link_override_ = [this](const Address& source, const Address& destination,
                            LinkConditions& conditions) {
      if (IsPlayerAddress(source) && blocked_addresses_.contains(destination))
        conditions.loss_probability = 1;
    };
    WaitUntilSettled();
  }

  void BlockAllMixers() {
    for (const auto& [id, mixer] : mixers_) blocked_addresses_.insert(GetAddress(id));
  }

  std::set<Address> blocked_addresses_;
};

TEST_F(PartialReachTest, DrainUsesTheStandbyIfThePlannedSuccessorIsUnreachable) {
  TestPlayer& speaker = AddPlayer({.site = 0, .position = {3, 0, 0}});
  TestPlayer& listener = AddPlayer({.site = 2});
  WaitUntilSettled();
  const NodeId holder_id = listener.GetMixerId();
  for (const NodeId id : GetSiteMixers(2)) {
    if (id != holder_id) blocked_addresses_.insert(GetAddress(id));
  }
  speaker.is_talking = true;
  GetMixer(holder_id).StartDrain();
  EXPECT_TRUE(network_.RunUntil([&] { return GetMixer(holder_id).GetStatus().is_drained; }, 10s));
  TalkFor(speaker, 1s);
  EXPECT_EQ(listener.GetClient().GetStatus().failovers, 0U);
  EXPECT_EQ(listener.CountMissedFrames(speaker), 0U);
}

// The Hellos of a client that falls back to TLS also come from a new address.
TEST_F(PartialReachTest, AddressChangeInAHandshakeIsNoRefusal) {
  const NodeId id = GetSiteMixers(0).front();
  BlockAllMixers();
  blocked_addresses_.erase(GetAddress(id));
  TestPlayer& player = AddPlayer({});
  for (int count = 0; GetMixer(id).GetStatus().attachment_count == 0; ++count) {
    ASSERT_LT(count, 2000);
    RunFor(1ms);
  }
  player.ChangeAddress(AllocateAddress(player));
  RunFor(200ms);
  EXPECT_EQ(GetMixer(id).GetStatus().attachment_count, 2U);
  RunFor(2s);
  EXPECT_EQ(player.GetMixerId(), id);
}

TEST_F(PartialReachTest, ReasonTellsRefusingMixersFromSilentOnes) {
  for (const auto& [id, mixer] : mixers_) mixer->StartDrain();
  TestPlayer& player = AddPlayer({});
  RunFor(10s);
  for (int count = 0; count < 40; ++count) {
    RunFor(1s);
    ASSERT_EQ(player.reason, DisconnectReason::kUnavailable);
  }
  BlockAllMixers();
  RunFor(10s);
  EXPECT_EQ(player.reason, DisconnectReason::kUnreachable);
}

using TunnelKnownIssueTest = ClusterTest;

// The transport is modeled: it waits, needs three round trips for TCP and TLS 1.2, and then has a
// new address.
TEST_F(TunnelKnownIssueTest, OpeningTunnelsOnALongRouteCausesNoLongGap) {
  constexpr Duration kRoundTrip = 360ms;
  bool is_blocked = false;
  link_override_ = [&](const Address& source, const Address& destination, LinkConditions& link) {
    if (!IsPlayerAddress(source) && !IsPlayerAddress(destination)) return;
    link.delay += kRoundTrip / 2 - 5ms;
    link.loss_probability = is_blocked ? 1 : 0;
  };
  TestPlayer& player = AddPlayer({});
  RunFor(15s);
  const auto has_emission = [&] {
    return network_.GetElapsedTime() - player.GetLastEmissionTime() < kRoundTrip;
  };
  ASSERT_TRUE(has_emission());
  const Duration start = network_.GetElapsedTime();
  is_blocked = true;
  RunFor(kClientTiming.retry_interval + 3 * kRoundTrip);
  is_blocked = false;
  player.ChangeAddress(AllocateAddress(player));
  ASSERT_FALSE(has_emission());
  ASSERT_TRUE(network_.RunUntil(has_emission, 3s));
  ExpectKnownFailure([&] { EXPECT_LE(ToMilliseconds(network_.GetElapsedTime() - start), 2000); });
}

}  // namespace
}  // namespace localemix
