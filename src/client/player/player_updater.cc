#include "client/player/player_updater.h"

#include <algorithm>
#include <cmath>
#include <string>

#include "base/text.h"
#include "client/failover/lease_coordinator.h"
#include "client/outages/outage_recorder.h"

namespace localemix {
namespace {

std::string FormatVector(Vector3 vector) {
  return FormatFloat(vector.x) + "," + FormatFloat(vector.y) + "," + FormatFloat(vector.z);
}

}  // namespace

PlayerUpdater::PlayerUpdater(ClientSession& session, LinkPool& links, LeaseCoordinator& coordinator,
                             OutageRecorder& outages, ClientObserver& observer)
    : player_(session.player),
      links_(links),
      coordinator_(coordinator),
      outages_(outages),
      observer_(observer),
      applied_version_(player_.GetState().version),
      teleport_filter_(player_.GetState().position),
      backend_clock_(session.start_time, session.started_at, applied_version_) {}

Result<> PlayerUpdater::SetPose(TimePoint now, const Pose& pose) {
  if (!IsValidPosition(pose.position)) {
    return MakeError("position " + FormatVector(pose.position) +
                     " is not within 1,000 km of the origin");
  }
  if (!IsValidPosition(pose.velocity))
    return MakeError("velocity " + FormatVector(pose.velocity) + " is out of range");
  if (!std::isfinite(pose.yaw)) return MakeError("yaw " + FormatFloat(pose.yaw) + " is not finite");
  player_.SetYaw(pose.yaw);
  if (!teleport_filter_.AcceptPosition(now, pose.position)) return {};
  audience_.ObserveMove(now, player_.GetPose().position, pose.position);
  player_.SetPose(now, pose);
  return {};
}

Result<> PlayerUpdater::ApplySignedState(TimePoint now, ByteView signed_state,
                                         TimePoint unsent_voice_time) {
  const Result<PlayerState> state = ReadPlayerState(signed_state);
  if (!state) return MakeError(state.error());
  const PlayerState current = player_.GetState();
  if (state->player_id != current.player_id) {
    return MakeError("player_id " + std::to_string(ToInteger(state->player_id)) +
                     " of the signed state is not this client's");
  }
  if (state->version <= applied_version_) {
    return MakeError("version " + std::to_string(state->version.time_since_epoch().count()) +
                     " of the signed state is not newer than the current one");
  }
  applied_version_ = state->version;
  if (state->version <= current.version) return {};  // A mixer has already supplied it.
  audience_.ObserveUpdate(now, player_.GetPose().position, current, *state);
  // The report precedes the update, so the holder applies it at the old position.
  ReportDiscardedVoice(unsent_voice_time, audience_.GetChangeTime());
  player_.SetSignedState(signed_state);
  BroadcastState();
  outages_.RecordUpdate(now);
  update_time_ = now;
  if (teleport_filter_.StartTeleport(now, state->position, state->max_speed,
                                     backend_clock_.EstimateSigningTimes(now, state->version)))
    player_.DiscardPose(state->position);
  return {};
}

void PlayerUpdater::ReportDiscardedVoice(TimePoint start, TimePoint end) {
  if (MixerLink* holder = coordinator_.FindHolder(); holder != nullptr && start < end)
    holder->QueueMessage(DiscardReport{{start, end}});
}

void PlayerUpdater::HandleMessage(TimePoint now, const SignedState& checkpoint) {
  const Result<PlayerState> state = ReadPlayerState(checkpoint.bytes);
  const PlayerState previous = player_.GetState();
  if (!state || state->version < previous.version) return;
  player_.SetSignedState(checkpoint.bytes);
  if (state->version == previous.version) {
    // Only a current pose dates a checkpoint by the mixer's present time.
    if (player_.GetPoseStatus(now) == PoseStatus::kCurrent)
      backend_clock_.ObserveMixerTime(now, state->position_time);
    return;
  }
  if (update_status_.version == state->version && update_status_.progress.origin) {
    teleport_filter_.ResumeTeleport(*update_status_.progress.origin, state->position,
                                    std::max(previous.max_speed, state->max_speed));
    player_.DiscardPose(state->position);
  } else {
    teleport_filter_.CancelTeleport();
  }
  // An earlier client of this player has applied that update. Each mixer awaits its return.
  BroadcastState();
}

void PlayerUpdater::HandleMessage(TimePoint now, const WallTime& wall_time) {
  if (std::exchange(has_mixer_time_, true)) return;
  backend_clock_.ObserveMixerTime(now, wall_time.time);
  if (!update_time_) return;
  for (const TimePoint time : backend_clock_.EstimateSigningTimes(now, applied_version_))
    teleport_filter_.CorrectSigningTime(*update_time_, time);
}

// It precedes the checkpoint that supplies its update.
void PlayerUpdater::HandleMessage(TimePoint /*now*/, const UpdateStatus& status) {
  update_status_ = status;
  if (status.version == player_.GetState().version && status.progress.is_complete)
    teleport_filter_.CancelTeleport();
}

void PlayerUpdater::HandleMessage(TimePoint /*now*/, const ClampedPosition& clamped) {
  observer_.OnPositionClamped(clamped.position);
}

void PlayerUpdater::BroadcastState() {
  const ClientMessage message = SignedState{player_.GetSignedState()};
  links_.ForEachLink([&](MixerLink& link) { link.QueueMessage(message); });
  spurts_.EndSpurt();
}

}  // namespace localemix
