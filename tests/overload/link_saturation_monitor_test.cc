#include "overload/link_saturation_monitor.h"

#include <gtest/gtest.h>

namespace localemix {
namespace {

TEST(LinkSaturationMonitorTest, NeedsLastingLossOfBothClientsAndPeers) {
  LinkSaturationMonitor monitor;
  PacketCounts clients;
  PacketCounts peers;
  TimePoint now{};
  const auto add_window = [&](int client_gap_count, int peer_gap_count) {
    clients = {clients.packet_count + 100, clients.gap_count + client_gap_count};
    peers = {peers.packet_count + 100, peers.gap_count + peer_gap_count};
    monitor.AddSample(now += 1s, clients, peers);
    return monitor.IsSaturated(now);
  };
  for (const auto& [client_gap_count, peer_gap_count] :
       {std::pair(50, 0), {0, 50}, {10, 10}, {-90, -90}}) {
    for (int count = 0; count < 3; ++count)
      EXPECT_FALSE(add_window(client_gap_count, peer_gap_count));
  }
  EXPECT_FALSE(add_window(30, 30));
  EXPECT_TRUE(add_window(30, 30));
  EXPECT_TRUE(add_window(0, 0));
  EXPECT_FALSE(add_window(0, 0));
}

}  // namespace
}  // namespace localemix
