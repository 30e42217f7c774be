#include "server/process/metrics.h"

#include <prometheus/text_serializer.h>
#include <sys/resource.h>

#include <boost/locale/encoding_utf.hpp>
#include <cmath>

namespace localemix {

void MetricsWriter::AddCounter(std::string_view name, std::string_view help, double value,
                               Labels labels) {
  AddSample(prometheus::MetricType::Counter, name, help, labels).counter.value = value;
}

void MetricsWriter::AddGauge(std::string_view name, std::string_view help, double value,
                             Labels labels) {
  AddSample(prometheus::MetricType::Gauge, name, help, labels).gauge.value = value;
}

void MetricsWriter::AddHistogram(std::string_view name, std::string_view help,
                                 std::span<const Duration> bounds, std::span<const uint64_t> counts,
                                 Duration sum) {
  auto& histogram = AddSample(prometheus::MetricType::Histogram, name, help, {}).histogram;
  histogram.sample_sum = ToMilliseconds(sum) / 1000;
  for (size_t index = 0; index < counts.size(); ++index) {
    histogram.sample_count += counts[index];
    histogram.bucket.push_back({histogram.sample_count, index < bounds.size()
                                                            ? ToMilliseconds(bounds[index]) / 1000
                                                            : INFINITY});
  }
}

void MetricsWriter::AddPacketErrors(std::string_view name, std::string_view help,
                                    const PacketErrorCounts& counts) {
  AddCounter(name, help, counts.malformed, {{"cause", "malformed"}});
  AddCounter(name, help, counts.forged, {{"cause", "forged"}});
  AddCounter(name, help, counts.replayed, {{"cause", "replayed"}});
  AddCounter(name, help, counts.wrong_version, {{"cause", "wrong_version"}});
}

void MetricsWriter::AddReadiness(ServerReadiness readiness) {
  for (const std::string_view state : kReadinessNames) {
    AddGauge("state", "1 for the state that /readyz reports.",
             state == kReadinessNames[ToInteger(readiness)], {{"state", state}});
  }
}

void MetricsWriter::AddPeerCounters(const PeerCounters& counters) {
  AddCounter("peer_packets_sent_total", "Packets sent to other servers.", counters.sent_packets);
  AddCounter("peer_packets_received_total", "Packets received from other servers.",
             counters.received_packets);
  AddCounter("inter_site_sent_bytes_total", "Bytes sent to servers of other sites.",
             counters.inter_site_bytes);
  AddCounter("peer_segments_retransmitted_total", "Segments of reliable messages sent again.",
             counters.retransmitted_segments);
  AddCounter("peer_segments_refused_total", "Segments that a congested gateway did not pass on.",
             counters.refused_segments);
  AddCounter("peer_packets_delayed_total", "Packets to other servers that congestion delayed.",
             counters.delayed_packets);
  AddPacketErrors("peer_packets_dropped_total", "Invalid packets from other servers.",
                  counters.dropped_packets);
}

void MetricsWriter::AddProcessMetrics() {
  AddGauge("build_info", "The running release and wire protocol.", 1,
           {{"version", LOCALEMIX_VERSION}, {"protocol", std::to_string(kProtocolVersion)}});
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  const auto add_cpu_time = [&](std::string_view mode, const timeval& time) {
    AddCounter("cpu_seconds_total", "CPU time of the process.", time.tv_sec + time.tv_usec / 1e6,
               {{"mode", mode}});
  };
  add_cpu_time("user", usage.ru_utime);
  add_cpu_time("system", usage.ru_stime);
  AddGauge("resident_memory_max_bytes", "Peak resident memory of the process.",
           usage.ru_maxrss * 1024.0);
}

std::string MetricsWriter::GetText() const {
  return prometheus::TextSerializer().Serialize(families_);
}

prometheus::ClientMetric& MetricsWriter::AddSample(prometheus::MetricType type,
                                                   std::string_view name, std::string_view help,
                                                   Labels labels) {
  const std::string full_name = "localemix_" + std::string(name);
  if (families_.empty() || families_.back().name != full_name) {
    families_.push_back({.name = full_name, .help = std::string(help), .type = type});
  }
  prometheus::ClientMetric& sample = families_.back().metric.emplace_back();
  for (const auto& [label, value] : labels) {
    // Drops invalid UTF-8, which a site name in a map of format version 1 may have.
    sample.label.push_back(
        {std::string(label), boost::locale::conv::utf_to_utf<char>(std::string(value))});
  }
  return sample;
}

}  // namespace localemix
