#include "mixer/core/outage_reporter.h"

#include <algorithm>
#include <iterator>

namespace localemix {
namespace {

// Of the wall clock that has dated a signed state.
constexpr Duration kMaxClockError = 5s;

SharedBlockList RestoreBlocks(Attachment& speaker, std::vector<PlayerId> signed_blocks) {
  std::vector<PlayerId> players = std::move(signed_blocks);
  const SharedBlockList& present = speaker.preferences.MergeBlocks({});
  std::ranges::set_symmetric_difference(present ? present->players : std::span<const PlayerId>(),
                                        speaker.uplink.block_difference,
                                        std::back_inserter(players));
  return MakeBlockList(std::move(players));
}

}  // namespace

void OutageReporter::ReportLocation(Attachment& attachment) const {
  std::optional<PlayerLocation>& reported = attachment.subscription.location;
  if (attachment.role == AttachmentRole::kIngress) return reported.reset();
  if (!attachment.IsAdmitted()) return;
  const VerifiedPose& pose = attachment.GetPose();
  // A successor that still awaits the release neither certifies nor logs speech.
  const bool is_holder =
      attachment.role == AttachmentRole::kListener &&
      (attachment.emission.is_mixing || attachment.lease_holder == view_.self.id);
  const bool is_muted = attachment.admission.is_muted || attachment.state.is_muted;
  // Most poses change nothing, and need not read the lists.
  if (!std::exchange(attachment.subscription.has_new_lists, false) && reported &&
      reported->instance == pose.instance && reported->lease_holder == attachment.lease_holder &&
      reported->hearing_range == view_.GetHearingRange() && reported->is_holder == is_holder &&
      reported->is_muted == is_muted && reported->segment.ContainsPosition(pose.pose.position))
    return;
  PlayerLocation location{.segment = PathSegment::FromPose({clock_.now}, pose.pose),
                          .instance = pose.instance,
                          .lease_holder = attachment.lease_holder,
                          .hearing_range = view_.GetHearingRange(),
                          .is_holder = is_holder,
                          .is_muted = is_muted,
                          .blocked = attachment.preferences.MergeBlocks(attachment.state.blocked),
                          .silenced = attachment.silenced,
                          .speak_mask = attachment.state.voice.speak_mask,
                          .hear_mask = attachment.state.voice.hear_mask};
  if (reported && reported->HasEqualSettings(location)) {
    if (reported->segment.ContainsPosition(pose.pose.position)) return;
    location.segment.times.start = std::min(pose.time, clock_.now);
  } else if (reported && is_holder && !reported->is_holder &&
             reported->instance == location.instance &&
             reported->segment.ContainsPosition(pose.pose.position)) {
    location.segment.times.start -= kWarmUpTime;  // Its certificates start before the release.
  }
  reported = location;
  requests_.AddRequest(LocationUpdate{attachment.connection_id, std::move(location)});
}

void OutageReporter::ReportOutage(Attachment& speaker, const OutageReport& report) const {
  std::vector<PathSegment> path;
  for (const auto& [times, positions] : report.path) {
    if (!IsValidPosition(positions.min) || !IsValidPosition(positions.max)) continue;
    if (const auto captures = AdmitCaptures(speaker, times)) path.push_back({*captures, positions});
  }
  if (path.empty()) return;
  const UnixTime unix_time = clock_.GetUnixTime();
  // The key of an earlier state may have been retired during the outage.
  const PlayerState state =
      VerifyPlayerState(view_.token_keys, unix_time, report.signed_state).value_or(speaker.state);
  if (state.player_id != speaker.identity.player_id) return;

  // A modified client must not cause notices where it cannot have been.
  const float max_travel =
      state.peak_speed *
      ToSeconds(std::chrono::abs(unix_time - state.position_time) + kMaxClockError);
  const BoundingBox allowed =
      BoundingBox::FromSphere(state.position, std::min(max_travel, kMaxCoordinate));
  for (PathSegment& segment : path) {
    auto& [min, max] = segment.positions;
    constexpr float kEdge = OutageReport::kMaxExtent;
    min = allowed.ClampPoint(min);
    max = BoundingBox{min, min + Vector3{kEdge, kEdge, kEdge}}.ClampPoint(max);
  }
  PublishOutage(state, RestoreBlocks(speaker, state.blocked), report.condition, std::move(path));
}

void OutageReporter::ReportDiscardedSpeech(Attachment& speaker, const DiscardReport& report) const {
  std::optional<TimeInterval> captures = AdmitCaptures(speaker, report.captures);
  // The client does not know when a moderator's mute has ended.
  if (captures)
    captures = IntersectIntervals(*captures, {speaker.admission.unmute_time, kDistantFuture});
  if (!captures || speaker.admission.is_muted) return;
  // A frame is heard from the pose at its publication.
  PublishOutage(speaker.state, speaker.preferences.MergeBlocks(speaker.state.blocked),
                {.range = report.range},
                {PathSegment::FromPose(*captures, speaker.GetPose().pose)});
}

void OutageReporter::ReportPreviousHolder(Attachment& attachment,
                                          const PreviousHolderReport& report) const {
  if (const auto times = AdmitCaptures(attachment, {report.emission_time, report.emission_time}))
    requests_.AddRequest(HolderLoss{report.mixer_id, times->end});
}

std::optional<TimeInterval> OutageReporter::AdmitCaptures(Attachment& speaker,
                                                          TimeInterval captures) const {
  const TimePoint now = clock_.now;
  if (captures.start > captures.end || !speaker.IsAdmitted() ||
      !speaker.uplink.outage_limiter.AdmitEvent(now))
    return std::nullopt;
  return IntersectIntervals(speaker.link.GetClock().ToLocalInterval(captures),
                            {now - OutageReport::kMaxAge, now});
}

void OutageReporter::PublishOutage(const PlayerState& state, const SharedBlockList& blocked,
                                   OutageCondition condition, std::vector<PathSegment> path) const {
  ClientOutage request{
      {state.player_id, condition.isolated_holder, state.instance, std::move(path)},
      state.is_muted};
  request.outage.speak_mask = state.voice.speak_mask;
  request.outage.range = condition.range;
  if (blocked) request.outage.blocked = blocked->players;
  requests_.AddRequest(std::move(request));
}

}  // namespace localemix
