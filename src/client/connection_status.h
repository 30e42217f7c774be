#pragma once

#include "client/client_observer.h"
#include "client/client_timing.h"

namespace localemix {

// The state that a client reports to the game, with the reason why no mixer emits.
class ConnectionStatus {
 public:
  ConnectionStatus(TimePoint now, ClientObserver& observer)
      : observer_(observer), silence_deadline_(now + kConnectingTimeout) {}

  ConnectionState GetState() const { return state_; }
  void SetState(ConnectionState state, DisconnectReason reason) {
    if (state == state_ && reason == reason_) return;
    state_ = state;
    reason_ = reason;
    observer_.OnStateChange(state, reason);
  }

  void RecordEmission(TimePoint now) {
    silence_deadline_ = now + kReconnectingTimeout;
    refusal_expiry_ = kDistantPast;
    silence_reason_ = DisconnectReason::kUnreachable;
    SetState(ConnectionState::kConnected, DisconnectReason::kNone);
  }
  // The client tries that mixer again after `retry_delay`.
  void RecordRefusal(TimePoint now, DisconnectReason reason, Duration retry_delay) {
    refusal_ = IsFinalReason(reason) ? DisconnectReason::kUnavailable : reason;
    refusal_expiry_ = now + retry_delay + 2 * kClientTiming.probe_interval;
  }
  bool HasOverloadRefusal(TimePoint now) const {
    return refusal_ == DisconnectReason::kOverloaded && now < refusal_expiry_;
  }
  // Such a reply is not authenticated, so it only explains why no mixer serves.
  void RecordOtherVersion() { silence_reason_ = DisconnectReason::kVersionMismatch; }

  void ReportSilence(TimePoint now, bool is_joining) {
    if (now < silence_deadline_) return;
    SetState(is_joining ? ConnectionState::kConnecting : ConnectionState::kReconnecting,
             now < refusal_expiry_ ? refusal_ : silence_reason_);
  }

 private:
  static constexpr Duration kReconnectingTimeout = 1s;
  static constexpr Duration kConnectingTimeout = 5s;

  ClientObserver& observer_;
  TimePoint silence_deadline_;  // When to report that no mixer is emitting.
  ConnectionState state_ = ConnectionState::kConnecting;
  DisconnectReason reason_ = DisconnectReason::kNone;
  // Why no mixer is emitting: the latest refusal until its expiry, and then `silence_reason_`.
  DisconnectReason refusal_ = DisconnectReason::kNone;
  DisconnectReason silence_reason_ = DisconnectReason::kUnreachable;
  TimePoint refusal_expiry_ = kDistantPast;
};

}  // namespace localemix
