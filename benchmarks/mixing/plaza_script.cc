#include "benchmarks/mixing/plaza_script.h"

#include "workload/scenario.h"
#include "workload/trace_lookup.h"

namespace localemix {
namespace {

constexpr Duration kPlayoutBuffer = 10ms;
// A silent player sends a pose in every third frame, unless it would be stale by then.
constexpr uint32_t kQuietPosePeriod = 3;
constexpr Duration kMinDistantRoute = 100ms;

SiteDelays MakeSiteDelays(Duration route) {
  SiteDelays delays;
  delays.SetDelay(SiteId{}, ToCompactDelay(route));
  return delays;
}

}  // namespace

PlazaScript::PlazaScript(const SpeechClips& speech, const CheerWorkload& workload)
    : speech_(speech), random_(workload.seed) {
  const auto [cities, matrix] = LoadGeography({}, {}).value();
  const ScenarioConfig config{.name = workload.scenario,
                              .player_count = workload.player_count,
                              .duration = 2 * kCheerStart,
                              .seed = workload.seed};
  trace_ = GenerateScenario(config, cities, matrix).value();
  const size_t site = matrix.FindCityIndex("Frankfurt").value();
  for (const TracePlayer& player : trace_.players) {
    senders_.push_back(
        {player.access_delay + matrix.GetDelay(matrix.FindCityIndex(player.city).value(), site),
         Duration(random_() % kFrameDuration.count()), GetSpeedLimit(player)});
  }
}

ListenerSettings PlazaScript::GetSettings(ListenerIndex player_index) const {
  const Duration route = senders_[player_index].route + trace_.players[player_index].jitter;
  return {.player_id = trace_.players[player_index].id,
          .site_delays = MakeSiteDelays(route),
          .playout_delay = route + kPlayoutBuffer,
          .allows_short_mixes = false};
}

std::vector<PlazaScript::Uplink> PlazaScript::TakeUplinks(Slot slot) {
  for (ListenerIndex index = 0; index < senders_.size(); ++index) {
    if (senders_[index].phase / kSlotDuration == slot % kSlotsPerFrame)
      SendUplink(index, static_cast<uint32_t>(slot / kSlotsPerFrame));
  }
  std::vector<Uplink> uplinks;
  for (; !in_flight_.empty() && in_flight_.top().arrival <= GetSlotTime(slot); in_flight_.pop())
    uplinks.push_back(in_flight_.top());
  return uplinks;
}

void PlazaScript::SendUplink(ListenerIndex player_index, uint32_t sequence) {
  const TracePlayer& player = trace_.players[player_index];
  Sender& sender = senders_[player_index];
  const Duration time = sequence * kFrameDuration + sender.phase;
  const std::optional<Pose> pose = FindPose(player, time);
  const bool is_talking = IsTalking(player, time);
  const uint8_t spurt_index = std::exchange(
      sender.spurt_index, is_talking ? std::min(sender.spurt_index + 1, UINT8_MAX) : 0);
  const bool has_packet = is_talking || sender.route >= kMinDistantRoute ||
                          (sequence + player_index) % kQuietPosePeriod == 0;
  if (!pose || !has_packet || 100 * random_.DrawFraction() < player.loss_percent) return;

  const Duration jitter(random_() % (player.jitter.count() + 1));
  const CompactDelay lead = ToCompactDelay(player.jitter - jitter);
  in_flight_.push({player_index,
                   TimePoint{time + sender.route + jitter},
                   {.speaker_id = player.id,
                    .sequence = sequence,
                    .spurt_index = spurt_index,
                    .capture_time = TimePoint{time - kFrameDuration},
                    .pose = {{}, *pose, TimePoint{time}, sender.speed_limit},
                    .best_delays = MakeSiteDelays(sender.route + player.jitter),
                    .path = {SiteId{}},
                    .payload = is_talking ? speech_.GetFrame(player.id, sequence) : ByteView{},
                    .lead = {lead, lead}}});
}

}  // namespace localemix
