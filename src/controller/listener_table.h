#pragma once

#include <absl/container/flat_hash_map.h>

#include "placement/placement_input.h"

namespace localemix {

// Encoded ListenerReports. The network thread only copies them; the solver's thread decodes them.
class ReportBuffer {
 public:
  // Drops the message if the buffer is full. The next report replaces it.
  void AddMessage(TimePoint arrival, NodeId sender, ByteView message);
  // Keeps the capacity.
  void Clear();

  template <typename Visitor>
  void VisitMessages(const Visitor& visitor) const {
    ByteView remainder = bytes_;
    for (const Header& header : headers_) {
      visitor(header.arrival, header.sender, remainder.first(header.size));
      remainder = remainder.subspan(header.size);
    }
  }

 private:
  struct Header {
    TimePoint arrival;
    NodeId sender{};
    size_t size = 0;
  };

  std::vector<Header> headers_;
  Bytes bytes_;
};

// The latest report of each listener, kept in the form that the Placer reads.
class ListenerTable {
 public:
  // Longer than a failover, so that a listener whose mixer dies keeps its entry.
  static constexpr Duration kExpiry = 2s;

  // Applies the reports of `buffer`, and then drops the entries that are older than kExpiry, which
  // grows in proportion to `report_interval`.
  void UpdateListeners(TimePoint now, const ReportBuffer& buffer,
                       Duration report_interval = kReportInterval);
  void SetMixers(std::vector<ReportedMixer> mixers, const SiteMatrix& site_matrix);

  const ReportedListener* FindListener(PlayerId player_id) const;
  const PlacementInput& GetInput() const { return input_; }

 private:
  void StoreReport(TimePoint arrival, NodeId sender, const ListenerReport& report);
  void EraseListener(size_t index);

  PlacementInput input_;
  absl::flat_hash_map<PlayerId, uint32_t> indices_;  // Into `input_.listeners`.
};

}  // namespace localemix
