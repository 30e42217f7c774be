#include "client/link/unconfirmed_speech.h"

#include <utility>

namespace localemix {
namespace {

// The client reconnects before it has sent more, and then logs its whole path.
constexpr size_t kMaxFrameCount = 150;
// A lost packet in each direction delays an echo by less.
constexpr Duration kMinOutage = 3 * kKeepaliveInterval;

void AppendEntry(const OutageLog::Entry& entry, std::vector<OutageLog::Entry>& entries) {
  if (!entries.empty()) {
    PathSegment& last = entries.back().segment;
    if (entries.back().CanShareReport(entry) &&
        entry.segment.times.start < last.times.end + kFrameDuration &&
        last.Unite(entry.segment).GetExtent() <=
            entry.segment.GetExtent() + PathSegment::kTolerance) {
      last = last.Unite(entry.segment);
      return;
    }
  }
  entries.push_back(entry);
}

}  // namespace

void UnconfirmedSpeech::AddFrame(TimePoint now, OutageLog::Entry entry, bool starts_spurt) {
  if (frames_.size() < kMaxFrameCount) frames_.push_back({now, std::move(entry), starts_spurt});
}

std::vector<OutageLog::Entry> UnconfirmedSpeech::ObserveEcho(TimePoint echo,
                                                             bool follows_handover) {
  if (echo <= echo_) return {};
  const bool has_update = update_time_ >= std::exchange(echo_, echo);
  const auto end = std::ranges::upper_bound(frames_, echo, {}, &Frame::send_time);
  const std::span skipped(frames_.begin(), end);
  std::vector<OutageLog::Entry> entries;
  if (!skipped.empty() && !follows_handover && echo - skipped.front().send_time > kMinOutage &&
      (has_update || std::ranges::any_of(skipped.subspan(1), &Frame::starts_spurt))) {
    for (const Frame& frame : skipped) AppendEntry(frame.entry, entries);
  }
  frames_.erase(frames_.begin(), end);
  return entries;
}

}  // namespace localemix
