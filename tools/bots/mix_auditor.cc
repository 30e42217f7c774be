#include "bots/mix_auditor.h"

#include "base/prefetch.h"
#include "bots/bot_voice.h"
#include "checker/thresholds.h"

namespace localemix {
namespace {

// Longer than any link's delay plus any playout buffer.
constexpr Duration kSentMixLifetime = 30s;

// The wire form of a MixerMessage. In a crowd most are CrowdUpdates, which need no decoding here.
struct EncodedMessage {
  size_t type_index = 0;
  ByteView bytes;
  LOCALEMIX_FIELDS(type_index, bytes)

  template <typename Message>
  std::optional<Message> Decode() const {
    static const size_t expected_index = MixerMessage(std::in_place_type<Message>).index();
    std::optional<Message> message;
    if (type_index == expected_index && !Reader(bytes).Read(message.emplace())) message.reset();
    return message;
  }
};

bool MatchesManifest(std::span<const MixedFrame> frames, const Manifest& manifest) {
  if (frames.size() != manifest.entry_count) return false;
  if (!manifest.entries.empty()) return true;
  uint64_t digest = 0;
  for (const MixedFrame& frame : frames) digest += DigestManifestEntry(frame.entry);
  return digest == manifest.digest;
}

ClientPacketKind ClassifyDownlink(const TappedPacket& packet, NodeId holder_id) {
  using enum ClientPacketKind;
  if (packet.header.type == PacketType::kHelloReply) {
    return (ToInteger(packet.header.connection_id) & kProbeConnectionBit) != 0 ? kProbeReply
                                                                               : kHandshakeReply;
  }
  if (packet.header.type == PacketType::kChannelFrame) return kChannelFrame;
  const auto* downlink = std::get_if<Downlink>(&packet.body);
  if (downlink == nullptr) return kManifest;
  if (downlink->emission) return downlink->emission->mix ? kMix : kKeepalive;
  return packet.mixer_id == holder_id ? kHolderControl : kSecondaryReply;
}

// Of a manifest inside a mix's packet.
size_t GetManifestSize(const TappedPacket& packet) {
  const auto* downlink = std::get_if<Downlink>(&packet.body);
  return downlink != nullptr && downlink->emission && downlink->emission->manifest
             ? GetSerializedSize(*downlink->emission->manifest)
             : 0;
}

}  // namespace

MixAuditor::MixAuditor(BotContext& context, PlayerId player_id, uint32_t login,
                       const Key& session_key)
    : context_(context),
      player_id_(player_id),
      login_(login),
      is_checked_(context.plan.GetSetup().IsChecked(player_id)),
      tap_(*context.credentials.cipher, session_key) {}

void MixAuditor::TapDatagram(const LinkDatagram& sent, std::optional<Duration> arrival_time) {
  DatagramBuffer buffer;
  const std::optional<TappedPacket> packet = tap_.DecodeDatagram(sent.data, buffer);
  if (!packet) return;
  context_.traffic.CountDownlink(sent.time, ClassifyDownlink(*packet, GetHolderId()),
                                 sent.data.size() - GetManifestSize(*packet));
  if (const auto* part = std::get_if<ManifestPart>(&packet->body)) {
    AppendFrames(part->entries, GetSentMix(part->fencing_token, part->mix_sequence, sent.time));
  }
  if (const auto* body = std::get_if<ChannelPacket>(&packet->body)) {
    for (const ChannelFrame& frame : body->frames)
      TapChannelFrame(sent, arrival_time.has_value(), body->fencing_token, frame);
  }
  const auto* downlink = std::get_if<Downlink>(&packet->body);
  if (downlink != nullptr && downlink->emission) TapEmission(sent, arrival_time, *downlink);
  if (downlink != nullptr) TapMapUse(sent, *downlink);
  const auto* reply = std::get_if<HelloReply>(&packet->body);
  if (reply != nullptr && reply->map) RecordDecision(sent, reply->stamp, *reply->map);
  has_seen_overload_refusal_ |= reply != nullptr && reply->refusal == DisconnectReason::kOverloaded;
  if (is_checked_) CheckDisclosures(sent.time, *packet);
}

void MixAuditor::PrefetchState() const {
  tap_.PrefetchState();
  PrefetchBytes(emissions_.data(), (emissions_.size() + 1) * sizeof(SentEmission));
  PrefetchBytes(sent_mixes_.data(), (sent_mixes_.size() + 1) * sizeof(SentMix));
}

void MixAuditor::TapMapUse(const LinkDatagram& sent, const Downlink& downlink) {
  const NodeId mixer_id = ToNodeId(sent.source);
  if (downlink.emission && sent.time >= next_epoch_sample_time_) {
    next_epoch_sample_time_ = sent.time + 1s;
    context_.checker.AddEvidence(ServedEpoch{sent.time, mixer_id, downlink.epoch});
  }
  Reader reader(downlink.control.messages);
  for (EncodedMessage message; reader.Read(message);) {
    if (const std::optional<Release> release = message.Decode<Release>()) {
      context_.checker.AddEvidence(
          SentRelease{sent.time, player_id_, release->fencing_token, release->successor.mixer_id});
    }
    const std::optional<AttachmentPlan> plan = message.Decode<AttachmentPlan>();
    if (!plan) continue;
    if (plan->map) RecordDecision(sent, downlink.timing.stamp, *plan->map);
    PlannedUplinks planned{sent.time, player_id_};
    for (const SecondUplink& uplink : plan->second_uplinks)
      planned.uplinks.push_back({uplink.mixer.id, uplink.destinations});
    context_.checker.AddEvidence(planned);
  }
}

void MixAuditor::RecordDecision(const LinkDatagram& sent, TimePoint stamp, const MapCitation& map) {
  // A packet can repeat several plans. The first copy dates a decision with the least clock drift.
  if (std::ranges::count(recent_citations_, map) > 0) return;
  std::shift_right(recent_citations_.begin(), recent_citations_.end(), 1);
  recent_citations_.front() = map;
  const NodeId mixer_id = ToNodeId(sent.source);
  const Duration time =
      context_.mixer_clocks.ToTraceTime(mixer_id, stamp, sent.time) - (stamp - map.decision_time);
  context_.checker.AddEvidence(
      EpochEvent{time, mixer_id, EpochEvidenceKind::kActed, map.epoch, map.digest});
}

void MixAuditor::CheckDisclosures(Duration send_time, const TappedPacket& packet) {
  for (const PlayerId id : ListNamedPlayers(packet)) {
    const auto voice = last_voice_times_.find(id);
    const bool was_sent = voice != last_voice_times_.end() &&
                          send_time - voice->second <= thresholds::kDisclosureWindow;
    if (!was_sent && id != player_id_)
      context_.checker.AddEvidence(DisclosedSpeaker{send_time, player_id_, id});
  }
}

void MixAuditor::TapEmission(const LinkDatagram& sent, std::optional<Duration> arrival_time,
                             const Downlink& downlink) {
  const Emission& emission = *downlink.emission;
  const NodeId mixer_id = ToNodeId(sent.source);
  const Duration stamp =
      context_.mixer_clocks.ToTraceTime(mixer_id, downlink.timing.stamp, sent.time);
  // Mixes of one burst can share a microsecond. Another mixer's times are never adjusted to them,
  // and nor are those of a packet that was overtaken between two load hosts.
  const bool was_overtaken = sent.time + 1ms < last_mix_time_;
  if (std::exchange(last_mixer_id_, mixer_id) != mixer_id || was_overtaken)
    last_mix_time_ = stamp - 1us;
  std::optional<Duration> mix_time;
  if (emission.mix) mix_time = last_mix_time_ = std::max(stamp, last_mix_time_ + 1us);
  const Duration send_time = std::max(sent.time, last_mix_time_);
  last_mix_sequence_ = emission.mix_sequence;
  HoldEmission({send_time, player_id_, mixer_id, login_, emission.fencing_token,
                emission.mix_sequence, mix_time, arrival_time});
  if (!mix_time) return;

  SentMix& mix = GetSentMix(emission.fencing_token, emission.mix_sequence, sent.time);
  mix.mix_time = *mix_time;
  if (emission.manifest) AppendFrames(emission.manifest->entries, mix);
  for (const MixedFrame& frame : mix.frames) last_voice_times_[frame.entry.speaker_id] = sent.time;
  last_frame_count_ = mix.frames.size();
  mix.matches_manifest_digest =
      !emission.manifest || MatchesManifest(mix.frames, *emission.manifest);
  // A full queue is no injected loss: the product's own traffic fills it.
  if (!arrival_time && sent.queue_delay != kNever && emission.manifest) {
    context_.checker.AddEvidence(DroppedMix{player_id_, mix.mix_time, std::move(mix.frames)});
  }
}

// It is an emission under the lease, but no output that could end a gap of the mix.
void MixAuditor::TapChannelFrame(const LinkDatagram& sent, bool is_delivered,
                                 uint32_t fencing_token, const ChannelFrame& frame) {
  HoldEmission(
      {sent.time, player_id_, ToNodeId(sent.source), login_, fencing_token, last_mix_sequence_});
  last_voice_times_[frame.speaker_id] = sent.time;
  const BotVoiceFrame original(context_.plan.GetSetup(), frame.speaker_id, frame.sequence);
  context_.checker.AddEvidence(SentChannelFrame{
      .send_time = sent.time,
      .listener_id = player_id_,
      .speaker_id = frame.speaker_id,
      .channel_id = ToInteger(frame.channel_id),
      .capture_time = context_.capture_times.GetCaptureTime(frame.speaker_id, frame.sequence),
      .is_dropped = !is_delivered && sent.queue_delay != kNever,
      .has_original_payload = std::ranges::equal(frame.payload, original.GetPayload())});
}

void MixAuditor::HoldEmission(const SentEmission& emission) {
  emissions_.insert(
      std::ranges::upper_bound(emissions_, emission.send_time, {}, &SentEmission::send_time),
      emission);
}

void MixAuditor::FlushEmissions(Duration sent_before) {
  auto emission = emissions_.begin();
  for (; emission != emissions_.end() && emission->send_time < sent_before; ++emission)
    context_.checker.AddEvidence(*emission);
  emissions_.erase(emissions_.begin(), emission);
}

void MixAuditor::RecordPlayout(Duration play_time, const ScheduledMix& mix) {
  SentMix& sent = GetSentMix(mix.fencing_token, mix.mix_sequence, play_time);
  PlayedMix played{.play_time = play_time,
                   .listener_id = player_id_,
                   .login = login_,
                   .fencing_token = mix.fencing_token,
                   .mix_sequence = mix.mix_sequence,
                   .mix_time = sent.mix_time,
                   .duration = mix.duration,
                   .starts_spurt = mix.starts_spurt,
                   .matches_manifest_digest = sent.matches_manifest_digest,
                   .frames = std::move(sent.frames),
                   .payload = mix.payload};
  context_.checker.AddEvidence(played);
  if (played.frames.capacity() > 0) context_.spare_frame_lists.push_back(std::move(played.frames));
  std::erase_if(sent_mixes_, [&](const SentMix& other) {
    return other.fencing_token == mix.fencing_token
               ? SubtractSequences(other.mix_sequence, mix.mix_sequence) <= 0
               : other.mix_time + kSentMixLifetime < play_time;
  });
  if (context_.plan.GetConfig().recorded_listener == player_id_) {
    context_.recorded_mixes.push_back({play_time, mix.duration, mix.fencing_token,
                                       Bytes(mix.payload.begin(), mix.payload.end()), mix.overlap});
  }
}

MixAuditor::SentMix& MixAuditor::GetSentMix(uint32_t fencing_token, uint32_t mix_sequence,
                                            Duration time) {
  for (SentMix& mix : sent_mixes_) {
    if (mix.fencing_token == fencing_token && mix.mix_sequence == mix_sequence) return mix;
  }
  return sent_mixes_.emplace_back(SentMix{fencing_token, mix_sequence, time});
}

[[gnu::flatten]] void MixAuditor::AppendFrames(ByteView manifest_entries, SentMix& mix) const {
  if (manifest_entries.empty()) return;
  if (mix.frames.capacity() == 0 && !context_.spare_frame_lists.empty()) {
    mix.frames = std::move(context_.spare_frame_lists.back());
    context_.spare_frame_lists.pop_back();
    mix.frames.clear();
  }
  if (mix.frames.capacity() < last_frame_count_)
    mix.frames.reserve(last_frame_count_ + last_frame_count_ / 8);
  Reader reader(manifest_entries);
  for (ManifestEntry entry; reader.Read(entry);) {
    mix.frames.push_back(
        {entry, context_.capture_times.GetCaptureTime(entry.speaker_id, entry.sequence)});
  }
}

}  // namespace localemix
