#pragma once

#include "base/rate_limiter.h"
#include "client/channels/channel_receiver.h"
#include "client/channels/channel_speech_log.h"

namespace localemix {

struct ClientSession;
class MixerLink;

// The channels of one client. It exists only from the player's first membership or target on.
class ChannelClient {
 public:
  ChannelClient(ClientSession& session, ClientObserver& observer);

  // `channel_ids` is valid.
  void SetTargets(bool is_proximity, std::span<const ChannelId> channel_ids);
  bool IsProximityTarget() const { return is_proximity_target_; }
  // Logs a frame. Returns nullopt if the player may speak on none of the target channels.
  std::optional<ChannelAddress> AddressFrame(TimePoint capture_time, uint32_t sequence,
                                             bool is_proximity);

  // Call for each emission of the lease holder.
  void ObserveEmission(TimePoint now, const MixerLink& holder, uint32_t fencing_token,
                       uint32_t failover_count);
  // For a kChannelFrame packet. `downlink_depth` covers the downlink's jitter.
  void ReceiveDatagram(TimePoint arrival, MixerLink& link, ByteView datagram,
                       uint32_t oldest_playable_token, Duration downlink_depth);
  void ReceiveEvidence(TimePoint now, const MixerLink& link, ChannelEvidence evidence);

  // `holder` may be null. Returns when it is next needed.
  TimePoint Poll(TimePoint now, MixerLink* holder);
  // Sends the last runs, and reports the time whose evidence is still on its way.
  void Disconnect(TimePoint now, MixerLink* holder);

 private:
  void ReceiveFrame(TimePoint arrival, const MixerLink& link, const ChannelPacket& packet,
                    const ChannelFrame& frame, Duration downlink_depth);
  void SendRuns(TimePoint now, MixerLink* holder);

  ClientSession& session_;
  ChannelReceiver receiver_;
  ChannelSpeechLog speech_;
  RateLimiter run_limiter_{kMinRunInterval, kMaxRunBurstCount * 2 / 3};
  ChannelIds targets_;
  bool is_proximity_target_ = true;
  std::optional<UnixTime> role_version_;  // Of the memberships that `receiver_` has.
  // These four are of the last emission of a holder that was not isolated.
  std::optional<TimePoint> emission_time_;
  ConnectionId connection_id_{};
  uint32_t fencing_token_ = 0;
  uint32_t failover_count_ = 0;
  TimePoint outage_end_ = kDistantPast;
  TimePoint outage_report_time_ = kDistantPast;
};

}  // namespace localemix
