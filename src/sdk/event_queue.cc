#include "sdk/event_queue.h"

#include <array>

#include "base/text.h"

namespace localemix {
namespace {

// Indexed by the constants of the C API, which equal those of the protocol.
constexpr std::array kStateNames = {"connecting", "connected", "reconnecting", "disconnected"};
constexpr std::array kReasonNames = {
    "none",    "closed", "unreachable", "unavailable",      "overloaded",    "token_expired",
    "evicted", "kicked", "banned",      "version_mismatch", "invalid_update"};
constexpr std::array kEventNames = {"state_changed",    "speaker_level", "speaker_stopped",
                                    "position_clamped", "over_budget",   "over_budget_cleared",
                                    "refused_for_load", "late",          "stale_position",
                                    "incomplete",       "muted",         "unmuted"};
static_assert(ToInteger(ConnectionState::kDisconnected) == LOCALEMIX_STATE_DISCONNECTED);
static_assert(ToInteger(DisconnectReason::kMaxValue) == LOCALEMIX_REASON_INVALID_UPDATE);

std::string GetName(std::span<const char* const> names, int32_t value) {
  return value >= 0 && value < std::ssize(names) ? names[value] : std::to_string(value);
}

localemix_event_type ToEventType(NoticeReason reason) {
  switch (reason) {
    case NoticeReason::kRefusedForLoad:
      return LOCALEMIX_EVENT_REFUSED_FOR_LOAD;
    case NoticeReason::kLate:
      return LOCALEMIX_EVENT_LATE;
    case NoticeReason::kStalePosition:
      return LOCALEMIX_EVENT_STALE_POSITION;
    case NoticeReason::kIncomplete:
      return LOCALEMIX_EVENT_INCOMPLETE;
    case NoticeReason::kOverBudget:
      return LOCALEMIX_EVENT_OVER_BUDGET;
  }
  std::abort();
}

std::string FormatMilliseconds(float milliseconds) {
  return FormatFloat(std::round(10 * milliseconds) / 10);
}

std::string FormatDetails(const localemix_event& event) {
  switch (event.type) {
    case LOCALEMIX_EVENT_STATE_CHANGED:
      return " state=" + GetName(kStateNames, event.state) +
             " reason=" + GetName(kReasonNames, event.reason);
    case LOCALEMIX_EVENT_SPEAKER_LEVEL:
      return " level_db=" + FormatFloat(event.level_db) +
             " delay_ms=" + FormatMilliseconds(event.delay_ms);
    case LOCALEMIX_EVENT_POSITION_CLAMPED:
      return " position=" + FormatFloat(event.position.x) + "," + FormatFloat(event.position.y) +
             "," + FormatFloat(event.position.z);
    case LOCALEMIX_EVENT_OVER_BUDGET:
      return " delay_ms=" + FormatMilliseconds(event.delay_ms) +
             (event.is_unavoidable ? " cause=physics" : " cause=placement");
    case LOCALEMIX_EVENT_MUTED:
    case LOCALEMIX_EVENT_UNMUTED:
    case LOCALEMIX_EVENT_SPEAKER_STOPPED:
    case LOCALEMIX_EVENT_OVER_BUDGET_CLEARED:
      return "";
    default:
      return (event.distance == 0 ? "" : " distance=" + FormatFloat(event.distance)) +
             " duration_ms=" + FormatMilliseconds(event.duration_ms);
  }
}

}  // namespace

void ClientEventQueue::OnStateChange(ConnectionState state, DisconnectReason reason) {
  localemix_event& event = AppendEvent(LOCALEMIX_EVENT_STATE_CHANGED);
  event.state = ToInteger(state);
  event.reason = ToInteger(reason);
}

void ClientEventQueue::OnNotice(const Notice& notice) {
  localemix_event& event = AppendEvent(ToEventType(notice.reason), notice.speaker_id);
  if (notice.reason == NoticeReason::kOverBudget) {
    event.delay_ms = static_cast<float>(ToMilliseconds(notice.estimated_delay));
    event.is_unavoidable = notice.cause == DelayCause::kPhysics;
  } else {
    // The interval ends at the start of the last frame.
    event.duration_ms =
        static_cast<float>(ToMilliseconds(notice.end - notice.start + kFrameDuration));
    event.distance = notice.beyond_distance * coordinates_.GetUnitsPerMetre();
  }
}

void ClientEventQueue::OnOverBudgetCleared(PlayerId speaker_id) {
  AppendEvent(LOCALEMIX_EVENT_OVER_BUDGET_CLEARED, speaker_id);
}

void ClientEventQueue::OnSpeakerLevel(PlayerId speaker_id, uint8_t level, Duration delay) {
  localemix_event& event = AppendEvent(LOCALEMIX_EVENT_SPEAKER_LEVEL, speaker_id);
  event.level_db = static_cast<float>(-level);
  event.delay_ms = static_cast<float>(ToMilliseconds(delay));
}

void ClientEventQueue::OnSpeakerStopped(PlayerId speaker_id) {
  AppendEvent(LOCALEMIX_EVENT_SPEAKER_STOPPED, speaker_id);
}

void ClientEventQueue::OnPositionClamped(Vector3 position) {
  AppendEvent(LOCALEMIX_EVENT_POSITION_CLAMPED).position = coordinates_.ToGameVector(position);
}

void ClientEventQueue::OnMuteChange(bool is_muted) {
  AppendEvent(is_muted ? LOCALEMIX_EVENT_MUTED : LOCALEMIX_EVENT_UNMUTED);
}

std::optional<localemix_event> ClientEventQueue::PopEvent() {
  if (events_.empty()) return std::nullopt;
  const localemix_event event = events_.front();
  events_.pop_front();
  return event;
}

localemix_event& ClientEventQueue::AppendEvent(localemix_event_type type,
                                               std::optional<PlayerId> player_id) {
  if (events_.size() == kCapacity) {
    events_.pop_front();
    ++dropped_count_;
  }
  events_.push_back({.type = type,
                     .has_player_id = player_id.has_value(),
                     .player_id = ToInteger(player_id.value_or(PlayerId{}))});
  return events_.back();
}

std::string FormatEvent(const localemix_event& event) {
  return GetName(kEventNames, event.type) +
         (event.has_player_id ? " player_id=" + std::to_string(event.player_id) : "") +
         FormatDetails(event);
}

}  // namespace localemix
