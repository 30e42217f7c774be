#include "completeness/listener_completeness.h"

#include <algorithm>
#include <utility>

#include "base/prefetch.h"
#include "protocol/media.h"

namespace localemix {
namespace {

constexpr Duration kWindowDuration = kWatermarkInterval / 2;

uint16_t SaturateMilliseconds(std::chrono::milliseconds duration) {
  return static_cast<uint16_t>(std::clamp<int64_t>(duration.count(), 0, UINT16_MAX));
}

}  // namespace

void ListenerCompleteness::AddPose(TimePoint now, PlayerId listener_id, const VerifiedPose& pose,
                                   float hearing_range, Duration max_delay,
                                   const SharedBlockList& silenced, GroupMask hear_mask) {
  if (now >= next_check_time_) {
    PrefetchBytes(windows_.data(), std::span(windows_).size_bytes());
    PrefetchBytes(sources_.data(), std::span(sources_).size_bytes());
  }
  listener_id_ = listener_id;
  const float max_travel = pose.max_speed * ToSeconds(std::chrono::abs(now - pose.time));
  const Window sample{.reach = MakeCellBox(pose.instance, pose.pose.position, hearing_range),
                      .positions = BoundingBox::FromSphere(pose.pose.position, max_travel),
                      .hearing_range = hearing_range,
                      .max_delay = kEvidenceTimeout,
                      .silenced = silenced,
                      .hear_mask = hear_mask};
  Window& window = open_window_ ? *open_window_ : open_window_.emplace(sample);
  window.reach = window.reach.Unite(sample.reach);
  window.positions = window.positions.Unite(sample.positions);
  window.hearing_range = std::max(window.hearing_range, hearing_range);
  window.max_delay = std::min(window.max_delay, max_delay);
  window.hear_mask |= hear_mask;
  if (window.silenced && (!silenced || silenced->digest != window.silenced->digest))
    window.silenced = nullptr;
  if (now < std::max(checked_end_, closed_end_) + kWindowDuration) return;
  CloseWindow(now);
  open_window_ = sample;
}

void ListenerCompleteness::FinishMixing(TimePoint now, TimePoint successor_start) {
  CloseWindow(now);
  successor_overlap_ = {successor_start, now};
}

void ListenerCompleteness::CloseWindow(TimePoint now) {
  std::optional<Window> window = std::exchange(open_window_, std::nullopt);
  if (!window || now <= checked_end_) return;
  window->end = closed_end_ = now;
  // Frames that are no older than those of a satellite link, or than those in the listener's mixes,
  // are merely on a long route.
  window->max_delay =
      std::max(window->max_delay, std::max(kUplinkTimeout, GetMaxFrameAge()) + 5 * kFrameDuration);
  windows_.push_back(*window);
}

void ListenerCompleteness::Restart(TimePoint now) {
  AddGap({mixed_end_, now});
  checked_end_ = std::max(checked_end_, now);
  windows_.clear();
  open_window_.reset();
}

void ListenerCompleteness::AddGap(TimeInterval captures, NoticeReason reason) {
  if (captures.end < certified_.start && !handover_time_) return;
  std::erase_if(gaps_, [&](const Gap& gap) {
    const bool is_adjacent =
        gap.reason == reason && gap.captures.Overlaps({captures.start - 2 * kFrameDuration,
                                                       captures.end + 2 * kFrameDuration});
    if (is_adjacent) captures = captures.Unite(gap.captures);
    return is_adjacent;
  });
  const auto successor = std::partition_point(gaps_.begin(), gaps_.end(), [&](const Gap& gap) {
    return gap.captures.start < captures.start;
  });
  gaps_.insert(successor, {captures, reason});
}

void ListenerCompleteness::CheckWindows(TimePoint now, TimePoint mixed_time,
                                        CompletenessTracker& tracker, SourceLookup find_sources,
                                        SourceLookup find_tile_peers) {
  if (mixed_time >= check_time_) mixed_end_ = checked_end_;
  if (now < next_check_time_) return;
  next_check_time_ = now + kWindowDuration;
  const bool is_mixed = mixed_end_ == checked_end_;
  // A listener who stays in its cells needs one lookup for all of its windows.
  std::optional<CellBox> reach;
  TimePoint settled_time{};
  const auto is_settled = [&](const Window& window) {
    if (std::exchange(reach, window.reach) != window.reach) {
      settled_time = UpdateSources(now, tracker, find_sources(window.reach));
      if (settled_time >= window.end)
        settled_time =
            std::min(settled_time, tracker.GetSettledTime(find_tile_peers(window.reach)));
    }
    return settled_time >= window.end;
  };
  auto window = windows_.begin();
  for (; window != windows_.end(); ++window) {
    const TimeInterval captures{checked_end_, window->end};
    if (captures.start < std::max(now - kEvidenceTimeout, tracker.GetEvidenceStart())) {
      AddGap(captures);
    } else if (is_mixed && is_settled(*window)) {
      tracker.VisitMarks(window->reach, [&](const MergedMark& mark) {
        if (mark.captures.Overlaps(captures)) ApplyMergedMark(*window, mark);
      });
    } else {
      break;
    }
    checked_end_ = captures.end;
    check_time_ = now;
  }
  windows_.erase(windows_.begin(), window);
}

CompletenessReport ListenerCompleteness::MakeReport(TimePoint stamp,
                                                    std::optional<TimeInterval> captures) {
  using std::chrono::ceil;
  using std::chrono::floor;
  using std::chrono::milliseconds;
  UpdateFrameAges(stamp, captures);
  const Duration min_age = std::min({frame_ages_.min, previous_frame_ages_.min, GetMaxFrameAge()});
  CompletenessReport report{mix_count_, SaturateMilliseconds(floor<milliseconds>(min_age)),
                            SaturateMilliseconds(ceil<milliseconds>(GetMaxFrameAge()))};
  if (captures) ++mix_count_;
  if (handover_time_ && stamp < *handover_time_ + kEvidenceTimeout) return report;
  ApplyFinalDuration({});
  AdvanceInterval();
  if (certified_.start > stamp) return report;
  report.certificate = {
      .interval_number = interval_number_,
      .start_age_ms = SaturateMilliseconds(floor<milliseconds>(stamp - certified_.start)),
      .end_age_ms = SaturateMilliseconds(ceil<milliseconds>(stamp - certified_.end)),
      .follows_stale_position = follows_stale_position_};
  return report;
}

std::optional<Duration> ListenerCompleteness::GetFinalDuration() const {
  if (!windows_.empty() || results_end_ != kDistantFuture) return std::nullopt;
  TimePoint start = handover_time_.value_or(certified_.start);
  for (const Gap& gap : gaps_) start = std::max(start, gap.captures.end);
  return std::max(checked_end_ - start, Duration{});
}

void ListenerCompleteness::ApplyFinalDuration(Duration duration) {
  if (!handover_time_) return;
  // The predecessor's last window has ended before `handover_time_`, so this start is not early.
  certified_.start = *std::exchange(handover_time_, std::nullopt) - duration;
}

ListenerCompleteness ListenerCompleteness::SplitAt(TimePoint now, TimePoint successor_start) {
  ListenerCompleteness predecessor = *this;
  predecessor.gaps_.clear();
  predecessor.FinishMixing(now, successor_start);
  results_end_ = std::exchange(checked_end_, std::max(checked_end_, successor_start));
  std::erase_if(windows_, [&](const Window& window) { return window.end <= checked_end_; });
  return predecessor;
}

ListenerCompleteness::CheckResults ListenerCompleteness::TakeResults() {
  return {windows_.empty() ? kDistantFuture : checked_end_, std::exchange(gaps_, {})};
}

void ListenerCompleteness::ApplyResults(const CheckResults& results) {
  for (const Gap& gap : results.gaps) AddGap(gap.captures, gap.reason);
  results_end_ = results.end;
}

// A notice for the frames of a speaker whom the listener cannot hear would show when it speaks.
void ListenerCompleteness::ApplyMergedMark(const Window& window, const MergedMark& mark) {
  // A cell has no bound on its height.
  const bool is_flat = mark.positions.max.z - mark.positions.min.z <= window.hearing_range;
  if (is_flat && mark.reach.IsDefault() && !mark.blocked && !window.silenced)
    return ApplyMark(window, mark);
  if (mark.delay && *mark.delay <= window.max_delay && !successor_overlap_) return;
  for (const FrameMark& part : mark.parts) {
    if (part.captures.Overlaps({checked_end_, window.end}) &&
        !(part.blocked && part.blocked->ContainsPlayer(listener_id_)) &&
        !(window.silenced && part.speaker_id && window.silenced->ContainsPlayer(*part.speaker_id)))
      ApplyMark(window, part);
  }
}

void ListenerCompleteness::ApplyMark(const Window& window, const FrameMark& mark) {
  if ((mark.speaker_id == listener_id_ && !mark.is_uplink_gap) ||
      !mark.reach.IsAudibleWith(window.hear_mask) ||
      mark.positions.GetDistance(window.positions) > mark.reach.LimitRange(window.hearing_range))
    return;
  TimeInterval captures = mark.captures;
  const std::optional<Duration>& delay = mark.delay;
  if (!delay) return AddGap(captures);
  captures = {std::max(captures.start, checked_end_), std::min(captures.end, window.end)};
  if (*delay > window.max_delay) return AddGap(captures);
  if (!successor_overlap_) return;
  captures = {std::max(captures.start, successor_overlap_->end - *delay),
              std::min(captures.end, successor_overlap_->start)};
  // The tracker has rounded `delay` up by at most one frame.
  if (captures.start <= captures.end &&
      *delay - kFrameDuration > successor_overlap_->end - successor_overlap_->start)
    AddGap(captures);
}

TimePoint ListenerCompleteness::UpdateSources(TimePoint now, const CompletenessTracker& tracker,
                                              std::span<const NodeId> sources) {
  for (const NodeId id : sources) {
    const auto source = std::ranges::find(sources_, id, &Source::id);
    (source != sources_.end() ? *source : sources_.emplace_back(Source{id})).found_time = now;
  }
  TimePoint min_settled_time = kDistantFuture;
  std::erase_if(sources_, [&](const Source& source) {
    const TimePoint settled_time = tracker.GetSettledTime({&source.id, 1});
    if (const TimePoint found_time = source.found_time; found_time != now) {
      // A source whose session has ended settles no later time, so it must not block a whole
      // window.
      const std::optional<TimeInterval> unlisted = tracker.FindUnlistedTime(source.id);
      // The view lists a source for a moment after the end of its session.
      const bool has_ended =
          unlisted && unlisted->Overlaps({found_time - kWatermarkInterval, found_time});
      // The marks of a failed source cover only the cells in which it had players at the end.
      if (has_ended)
        AddGap({unlisted->start, std::min(unlisted->end, found_time + kWindowDuration)});
      if (has_ended || found_time < checked_end_ || found_time <= settled_time) return true;
    }
    min_settled_time = std::min(min_settled_time, settled_time);
    return false;
  });
  return min_settled_time;
}

// Passes at most one gap for each emission, so that the client learns the end of each interval.
void ListenerCompleteness::AdvanceInterval() {
  if (!gaps_.empty() && gaps_.front().captures.start <= certified_.end) {
    const Gap gap = gaps_.front();
    gaps_.erase(gaps_.begin());
    if (gap.captures.end > certified_.start) {
      certified_.start = gap.captures.end;
      follows_stale_position_ = gap.reason == NoticeReason::kStalePosition;
      ++interval_number_;
    }
  }
  const TimePoint next_gap_start = gaps_.empty() ? kDistantFuture : gaps_.front().captures.start;
  certified_.end = std::max(certified_.start, std::min({mixed_end_, results_end_, next_gap_start}));
}

void ListenerCompleteness::UpdateFrameAges(TimePoint now, std::optional<TimeInterval> captures) {
  if (now >= period_end_) {
    period_end_ = now + kFrameAgePeriod;
    previous_frame_ages_ = std::exchange(frame_ages_, {});
  }
  if (!captures) return;
  frame_ages_.min = std::min(frame_ages_.min, now - captures->end);
  frame_ages_.max = std::max(frame_ages_.max, now - captures->start);
}

}  // namespace localemix
