#include "testbed/traffic_report.h"

#include <cmath>
#include <nlohmann/json.hpp>

#include "checker/listener_sample.h"

namespace localemix {
namespace {

constexpr Duration kBaselineDuration = 3s;

double RoundToHundredths(double value) { return std::round(100 * value) / 100; }

uint64_t CountOfferedPackets(const TrafficCounts& traffic, Duration start, Duration end) {
  return traffic.uplink_packets.CountPackets(start, end) +
         traffic.peers.sent.CountPackets(start, end);
}

// Null without a fault, or without packets before it.
RunReport ComputePeakRatio(const TrafficCounts& traffic, std::span<const FiredFault> faults,
                           Duration end_time) {
  if (faults.empty()) return nullptr;
  const Duration fault_time = faults.front().time;
  const uint64_t baseline_count =
      CountOfferedPackets(traffic, fault_time - kBaselineDuration, fault_time);
  if (baseline_count == 0) return nullptr;
  uint64_t peak_count = 0;
  for (Duration start = fault_time; start < end_time; start += PacketTimeline::kBinLength) {
    peak_count =
        std::max(peak_count, CountOfferedPackets(traffic, start, std::min(start + 1s, end_time)));
  }
  return RoundToHundredths(static_cast<double>(peak_count) * ToSeconds(kBaselineDuration) /
                           static_cast<double>(baseline_count));
}

RunReport ListCountsBySecond(const PacketTimeline& timeline, Duration end_time) {
  RunReport counts = RunReport::array();
  for (Duration start{}; start + 1s <= end_time; start += 1s)
    counts.push_back(timeline.CountPackets(start, start + 1s));
  return counts;
}

}  // namespace

void WriteTrafficKeys(const RunSetup& setup, std::span<const FiredFault> faults,
                      const TrafficCounts& traffic, RunReport& report) {
  const double player_seconds =
      ToSeconds(std::max(SumOnlineTime(*setup.trace, setup.end_time), 1us));
  const auto get_rate = [&](uint64_t count, double scale = 1) {
    return RoundToHundredths(scale * static_cast<double>(count) / player_seconds);
  };
  const uint64_t peer_count = traffic.peers.sent.CountPackets(0s, setup.end_time) +
                              traffic.peers.received.CountPackets(0s, setup.end_time);
  uint64_t client_count = 0;
  RunReport rates;
  for (size_t index = 0; index < traffic.counts.size(); ++index) {
    rates[kClientPacketNames[index]] = get_rate(traffic.counts[index]);
    if (index != ToInteger(ClientPacketKind::kManifest)) client_count += traffic.counts[index];
  }
  report["datagrams_per_player_second"] = get_rate(client_count + peer_count);
  report["peer_datagrams_per_player_second"] = get_rate(peer_count);
  report["client_packets_per_player_second"] = rates;
  report["client_egress_kbit_s"] = get_rate(traffic.downlink_bytes, 8e-3);
  report["attachments_per_player_max"] = traffic.uplink_peaks.attachment_count;
  report["uplink_packets_per_second_max"] = traffic.uplink_peaks.packet_count;
  report["uplink_kbit_s_max"] = RoundToHundredths(8e-3 * traffic.uplink_peaks.byte_count);
  report["offered_packet_peak_ratio"] = ComputePeakRatio(traffic, faults, setup.end_time);
  report["offered_packets_by_second"] = {
      {"clients", ListCountsBySecond(traffic.uplink_packets, setup.end_time)},
      {"peers", ListCountsBySecond(traffic.peers.sent, setup.end_time)}};
}

}  // namespace localemix
