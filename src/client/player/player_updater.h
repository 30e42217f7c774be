#pragma once

#include "client/client_observer.h"
#include "client/player/local_player.h"
#include "client/player/spurt_counter.h"
#include "protocol/player_messages.h"

namespace localemix {

struct ClientSession;
class LeaseCoordinator;
class LinkPool;
class OutageRecorder;

// Applies the game's poses and updates, and the mixers' checkpoints, to a client's LocalPlayer.
class PlayerUpdater {
 public:
  PlayerUpdater(ClientSession& session, LinkPool& links, LeaseCoordinator& coordinator,
                OutageRecorder& outages, ClientObserver& observer);

  // These are described in Client.
  Result<> SetPose(TimePoint now, const Pose& pose, std::optional<uint32_t> teleport_id,
                   TimePoint unsent_voice_time);
  Result<> ApplySignedState(TimePoint now, ByteView signed_state, TimePoint unsent_voice_time);
  Result<> SetEarOffset(Vector3 offset);
  void SetUnsentVoiceRange(float range) { unsent_voice_range_ = range; }
  void ReportDiscardedVoice(TimePoint start, TimePoint end);

  void HandleMessage(TimePoint now, const SignedState& checkpoint);
  void HandleMessage(TimePoint now, const ClampedPosition& clamped);

  // Speech from before this time was meant for other listeners.
  TimePoint GetAudienceChangeTime() const { return audience_change_time_; }
  // When the signed state last lifted a mute or a block.
  TimePoint GetWideningTime() const { return widening_time_; }
  SpurtCounter& GetSpurts() { return spurts_; }

 private:
  Result<> CheckUpdate(const PlayerState& update) const;
  // Call when the player's state has changed from `previous`.
  void AnnounceState(TimePoint now, const PlayerState& previous, TimePoint unsent_voice_time);
  void ChangeAudience(TimePoint now, TimePoint unsent_voice_time);
  void ReportMissingUpdate(TimePoint now);

  LocalPlayer& player_;
  LinkPool& links_;
  LeaseCoordinator& coordinator_;
  OutageRecorder& outages_;
  ClientObserver& observer_;
  SpurtCounter spurts_;
  float unsent_voice_range_ = kMaxVoiceRange;
  uint64_t token_digest_;
  PlayerState applied_state_;     // The token's, with the updates that the game has passed.
  uint32_t departure_count_ = 0;  // LocalPlayer's, at the last AnnounceState.
  TimePoint audience_change_time_ = kDistantPast;
  TimePoint widening_time_ = kDistantPast;
  TimePoint report_time_ = kDistantFuture;  // When to tell the game that its poses lack an update.
};

template <typename Message>
concept PlayerMessage = requires(PlayerUpdater& updater, const Message& message) {
  updater.HandleMessage(TimePoint{}, message);
};

}  // namespace localemix
