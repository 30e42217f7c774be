#include "mixer/core/outage_reporter.h"

#include <algorithm>

#include "completeness/location_history.h"

namespace localemix {
namespace {

// Of the wall clock that has dated a signed state.
constexpr Duration kMaxClockError = 5s;

}  // namespace

void OutageReporter::ReportOutage(Attachment& speaker, const OutageReport& report) const {
  const TimePoint now = clock_.now;
  TimeInterval captures = speaker.link.GetClock().ToLocalInterval(report.captures);
  captures = {std::max(captures.start, now - kLocationRetention), std::min(captures.end, now)};
  if (captures.start > captures.end || !speaker.IsAdmitted() ||
      !speaker.uplink.outage_limiter.AdmitEvent(now))
    return;
  const UnixTime unix_time = clock_.GetUnixTime();
  // The key of an earlier state may have been retired during the outage.
  const PlayerState state =
      VerifyPlayerState(view_.token_keys, unix_time, report.signed_state).value_or(speaker.state);
  if (state.player_id != speaker.identity.player_id || state.is_muted) return;

  // A modified client must not cause notices where it cannot have been.
  const float max_travel =
      state.max_speed *
      ToSeconds(std::chrono::abs(unix_time - state.position_time) + kMaxClockError);
  const BoundingBox allowed =
      BoundingBox::FromSphere(state.position, std::min(max_travel, kMaxCoordinate));
  const Vector3 min = allowed.ClampPoint(report.positions.min);
  const Vector3 max =
      BoundingBox::FromSphere(min, OutageReport::kMaxExtent).ClampPoint(report.positions.max);
  Outage outage{MakeCellBox(state.instance, min, 0).Unite(MakeCellBox(state.instance, max, 0)),
                captures};
  if (const SharedBlockList& list = speaker.preferences.MergeBlocks(state.blocked))
    outage.blocked = list->players;
  requests_.AddRequest(std::move(outage));
}

}  // namespace localemix
