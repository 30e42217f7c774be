#include "client/outage_log.h"

#include <utility>

#include "lease/lease_timing.h"
#include "protocol/completeness.h"

namespace localemix {
namespace {

// A report starts this long before its first position: the client's wait before it reconnects. A
// longer time without a poll is a suspension, in which the player does not speak.
constexpr Duration kLookBack = 1s;
constexpr size_t kMaxReportCount = 4096;

}  // namespace

void OutageLog::AddPosition(TimePoint now, Vector3 position, const Bytes& signed_state) {
  TimeInterval captures{now - kLookBack, now};
  const BoundingBox point = BoundingBox::FromSphere(position, 0);
  if (std::exchange(is_recording_, true) && reports_.back().captures.end >= captures.start) {
    OutageReport& last = reports_.back();
    captures.start = std::exchange(last.captures.end, now);
    const BoundingBox united = last.positions.Unite(point);
    if (last.signed_state == signed_state &&
        GetLength(united.max - united.min) <= OutageReport::kMaxExtent) {
      last.positions = united;
      return;
    }
  }
  if (reports_.size() == kMaxReportCount) reports_.pop_front();
  reports_.push_back({captures, point, signed_state});
  send_times_.clear();
}

void OutageLog::SendReports(TimePoint now, MixerLink& link, uint32_t fencing_token) {
  is_recording_ = false;
  // The previous holder may have failed before it passed the reports on.
  if (std::exchange(fencing_token_, fencing_token) != fencing_token) send_times_.clear();
  while (!send_times_.empty() && now > send_times_.front() + kEvidenceTimeout) {
    send_times_.pop_front();
    reports_.pop_front();
  }
  if (send_times_.size() == reports_.size() ||
      (!send_times_.empty() && now < send_times_.back() + AddMaxDrift(OutageReport::kMinInterval)))
    return;
  link.QueueMessage(reports_[send_times_.size()]);
  send_times_.push_back(now);
}

}  // namespace localemix
