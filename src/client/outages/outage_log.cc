#include "client/outages/outage_log.h"

#include <algorithm>
#include <utility>

#include "protocol/completeness.h"

namespace localemix {
namespace {

// A recording starts this long before its first pose: the client's wait before it reconnects. A
// longer time without a poll is a suspension, in which the player does not speak.
constexpr Duration kLookBack = 1s;
// Half of the mixer's limits, because retransmissions can bunch the reports.
constexpr size_t kBurstCount = OutageReport::kMaxBurstCount / 2;
constexpr Duration kSegmentInterval = 2 * OutageReport::kMinInterval;
constexpr size_t kMaxEntryCount = 4096;
// A report with a longer signed state has half of the segments, so that it fits a ControlSegment.
constexpr size_t kMaxShortStateSize = 464;

bool HasSameRevision(const Bytes& first, const Bytes& second) {
  return first == second ||
         IsSameRevision(ReadPlayerState(first).value(), ReadPlayerState(second).value());
}

}  // namespace

void OutageLog::AddPose(TimePoint now, const ClientSession& session, OutageCondition condition) {
  const Pose& pose = session.player.GetPose();
  const Bytes& signed_state = session.player.GetSignedState();
  const std::vector<PlayerId>& blocked = session.preferences.GetBlockedPlayers();
  Entry entry{PathSegment::FromPose({now - kLookBack, now}, pose), nullptr, condition};
  if (recording_start_ && entries_.back().segment.times.end >= now - kLookBack) {
    Entry& last = entries_.back();
    entry.segment.times.start = std::exchange(last.segment.times.end, now);
    if (HasSameRevision(signed_state, newest_state_)) entry.signed_state = last.signed_state;
    if (last.blocked && *last.blocked == blocked) entry.blocked = last.blocked;
    if (last.CanShareReport(entry) && last.segment.ContainsPosition(pose.position)) return;
  }
  newest_state_ = signed_state;
  if (!entry.signed_state) entry.signed_state = std::make_shared<const Bytes>(signed_state);
  if (!entry.blocked) entry.blocked = std::make_shared<const std::vector<PlayerId>>(blocked);
  recording_start_ = recording_start_.value_or(entry.segment.times.start);
  // The whole log then leaves at once, even if the player quits directly after its return.
  if (entries_.size() >= kBurstCount) MergeNearestEntries();
  if (entries_.size() >= kMaxEntryCount) entries_.erase(entries_.begin());
  entries_.push_back(std::move(entry));
  send_times_.clear();
}

void OutageLog::MergeNearestEntries() {
  auto nearest = entries_.end();
  float min_extent = OutageReport::kMaxExtent;
  for (auto later = entries_.begin() + 1; later != entries_.end(); ++later) {
    const float extent = later[-1].segment.Unite(later->segment).GetExtent();
    if (extent >= min_extent || !later[-1].CanShareReport(*later) ||
        !later[-1].segment.times.Overlaps(later->segment.times))
      continue;
    min_extent = extent;
    nearest = later;
  }
  if (nearest == entries_.end()) return;
  nearest[-1].segment = nearest[-1].segment.Unite(nearest->segment);
  entries_.erase(nearest);
}

void OutageLog::FinishRecording() {
  const std::optional<TimePoint> start = std::exchange(recording_start_, std::nullopt);
  if (!start || entries_.back().segment.times.end - *start >= min_duration_) return;
  while (!entries_.empty() && entries_.back().segment.times.start >= *start) entries_.pop_back();
}

void OutageLog::SendReports(TimePoint now, MixerLink& link, uint32_t fencing_token,
                            const Preferences& preferences) {
  FinishRecording();
  // The previous holder may have failed before it passed the reports on.
  if (std::exchange(fencing_token_, fencing_token) != fencing_token || !limiter_) {
    send_times_.clear();
    limiter_.emplace(kSegmentInterval, kBurstCount);
  }
  if (link.IsIsolated()) std::ranges::fill(send_times_, now);
  const ptrdiff_t confirmed_count =
      std::ranges::lower_bound(send_times_, now - kEvidenceTimeout) - send_times_.begin();
  send_times_.erase(send_times_.begin(), send_times_.begin() + confirmed_count);
  entries_.erase(entries_.begin(), entries_.begin() + confirmed_count);
  while (send_times_.size() < entries_.size() && limiter_->GetAdmissionTime() <= now) {
    const Entry& first = entries_[send_times_.size()];
    OutageReport report{{}, *first.signed_state, first.condition};
    link.QueuePastBlocks(first.blocked ? *first.blocked : preferences.GetBlockedPlayers());
    const size_t max_segment_count =
        OutageReport::kMaxSegmentCount / (report.signed_state.size() > kMaxShortStateSize ? 2 : 1);
    for (const Entry& entry : std::span(entries_).subspan(send_times_.size())) {
      if (report.path.size() == max_segment_count || !entry.CanShareReport(first) ||
          !limiter_->AdmitEvent(now))
        break;
      report.path.push_back(entry.segment);
      send_times_.push_back(now);
    }
    link.QueueMessage(report);
  }
}

std::vector<OutageLog::Entry> OutageLog::TakeEntries() {
  FinishRecording();
  send_times_.clear();
  return std::exchange(entries_, {});
}

void OutageLog::AddEntries(std::span<const Entry> entries) {
  if (entries_.size() >= kMaxEntryCount) return;
  entries_.insert(entries_.begin() + std::ssize(send_times_), entries.begin(), entries.end());
}

}  // namespace localemix
