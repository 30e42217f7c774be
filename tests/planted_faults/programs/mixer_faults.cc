#include "lease/lease_holder.h"
#include "mixer/pending_downlink.h"
#include "mixing/mix_engine.h"
#include "protocol/handshake.h"
#include "protocol/token.h"
#include "tests/planted_faults/programs/planted_fault.h"

namespace localemix {

LOCALEMIX_WRAP(ApplyGrant, LeaseHolder::ApplyGrant);

void FaultyApplyGrant(LeaseHolder& holder, const Grant& grant) {
  Grant applied = grant;
  if (IsPlanted("extends_lease")) applied.not_after += 5s;
  RealApplyGrant(holder, applied);
}

LOCALEMIX_WRAP(InsertFrame, MixEngine::InsertFrame);

void FaultyInsertFrame(MixEngine& engine, TimePoint arrival, const VoiceFrame& frame) {
  if ((IsPlanted("drops_one_in_500") || IsPlanted("hides_loss")) && frame.sequence % 500 == 0)
    return;
  if (IsPlanted("drops_bursts") && frame.speaker_id == PlayerId{1} && frame.sequence % 50 < 12)
    return;
  if (IsPlanted("drops_all_voice")) return;
  VoiceFrame inserted = frame;
  if (IsPlanted("ignores_blocks")) inserted.blocked = {};
  RealInsertFrame(engine, arrival, inserted);
}

LOCALEMIX_WRAP(SetListener, MixEngine::SetListener);

void FaultySetListener(MixEngine& engine, ListenerIndex index, const ListenerSettings& settings) {
  ListenerSettings applied = settings;
  if (IsPlanted("ignores_mutes")) applied.volumes.clear();
  RealSetListener(engine, index, applied);
}

LOCALEMIX_WRAP(SetWorldSettings, MixEngine::SetWorldSettings);

void FaultySetWorldSettings(MixEngine& engine, const WorldSettings& settings) {
  WorldSettings applied = settings;
  if (IsPlanted("extends_range")) applied.hearing_range += 2;
  if (IsPlanted("uses_wrong_curve")) applied.curve = AttenuationCurve::kLinear;
  RealSetWorldSettings(engine, applied);
}

LOCALEMIX_WRAP(VerifyPlayerState, VerifyPlayerState);

std::optional<PlayerState> FaultyVerifyPlayerState(const KeyRing& keys, UnixTime now,
                                                   ByteView signed_state) {
  std::optional<PlayerState> state = RealVerifyPlayerState(keys, now, signed_state);
  if (state && IsPlanted("ignores_instances")) state->instance = {};
  if (state && IsPlanted("ignores_masks")) state->voice.hear_mask = UINT32_MAX;
  if (state && IsPlanted("ignores_loudness")) state->voice.reference_distance = 0;
  if (state && IsPlanted("admits_all_to_channel") && state->channels.empty())
    state->channels = {{ChannelId{1}}};
  return state;
}

LOCALEMIX_WRAP(SendPendingDownlink, SendPendingDownlink);

size_t FaultySendPendingDownlink(PendingDownlink& packet, DatagramSink& sink) {
  if (packet.stream != nullptr) {
    auto& speakers = packet.downlink.emission->mix->speakers;
    if (IsPlanted("names_unheard_player") && speakers.size() < kMaxUncrowdedVoices)
      speakers.push_back({.speaker_id = PlayerId{1}});
  }
  return RealSendPendingDownlink(packet, sink);
}

LOCALEMIX_WRAP(EncodeMixes, MixEncoder::EncodeMixes);

void FaultyEncodeMixes(const MixEngineConfig& config, std::span<MixEncodeRequest> requests) {
  static const std::vector<float> silence(2 * kSampleRate * kFrameDuration / 1s);
  for (MixEncodeRequest& request : requests) {
    if (IsPlanted("silences_samples")) request.samples = {silence.data(), request.samples.size()};
  }
  RealEncodeMixes(config, requests);
}

LOCALEMIX_WRAP(SealHelloReply, SealHelloReply);

ByteView FaultySealHelloReply(const Key& session_key, ConnectionId connection_id, uint64_t salt,
                              const HelloReply& reply, DatagramBuffer& output) {
  HelloReply sent = reply;
  if (IsPlanted("refuses_joins") && reply.attachment_id && session_key[0] % 2 == 0) {
    sent.attachment_id.reset();
    sent.refusal = DisconnectReason::kOverloaded;
  }
  return RealSealHelloReply(session_key, connection_id, salt, sent, output);
}

}  // namespace localemix
