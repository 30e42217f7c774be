#include "benchmarks/voices/voice_script.h"

#include "codec/tagged_codec.h"

namespace localemix {
namespace {

constexpr uint32_t kSpurtFrames = 100;

// A number below `bound` that depends only on `id` and `salt`.
uint32_t DrawNumber(PlayerId id, uint64_t salt, size_t bound) {
  return HashInteger(ToInteger(id) + (salt << 40)) % bound;
}

}  // namespace

VoiceScript::VoiceScript(const SpeechClips& speech, const VoiceWorkload& workload)
    : speech_(speech), workload_(workload) {
  const size_t count = workload.speaker_count * 100 / workload.talk_share_percent;
  for (size_t index = 0; index < count; ++index) {
    const PlayerId id{workload.listener_count + index};
    speakers_by_phase_[DrawNumber(id, 1, kSlotsPerFrame)].push_back(id);
  }
}

// A circle of 3 m, at half a radian per second.
VerifiedPose VoiceScript::GetPose(PlayerId id, TimePoint time) const {
  const auto draw_coordinate = [&](uint64_t salt) {
    return workload_.town_size * static_cast<float>(DrawNumber(id, salt, 1000)) / 1000;
  };
  const Vector3 center{
      static_cast<float>(GetTown(id)) * (workload_.town_size + 500) + draw_coordinate(2),
      draw_coordinate(3), 0};
  const float yaw =
      static_cast<float>(DrawNumber(id, 4, 7)) + ToSeconds(time.time_since_epoch()) / 2;
  const Vector3 offset = Vector3{std::cos(yaw), std::sin(yaw), 0} * 3;
  return {{}, {center + offset, Vector3{-offset.y, offset.x, 0} * 0.5F, yaw}, time, 10};
}

void VoiceScript::PlaySlot(Slot slot, FrameSink sink) const {
  for (const PlayerId id : speakers_by_phase_[slot % kSlotsPerFrame]) PlayFrame(id, slot, sink);
}

void VoiceScript::PlayFrame(PlayerId id, Slot slot, FrameSink sink) const {
  const uint32_t period = kSpurtFrames * 100 / workload_.talk_share_percent;
  const auto sequence = static_cast<uint32_t>(slot / kSlotsPerFrame + DrawNumber(id, 5, period));
  if (sequence % period >= kSpurtFrames) return;
  const bool is_distant = DrawNumber(id, 6, 100) < workload_.distant_percent;
  const Duration delay = (is_distant ? 110ms : 10ms) + DrawNumber(id, 7, 70) * 1ms;
  const TimePoint send_time = GetSlotTime(slot) - delay;
  const TaggedFrame tag = MakeTaggedFrame(id, sequence);
  const auto site = static_cast<SiteId>(1 + DrawNumber(id, 9, kSiteCount - 1));
  VoiceFrame frame{
      .speaker_id = id,
      .sequence = sequence,
      .spurt_index = static_cast<uint8_t>(sequence % period),
      .capture_time = send_time - kFrameDuration,
      .pose = GetPose(id, send_time),
      .path = {site},
      .payload = workload_.codec == Codec::kOpus ? speech_.GetFrame(id, sequence) : tag,
      .confirmed_sites = is_distant ? kAllSites : 0};
  frame.best_delays.delays.resize(kSiteCount, ToCompactDelay(delay));
  sink(frame, true);
  if (DrawNumber(id, 8, 100) < workload_.duplicate_percent) {
    frame.path[0] = static_cast<SiteId>(1 + ToInteger(site) % (kSiteCount - 1));
    sink(frame, false);
    frame.path[0] = site;
  }
  if (!is_distant) return;
  frame.payload = {};
  frame.best_delays = {};
  frame.capture_time = GetSlotTime(slot);
  sink(frame, false);
}

}  // namespace localemix
