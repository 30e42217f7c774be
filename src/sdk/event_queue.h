#pragma once

#include <deque>
#include <optional>
#include <string>

#include "client/client_observer.h"
#include "sdk/coordinate_system.h"

namespace localemix {

// Turns a client's callbacks, except PlayMix, into events of the C API.
class ClientEventQueue : public ClientObserver {
 public:
  static constexpr size_t kCapacity = 4096;

  explicit ClientEventQueue(const CoordinateSystem& coordinates) : coordinates_(coordinates) {}

  void OnStateChange(ConnectionState state, DisconnectReason reason) override;
  void OnNotice(const Notice& notice) override;
  void OnOverBudgetCleared(PlayerId speaker_id) override;
  void OnSpeakerLevel(PlayerId speaker_id, uint8_t level, Duration delay) override;
  void OnSpeakerStopped(PlayerId speaker_id) override;
  void OnPositionClamped(Vector3 position) override;
  void OnMuteChange(bool is_muted) override;

  std::optional<localemix_event> PopEvent();
  uint32_t GetDroppedCount() const { return dropped_count_; }

 private:
  localemix_event& AppendEvent(localemix_event_type type, std::optional<PlayerId> player_id = {});

  CoordinateSystem coordinates_;
  std::deque<localemix_event> events_;
  uint32_t dropped_count_ = 0;
};

// The event's name, followed by its fields as `key=value`.
std::string FormatEvent(const localemix_event& event);

}  // namespace localemix
