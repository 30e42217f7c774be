#pragma once

#include "bots/bot_context.h"
#include "client/client_observer.h"
#include "protocol/packet_tap.h"

namespace localemix {

// Turns the packets that mixers send to one login, and the mixes that it plays, into evidence.
class MixAuditor {
 public:
  MixAuditor(BotContext& context, PlayerId player_id, uint32_t login, const Key& session_key);

  // Call for every datagram, at its send time. `arrival_time` is absent if the link drops it.
  void TapDatagram(const LinkDatagram& sent, std::optional<Duration> arrival_time);
  void RecordPlayout(Duration play_time, const ScheduledMix& mix);
  // Call once every emission that was sent before `sent_before` has been tapped.
  void FlushEmissions(Duration sent_before);

  void PrefetchState() const;

  bool IsChecked() const { return is_checked_; }
  // Whether a mixer has answered a Hello with DisconnectReason::kOverloaded.
  bool HasSeenOverloadRefusal() const { return has_seen_overload_refusal_; }
  // The sender of the last emission.
  NodeId GetHolderId() const { return last_mixer_id_; }

  bool CarriesFrame(ByteView uplink_datagram, uint32_t sequence) {
    DatagramBuffer buffer;
    const std::optional<TappedPacket> packet = tap_.DecodeDatagram(uplink_datagram, buffer);
    const Uplink* uplink = packet ? std::get_if<Uplink>(&packet->body) : nullptr;
    return uplink != nullptr && uplink->voice && uplink->voice->sequence == sequence;
  }

 private:
  // A mix, or the first parts of its manifest, that was sent and has not been played.
  struct SentMix {
    uint32_t fencing_token = 0;
    uint32_t mix_sequence = 0;
    Duration mix_time{};
    bool matches_manifest_digest = false;
    std::vector<MixedFrame> frames;
  };

  void TapEmission(const LinkDatagram& sent, std::optional<Duration> arrival_time,
                   const Downlink& downlink);
  void TapChannelFrame(const LinkDatagram& sent, bool is_delivered, uint32_t fencing_token,
                       const ChannelFrame& frame);
  void HoldEmission(const SentEmission& emission);
  void TapMapUse(const LinkDatagram& sent, const Downlink& downlink);
  void RecordDecision(const LinkDatagram& sent, TimePoint stamp, const MapCitation& map);
  void CheckDisclosures(Duration send_time, const TappedPacket& packet);
  // Adds the mix if it is unknown.
  SentMix& GetSentMix(uint32_t fencing_token, uint32_t mix_sequence, Duration time);
  void AppendFrames(ByteView manifest_entries, SentMix& mix) const;

  BotContext& context_;
  PlayerId player_id_;
  uint32_t login_;
  bool is_checked_;
  bool has_seen_overload_refusal_ = false;
  PacketTap tap_;
  NodeId last_mixer_id_ = kNoNode;
  Duration last_mix_time_{};
  uint32_t last_mix_sequence_ = 0;
  size_t last_frame_count_ = 0;
  std::vector<SentEmission> emissions_;  // Not yet flushed. The checker needs them in time order.
  std::vector<SentMix> sent_mixes_;
  absl::flat_hash_map<PlayerId, Duration> last_voice_times_;  // Of the last mix sent with each.
  std::array<MapCitation, 8> recent_citations_;               // Newest first.
  Duration next_epoch_sample_time_ = Duration::min();
};

}  // namespace localemix
