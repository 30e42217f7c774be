#pragma once

#include <memory>

#include "base/node.h"
#include "client/client_observer.h"
#include "protocol/client_limits.h"
#include "protocol/token.h"

namespace localemix {

class OutageStore;

struct ClientConfig {
  ConnectToken token;
  UnixTime started_at{};
  uint64_t seed = 0;  // Differs at every start.
  const Cipher* cipher = &GetDefaultCipher();
  std::optional<SiteId> preferred_site;  // For diagnosis: be mixed there, whatever the map says.
  OutageStore* outage_store = nullptr;   // Optional. It outlives the client.
  ClientLimits limits;  // Mixers are sized for the defaults. Tests of their defences raise them.
};

struct ClientStatus {
  ConnectionState state{};
  NodeId mixer_id = kNoNode;  // The lease holder.
  SiteId site{};
  bool is_on_owner = true;  // False while the lease holder's map names another owner.
  Duration round_trip{};
  Duration playout_delay{};  // From a mix's start time until it is played.
  uint32_t handovers = 0;
  uint32_t failovers = 0;  // Unconditional grants to another mixer.
  uint32_t link_count = 0;
  PacketErrorCounts dropped_packets;
  bool is_muted = false;  // By a moderator or the signed state.
};

// The client's state machine. It handles encoded audio only. Call Poll after any other call.
class Client : public Node {
 public:
  // `config.token` comes from MintToken or ParseToken. The references outlive the client.
  Client(TimePoint now, const ClientConfig& config, DatagramSink& sink, ClientObserver& observer);
  ~Client() override;

  // `pose` is where the player is at `now`. It is extrapolated by its velocity for up to 100 ms,
  // and then holds until the next call.
  // It belongs to the teleport `teleport_id` or, without one, to the last that the game has
  // applied.
  Result<> SetPose(TimePoint now, const Pose& pose, std::optional<uint32_t> teleport_id = {},
                   TimePoint unsent_voice_time = kDistantFuture);
  // Applies a teleport, a role or a full update that the backend has signed.
  // `unsent_voice_time` is the capture time of speech that the caller has yet to pass. If the
  // call moves GetAudienceChangeTime beyond it, the former listeners are told of its loss.
  Result<> ApplySignedState(TimePoint now, ByteView signed_state,
                            TimePoint unsent_voice_time = kDistantFuture);
  // Tells the present listeners that the caller has discarded speech that was captured then.
  void ReportDiscardedVoice(TimePoint start, TimePoint end);
  // The range of the speech that the caller has yet to pass. Only listeners within it are told of
  // its loss.
  void SetUnsentVoiceRange(float range);
  // Speech from before this time must not be sent: the player was muted, or had other listeners.
  TimePoint GetAudienceChangeTime() const;
  // The same for channels, which positions and masks do not affect.
  TimePoint GetChannelAudienceChangeTime() const;
  // Call for each frame of speech that is discarded because of that time, with the capture times of
  // its audio. Listeners are told of those between a moderator's unmute and this client's learning
  // of it.
  void RecordDiscardedFrame(TimePoint earliest_time, TimePoint end);
  Result<> SetSpeakerVolume(PlayerId speaker_id, float volume);
  // `cutoff_frequency` is in Hz. 0 removes the speaker's low-pass filter.
  Result<> SetSpeakerFilter(PlayerId speaker_id, float cutoff_frequency);
  // Moves the ears from the pose's position, in world space. Mixers shorten `offset` to the signed
  // maximum.
  Result<> SetEarOffset(Vector3 offset);
  Result<> BlockPlayer(PlayerId player_id);
  void UnblockPlayer(PlayerId player_id);
  // Lifts or restores the incoming half of an existing block, on the present links.
  void SetBlockedPlayerAudible(PlayerId player_id, bool is_audible);
  bool IsPlayerBlocked(PlayerId player_id) const;  // By BlockPlayer.

  // Who hears the frames from now on: by default, only the players in range. A channel counts while
  // the signed state lets the player speak there.
  Result<> SetVoiceTargets(bool is_proximity, std::span<const ChannelId> channel_ids);
  // Sends 20 ms of voice whose first sample was captured at `capture_time`, and returns the number
  // of copies sent. `sequence` counts 20 ms periods, silent ones too, and may start anywhere.
  // `range` is from kMinVoiceRange to kMaxVoiceRange.
  int SendVoiceFrame(TimePoint now, TimePoint capture_time, uint32_t sequence, ByteView payload,
                     float range = kMaxVoiceRange);

  // The driver resolves the token's host names, and calls this whenever their addresses change.
  void SetResolvedAddresses(TimePoint now, std::span<const Address> addresses);
  // Call often while UDP is blocked. Probes keep the tunnels open, and show when UDP works again.
  void ShortenProbeIntervals();

  void ReceiveDatagram(TimePoint arrival, const Address& source, ByteView datagram) override;
  TimePoint Poll(TimePoint now) override;
  void Disconnect(TimePoint now);

  ClientStatus GetStatus() const;
  // For a thread that drives many clients, ahead of its next call.
  void PrefetchState() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace localemix
