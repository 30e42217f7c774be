#pragma once

#include "client/client_observer.h"
#include "client/player/audience_tracker.h"
#include "client/player/backend_clock.h"
#include "client/player/spurt_counter.h"
#include "client/player/teleport_filter.h"
#include "protocol/player_messages.h"

namespace localemix {

struct ClientSession;
class LeaseCoordinator;
class LinkPool;
class LocalPlayer;
class OutageRecorder;

// Applies the game's poses and updates, and the mixers' checkpoints, to a client's LocalPlayer.
class PlayerUpdater {
 public:
  PlayerUpdater(ClientSession& session, LinkPool& links, LeaseCoordinator& coordinator,
                OutageRecorder& outages, ClientObserver& observer);

  // These are described in Client.
  Result<> SetPose(TimePoint now, const Pose& pose);
  Result<> ApplySignedState(TimePoint now, ByteView signed_state, TimePoint unsent_voice_time);
  void ReportDiscardedVoice(TimePoint start, TimePoint end);

  void HandleMessage(TimePoint now, const SignedState& checkpoint);
  void HandleMessage(TimePoint now, const WallTime& wall_time);
  void HandleMessage(TimePoint now, const UpdateStatus& status);
  void HandleMessage(TimePoint now, const ClampedPosition& clamped);

  // Speech from before this time was meant for other listeners.
  TimePoint GetAudienceChangeTime() const { return audience_.GetChangeTime(); }
  SpurtCounter& GetSpurts() { return spurts_; }

 private:
  void BroadcastState();

  LocalPlayer& player_;
  LinkPool& links_;
  LeaseCoordinator& coordinator_;
  OutageRecorder& outages_;
  ClientObserver& observer_;
  SpurtCounter spurts_;
  UnixTime applied_version_;  // The last that the game has passed.
  TeleportFilter teleport_filter_;
  BackendClock backend_clock_;
  bool has_mixer_time_ = false;
  std::optional<TimePoint> update_time_;  // When the game last applied a newer state.
  UpdateStatus update_status_;
  AudienceTracker audience_;
};

template <typename Message>
concept PlayerMessage = requires(PlayerUpdater& updater, const Message& message) {
  updater.HandleMessage(TimePoint{}, message);
};

}  // namespace localemix
