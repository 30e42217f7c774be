#pragma once

#include "client/link/unconfirmed_speech.h"

namespace localemix {

class OutageStore;

// Decides when a client logs its path: while it has no mixer, and while its lease holder is
// isolated. Such a holder reports the path itself, unless it crashes first. Of a shorter outage, it
// logs only the UnconfirmedSpeech.
class OutageRecorder {
 public:
  // `store` may be null.
  OutageRecorder(const ClientSession& session, OutageStore* store);

  // Call at each poll, and before ObserveEmission.
  void RecordPose(TimePoint now, bool is_reconnecting);
  // Call for each frame that is sent, unless a moderator has muted the player.
  void RecordFrame(TimePoint now, TimePoint capture_time, bool starts_spurt, float range);
  // Call when the game has applied a signed state.
  void RecordUpdate(TimePoint now) { speech_.ObserveUpdate(now); }
  // Call for each emission of the lease holder, which is on `link`.
  void ObserveEmission(TimePoint now, MixerLink& link, uint32_t fencing_token,
                       uint32_t handover_count);
  // Call when the client ends.
  void StoreUnreportedEntries(TimePoint now);

 private:
  const ClientSession& session_;
  OutageStore* store_;
  PlayerId player_id_;
  OutageLog outages_;
  // In a shorter partition, the peers still wait for the holder's watermarks.
  OutageLog isolations_{kEvidenceTimeout};
  UnconfirmedSpeech speech_;
  std::shared_ptr<const Bytes> frame_state_;  // The signed state of the last frame.
  uint32_t handover_count_ = 0;
  PreviousHolderReport holder_report_;  // Of the last emission.
  ConnectionId holder_connection_id_{};
  NodeId isolated_holder_ = kNoNode;
  TimePoint store_check_time_ = kDistantPast;
};

}  // namespace localemix
