#include "benchmarks/mixing/crowd_script.h"

#include "codec/tagged_codec.h"

namespace localemix {

CrowdScript::CrowdScript(const SpeechClips& speech, Codec codec, const EngineWorkload& workload,
                         MixEngine& engine)
    : speech_(speech), codec_(codec), workload_(workload), engine_(engine) {
  Random random(1);
  const auto draw_coordinate = [&](size_t index) {
    const float spread = IsListener(index) ? workload.listener_spread : 1;
    return workload.side_length * (0.5F + spread * static_cast<float>(random.DrawFraction() - 0.5));
  };
  for (size_t index = 0; index < workload.group_count * workload.group_size; ++index) {
    const size_t group = index / workload.group_size;
    const float origin = static_cast<float>(group) * (workload.side_length + 200);
    centers_.push_back({origin + draw_coordinate(index), draw_coordinate(index), 0});
    players_by_phase_[random() % kSlotsPerFrame].push_back(index);
    uplink_delays_.push_back(static_cast<int>(HashInteger(index) % (workload.max_uplink_ms + 1)) *
                             1ms);
    if (!IsListener(index)) continue;
    engine.SetListener(index, {.player_id = PlayerId{index},
                               .playout_delay = workload.route_ms * 1ms,
                               .allows_short_mixes = workload.allows_short_mixes});
    engine.SetListenerPose(index, GetPose(index, {}));
    engine.StartMixing({}, index, {}, {});
  }
}

void CrowdScript::PlaySlot(Slot slot, FrameSink insert_frame) {
  for (const size_t index : players_by_phase_[slot % kSlotsPerFrame]) {
    const TimePoint send_time = GetSlotTime(slot) - uplink_delays_[index];
    if (IsListener(index)) engine_.SetListenerPose(index, GetPose(index, send_time));
    if (index % workload_.group_size >= workload_.talker_count) continue;
    VoiceFrame frame{.speaker_id = PlayerId{index},
                     .sequence = static_cast<uint32_t>(slot / kSlotsPerFrame),
                     .capture_time = send_time - kFrameDuration,
                     .pose = GetPose(index, send_time)};
    frame.spurt_index = std::min<uint32_t>(frame.sequence, UINT8_MAX);
    const TaggedFrame tag = MakeTaggedFrame(frame.speaker_id, frame.sequence);
    frame.payload =
        codec_ == Codec::kOpus ? speech_.GetFrame(frame.speaker_id, frame.sequence) : tag;
    insert_frame(frame);
  }
}

// A circle of 1.5 m, at 1 radian per second.
VerifiedPose CrowdScript::GetPose(size_t index, TimePoint time) const {
  const float yaw = static_cast<float>(index % 7) + ToSeconds(time.time_since_epoch());
  const Vector3 offset = Vector3{std::cos(yaw), std::sin(yaw), 0} * 1.5F;
  return {{}, {centers_[index] + offset, {-offset.y, offset.x, 0}, yaw}, time, 10};
}

}  // namespace localemix
