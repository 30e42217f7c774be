#include "server/process/metrics.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <sys/resource.h>

#include <vector>

namespace localemix {
namespace {

std::string FormatLabels(MetricsWriter::Labels labels) {
  std::vector<std::string> pairs;
  for (const auto& [name, value] : labels) {
    const std::string escaped_value =
        absl::StrReplaceAll(std::string(value), {{"\\", "\\\\"}, {"\"", "\\\""}, {"\n", "\\n"}});
    pairs.push_back(fmt::format("{}=\"{}\"", name, escaped_value));
  }
  return pairs.empty() ? "" : fmt::format("{{{}}}", fmt::join(pairs, ","));
}

}  // namespace

void MetricsWriter::AddCounter(std::string_view name, std::string_view help, double value,
                               Labels labels) {
  AddSample("counter", name, help, value, labels);
}

void MetricsWriter::AddGauge(std::string_view name, std::string_view help, double value,
                             Labels labels) {
  AddSample("gauge", name, help, value, labels);
}

void MetricsWriter::AddPacketErrors(std::string_view name, std::string_view help,
                                    const PacketErrorCounts& counts) {
  AddCounter(name, help, counts.malformed, {{"cause", "malformed"}});
  AddCounter(name, help, counts.forged, {{"cause", "forged"}});
  AddCounter(name, help, counts.replayed, {{"cause", "replayed"}});
  AddCounter(name, help, counts.wrong_version, {{"cause", "wrong_version"}});
}

void MetricsWriter::AddPeerCounters(const PeerCounters& counters) {
  AddCounter("peer_packets_sent_total", "Packets sent to other servers.", counters.sent_packets);
  AddCounter("peer_packets_received_total", "Packets received from other servers.",
             counters.received_packets);
  AddCounter("inter_site_sent_bytes_total", "Bytes sent to servers of other sites.",
             counters.inter_site_bytes);
  AddCounter("peer_segments_retransmitted_total", "Segments of reliable messages sent again.",
             counters.retransmitted_segments);
  AddPacketErrors("peer_packets_dropped_total", "Invalid packets from other servers.",
                  counters.dropped_packets);
}

void MetricsWriter::AddProcessMetrics() {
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

void MetricsWriter::AddSample(std::string_view type, std::string_view name, std::string_view help,
                              double value, Labels labels) {
  if (name != previous_name_) {
    previous_name_ = name;
    text_ += fmt::format("# HELP localemix_{0} {1}\n# TYPE localemix_{0} {2}\n", name, help, type);
  }
  text_ += fmt::format("localemix_{}{} {}\n", name, FormatLabels(labels), value);
}

}  // namespace localemix
