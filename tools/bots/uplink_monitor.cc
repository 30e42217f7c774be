#include "bots/uplink_monitor.h"

namespace localemix {

void UplinkMonitor::AddDatagram(Duration time, ConnectionId connection_id, size_t size) {
  constexpr Duration kBinLength = Duration{1s} / kBinCount;
  for (bin_end_ = std::max(bin_end_, time - 1s); bin_end_ <= time; bin_end_ += kBinLength) {
    bin_index_ = (bin_index_ + 1) % kBinCount;
    const Bin oldest = std::exchange(bins_[bin_index_], {});
    window_.packet_count -= oldest.packet_count;
    window_.byte_count -= oldest.byte_count;
  }
  for (Bin* bin : {&bins_[bin_index_], &window_}) {
    ++bin->packet_count;
    bin->byte_count += size + kIpAndUdpHeaderSize;
  }
  peaks_.MergeFrom({.packet_count = window_.packet_count, .byte_count = window_.byte_count});

  if (IsProbeConnection(connection_id)) return;
  const uint64_t index = datagram_count_++;
  const auto span = std::ranges::find(spans_.rbegin(), spans_.rend(), connection_id,
                                      &AttachmentSpan::connection_id);
  if (span == spans_.rend()) return spans_.push_back({connection_id, index, index});
  span->end = index;
  std::rotate(spans_.rbegin(), span, span + 1);
}

UplinkPeaks UplinkMonitor::ComputePeaks() const {
  // At equal indexes an end precedes a start, so a replacement does not overlap what it replaces.
  std::vector<std::pair<uint64_t, int>> changes;
  for (const AttachmentSpan& span : spans_) {
    changes.emplace_back(span.start, 1);
    changes.emplace_back(span.end + 1, -1);
  }
  std::ranges::sort(changes);
  UplinkPeaks peaks = peaks_;
  uint32_t open_count = 0;
  for (const auto& [index, change] : changes) {
    open_count += change;
    peaks.MergeFrom({.attachment_count = open_count});
  }
  return peaks;
}

}  // namespace localemix
