#include "completeness/release_log.h"

#include <algorithm>

#include "protocol/media.h"

namespace localemix {

TimePoint ReleaseLog::Span::GetTime(uint32_t index) const {
  return first_time + index * kFrameDuration;
}

void ReleaseLog::AddFrame(TimePoint time, uint32_t sequence, TimePoint min_time) {
  if (spans_.empty() || SubtractSequences(sequence, newest_sequence_) > 0)
    newest_sequence_ = sequence;
  if (!spans_.empty()) {
    Span& span = spans_.back();
    const Duration lateness = time - span.GetTime(span.count);
    const Duration spread = std::max(Duration{span.spread_us} + std::max(lateness, 0us), -lateness);
    if (sequence == span.first_sequence + span.count && span.count < UINT16_MAX &&
        spread <= kTolerance) {
      span.first_time += std::max(lateness, 0us);
      span.spread_us = spread.count();
      ++span.count;
      return;
    }
  }
  spans_.erase(spans_.begin(), std::ranges::find_if(spans_, [&](const Span& span) {
                 return span.GetTime(span.count) >= min_time;
               }));
  spans_.push_back({time, sequence, /*count=*/1});
}

std::optional<TimePoint> ReleaseLog::FindReleaseTime(uint32_t sequence) const {
  for (auto span = spans_.rbegin(); span != spans_.rend(); ++span) {
    if (const uint32_t index = sequence - span->first_sequence; index < span->count)
      return span->GetTime(index);
  }
  return std::nullopt;
}

}  // namespace localemix
