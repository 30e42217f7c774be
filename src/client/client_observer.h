#pragma once

#include "client/channels/channel_output.h"
#include "protocol/handshake.h"
#include "protocol/media.h"
#include "protocol/notice.h"

namespace localemix {

enum class ConnectionState : uint8_t {
  kConnecting,
  kConnected,
  kReconnecting,
  kDisconnected,  // Final.
};

// A mix with its place on the playout timeline. Play times strictly increase. Inside a spurt, a
// mix normally starts where the previous one ends. It starts later after a loss or when the buffer
// grows (conceal the gap), and up to half the previous mix earlier when it shrinks (cross-fade).
struct ScheduledMix {
  TimePoint play_time{};  // Of the decoder's first output sample. Never in the past.
  NodeId mixer_id{};
  uint32_t fencing_token = 0;  // A new token starts a new encoder.
  uint32_t mix_sequence = 0;
  Duration duration{};
  bool starts_spurt = false;
  ByteView payload;    // Valid during the call.
  Duration overlap{};  // The end of the previous mix that this one replaces: up to 15 ms.
};

// A voice frame that starts in the last ScheduledMix.
struct FrameTiming {
  PlayerId speaker_id{};
  Duration delay{};          // Mouth to ear.
  Duration inbound_delay{};  // The part of it from the speaker's client to the listener's mixer.
  Duration delay_step{};     // From the previous frame of its talk spurt.
  uint8_t best_route_ms = 0;
  uint32_t missing_count = 0;  // The frames directly before it that the mixer lacked.
  uint32_t weight = 1;         // A crowded mix lists only a sample, so one stands for several.
};

// Receives a client's output, from inside the calls of the client's driver. QualityMeter forwards
// each method.
class ClientObserver {
 public:
  virtual ~ClientObserver() = default;

  virtual void PlayMix(const ScheduledMix& mix) = 0;
  virtual void OnStateChange(ConnectionState /*state*/, DisconnectReason /*reason*/) {}
  virtual void OnFrame(const FrameTiming& /*frame*/) {}
  // The client has granted the lease of `failed_mixer_id` to another mixer.
  virtual void OnFailover(NodeId /*failed_mixer_id*/) {}
  // A kOverBudget notice is repeated while it holds, and when its estimate changes.
  virtual void OnNotice(const Notice& /*notice*/) {}
  virtual void OnOverBudgetCleared(PlayerId /*speaker_id*/) {}
  // About every 100 ms for each audible speaker. `level` is as in SpeakerSummary, and `delay` is
  // mouth to ear.
  virtual void OnSpeakerLevel(PlayerId /*speaker_id*/, uint8_t /*level*/, Duration /*delay*/) {}
  virtual void OnSpeakerStopped(PlayerId /*speaker_id*/) {}
  // If false, the speaker events and kOverBudget notices of a mix with over kMaxUncrowdedVoices
  // name only a rotating sample of its speakers, which saves state and time for each of the others.
  virtual bool NeedsAllCrowdSpeakers() const { return true; }
  // The reported position broke the speed limit; the mixer uses `position` instead.
  virtual void OnPositionClamped(Vector3 /*position*/) {}
  // A moderator or the backend has muted or unmuted this player.
  virtual void OnMuteChange(bool /*is_muted*/) {}
  virtual void PlayChannelFrame(const ScheduledChannelFrame& /*frame*/) {}
  virtual void OnChannelNotice(const ChannelNotice& /*notice*/) {}
  // From the end of the join on. It may repeat the previous ones.
  virtual void OnMembershipChange(const ChannelMemberships& /*memberships*/) {}
};

}  // namespace localemix
