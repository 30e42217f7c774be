#include "client/player/player_updater.h"

#include <algorithm>
#include <cmath>
#include <string>

#include "base/text.h"
#include "client/failover/lease_coordinator.h"
#include "client/outages/outage_recorder.h"

namespace localemix {
namespace {

constexpr Duration kMissingUpdateTimeout = 2s;
constexpr Duration kMissingUpdateReportInterval = 1s;

std::string FormatTime(UnixTime time) { return std::to_string(time.time_since_epoch().count()); }

std::string FormatVector(Vector3 vector) {
  return FormatFloat(vector.x) + "," + FormatFloat(vector.y) + "," + FormatFloat(vector.z);
}

Result<> ValidatePose(const Pose& pose) {
  if (!IsValidPosition(pose.position)) {
    return MakeError("position " + FormatVector(pose.position) +
                     " is not within 1,000 km of the origin");
  }
  if (!IsValidPosition(pose.velocity))
    return MakeError("velocity " + FormatVector(pose.velocity) + " is out of range");
  if (!std::isfinite(pose.yaw)) return MakeError("yaw " + FormatFloat(pose.yaw) + " is not finite");
  return {};
}

}  // namespace

PlayerUpdater::PlayerUpdater(ClientSession& session, LinkPool& links, LeaseCoordinator& coordinator,
                             OutageRecorder& outages, ClientObserver& observer)
    : player_(session.player),
      links_(links),
      coordinator_(coordinator),
      outages_(outages),
      observer_(observer),
      token_digest_(DigestToken(session.token.session_key)),
      applied_state_(player_.GetState()) {}

Result<> PlayerUpdater::SetPose(TimePoint now, const Pose& pose,
                                std::optional<uint32_t> teleport_id, TimePoint unsent_voice_time) {
  if (Result<> result = ValidatePose(pose); !result) return result;
  const bool was_awaiting = player_.IsAwaitingTeleport();
  const bool lacks_update = player_.SetPose(now, pose, teleport_id) == PoseVerdict::kLacksUpdate;
  if (player_.IsAwaitingTeleport() != was_awaiting)
    ChangeAudience(now, was_awaiting ? kDistantFuture : unsent_voice_time);
  report_time_ =
      lacks_update ? std::min(report_time_, now + kMissingUpdateTimeout) : kDistantFuture;
  if (now >= report_time_) ReportMissingUpdate(now);
  return {};
}

Result<> PlayerUpdater::SetEarOffset(Vector3 offset) {
  if (!(GetLength(offset) <= kMaxEarOffset)) {
    return MakeError("offset " + FormatVector(offset) + ": expected a length of at most " +
                     FormatFloat(kMaxEarOffset) + " m");
  }
  player_.SetEarOffset(offset);
  return {};
}

void PlayerUpdater::ReportMissingUpdate(TimePoint now) {
  report_time_ = now + kMissingUpdateReportInterval;
  if (coordinator_.FindHolder() != nullptr) observer_.OnPositionClamped(player_.GetPose().position);
}

Result<> PlayerUpdater::CheckUpdate(const PlayerState& update) const {
  if (update.player_id != applied_state_.player_id) {
    return MakeError("player_id " + std::to_string(ToInteger(update.player_id)) +
                     " of the signed state is not this client's");
  }
  const bool is_numbered = update.teleport && update.teleport->is_numbered;
  if (is_numbered && update.teleport->token_digest != token_digest_) {
    return MakeError("teleport_id " + std::to_string(update.teleport->id) +
                     " was signed for another token than this client's");
  }
  if (PlayerState state = applied_state_; MergeState(state, update)) return {};
  if (is_numbered) {
    return MakeError("teleport_id " + std::to_string(update.teleport->id) +
                     ": expected more than the current " +
                     std::to_string(applied_state_.teleport.value().id));
  }
  return MakeError("version " + FormatTime(update.version) +
                   " of the signed state is not newer than the current one");
}

Result<> PlayerUpdater::ApplySignedState(TimePoint now, ByteView signed_state,
                                         TimePoint unsent_voice_time) {
  const Result<PlayerState> update = ReadSignedUpdate(signed_state);
  if (!update) return MakeError(update.error());
  if (Result<> result = CheckUpdate(*update); !result) return result;
  MergeState(applied_state_, *update);
  const PlayerState previous = player_.GetState();
  if (player_.IsAwaitingTeleport()) unsent_voice_time = kDistantFuture;
  player_.ApplyUpdate(signed_state, *update);
  AnnounceState(now, previous, unsent_voice_time);
  return {};
}

void PlayerUpdater::AnnounceState(TimePoint now, const PlayerState& previous,
                                  TimePoint unsent_voice_time) {
  const PlayerState& state = player_.GetState();
  if (IsSameRevision(previous, state)) return;
  const bool has_departed =
      std::exchange(departure_count_, player_.GetDepartureCount()) != player_.GetDepartureCount();
  const bool has_new_listeners =
      has_departed || state.voice.speak_mask != previous.voice.speak_mask;
  // Its report precedes the state, so the holder applies that at the old position.
  if (has_new_listeners || state.is_muted != previous.is_muted || WidensAudience(previous, state))
    ChangeAudience(now, unsent_voice_time);
  if (WidensAudience(previous, state)) widening_time_ = now;
  if (has_new_listeners) spurts_.EndSpurt();
  for (const Bytes& bytes : player_.ListSignedStates()) {
    const ClientMessage message = SignedState{bytes};
    links_.ForEachLink([&](MixerLink& link) { link.QueueMessage(message); });
  }
}

void PlayerUpdater::ChangeAudience(TimePoint now, TimePoint unsent_voice_time) {
  audience_change_time_ = now;
  ReportDiscardedVoice(unsent_voice_time, now);
  outages_.RecordUpdate(now);
}

void PlayerUpdater::ReportDiscardedVoice(TimePoint start, TimePoint end) {
  if (MixerLink* holder = coordinator_.FindHolder(); holder != nullptr && start < end)
    holder->QueueMessage(DiscardReport{{start, end}, unsent_voice_range_});
}

void PlayerUpdater::HandleMessage(TimePoint now, const SignedState& checkpoint) {
  const PlayerState previous = player_.GetState();
  player_.ApplyCheckpoint(checkpoint.bytes);
  // A mixer with a newer teleport ignores this client's poses until that returns.
  AnnounceState(now, previous, kDistantFuture);
}

void PlayerUpdater::HandleMessage(TimePoint /*now*/, const ClampedPosition& clamped) {
  observer_.OnPositionClamped(clamped.position);
}

}  // namespace localemix
