#include "testbed/traffic_report.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "bots/uplink_monitor.h"

namespace localemix {
namespace {

TEST(PacketTimelineTest, CountsInAnyOrderAndMergesWithAnOffset) {
  PacketTimeline first;
  first.AddPackets(25ms, 2);
  first.AddPackets(-5ms);
  PacketTimeline merged;
  merged.MergeFrom(first, 1s);
  EXPECT_EQ(first.CountPackets(-1s, 0s), 1U);
  EXPECT_EQ(first.CountPackets(0s, 1h), 2U);
  EXPECT_EQ(merged.CountPackets(0s, 1s), 1U);
  EXPECT_EQ(merged.CountPackets(1s, 1030ms), 2U);
}

TEST(UplinkMonitorTest, FindsTheBusiestSecondAndTheMostOpenAttachments) {
  UplinkMonitor monitor;
  for (Duration time = -2s; time < 5s; time += 10ms) {
    if (time % 100ms == 0s) monitor.AddDatagram(time, ConnectionId{1}, 72);
    // Attachment 3 replaces attachment 2. Probes are no attachments.
    if (time >= 1500ms && time <= 2s) monitor.AddDatagram(time, ConnectionId{2}, 72);
    if (time >= 2s && time < 2490ms) monitor.AddDatagram(time, ConnectionId{3}, 72);
    if (time == 4s || time == 0s) monitor.AddDatagram(time, ConnectionId{kProbeConnectionBit}, 72);
  }
  const UplinkPeaks peaks = monitor.ComputePeaks();
  EXPECT_EQ(peaks.attachment_count, 2U);
  EXPECT_EQ(peaks.packet_count, 110U);
  EXPECT_EQ(peaks.byte_count, 11000U);
}

TEST(UplinkMonitorTest, AttachmentsThatFollowEachOtherAtOneTimeDoNotOverlap) {
  UplinkMonitor monitor;
  for (const uint64_t id : {1, 2, 3, 4, 1}) monitor.AddDatagram(1s, ConnectionId{id}, 72);
  EXPECT_EQ(monitor.ComputePeaks().attachment_count, 2U);
}

TEST(TrafficReportTest, DividesByPlayerTimeAndComparesThePeakWithTheTimeBeforeTheFault) {
  const Trace trace{
      .players = {{.waypoints = {{0s, {}, MoveKind::kJoin}, {10s, {}, MoveKind::kMove}}}},
      .duration = 10s};
  RunSetup setup;
  setup.trace = &trace;
  setup.end_time = trace.duration;
  TrafficCounts traffic;
  for (Duration time = -1s; time < 10s; time += 100ms) {
    traffic.CountUplink(time, ClientPacketKind::kVoice);
    traffic.CountDownlink(time, ClientPacketKind::kMix, 97);
    traffic.CountDownlink(time, ClientPacketKind::kManifest, 1000);
    traffic.peers.sent.AddPackets(time, time >= 6500ms && time < 7500ms ? 4 : 1);
  }
  RunReport report;
  WriteTrafficKeys(setup, {{FiredFault{.time = 4s}}}, traffic, report);
  EXPECT_EQ(report["datagrams_per_player_second"], 33);
  EXPECT_EQ(report["client_egress_kbit_s"], 10);
  EXPECT_EQ(report["offered_packet_peak_ratio"], 2.5);

  WriteTrafficKeys(setup, {}, traffic, report);
  EXPECT_TRUE(report["offered_packet_peak_ratio"].is_null());
}

}  // namespace
}  // namespace localemix
