#include "controller/listener_table.h"

#include "base/serialization.h"

namespace localemix {
namespace {

constexpr size_t kMaxReportBufferSize = size_t{512} << 20;

}  // namespace

void ReportBuffer::AddMessage(TimePoint arrival, NodeId sender, ByteView message) {
  if (bytes_.size() + message.size() > kMaxReportBufferSize) return;
  headers_.push_back({arrival, sender, message.size()});
  bytes_.insert(bytes_.end(), message.begin(), message.end());
}

void ReportBuffer::Clear() {
  headers_.clear();
  bytes_.clear();
}

void ListenerTable::UpdateListeners(TimePoint now, const ReportBuffer& buffer,
                                    Duration report_interval) {
  const Duration expiry = kExpiry / kReportInterval * report_interval;
  input_.now = now;
  buffer.VisitMessages([&](TimePoint arrival, NodeId sender, ByteView message) {
    Report report;
    if (!Deserialize(message, report)) return;
    if (const auto* reports = std::get_if<ListenerReports>(&report)) {
      for (const ListenerReport& listener : reports->listeners) {
        StoreReport(arrival, sender, listener);
      }
    }
  });
  for (size_t index = input_.listeners.size(); index-- > 0;) {
    if (now - input_.listeners[index].report_time > expiry) EraseListener(index);
  }
}

void ListenerTable::StoreReport(TimePoint arrival, NodeId sender, const ListenerReport& report) {
  if (!IsValidPosition(report.position)) return;
  const auto [entry, is_new] = indices_.try_emplace(report.player_id, input_.listeners.size());
  if (is_new) input_.listeners.emplace_back();
  input_.listeners[entry->second] = {report, sender, arrival};
}

void ListenerTable::EraseListener(size_t index) {
  std::vector<ReportedListener>& listeners = input_.listeners;
  indices_[listeners.back().report.player_id] = index;
  indices_.erase(listeners[index].report.player_id);
  listeners[index] = listeners.back();
  listeners.pop_back();
}

void ListenerTable::SetMixers(std::vector<ReportedMixer> mixers, const SiteMatrix& site_matrix) {
  input_.mixers = std::move(mixers);
  input_.site_matrix = site_matrix;
}

const ReportedListener* ListenerTable::FindListener(PlayerId player_id) const {
  const auto entry = indices_.find(player_id);
  return entry == indices_.end() ? nullptr : &input_.listeners[entry->second];
}

}  // namespace localemix
