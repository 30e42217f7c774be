#include "benchmarks/routing/player_driver.h"

#include <numeric>

#include "workload/trace_lookup.h"

namespace localemix {
namespace {

constexpr std::array<uint8_t, 80> kPayload{};  // 32 kbit/s.

}  // namespace

PlayerDriver::PlayerDriver(RoutingCluster& cluster, const Trace& trace, const LatencyMatrix& matrix,
                           std::span<const size_t> site_cities, float region_size)
    : cluster_(cluster),
      site_count_(site_cities.size()),
      region_size_(region_size),
      next_indices_(cluster.members.size()),
      updates_(cluster.members.size()) {
  std::vector<size_t> sites(site_count_);
  std::iota(sites.begin(), sites.end(), 0);
  for (const TracePlayer& player : trace.players) {
    const size_t city = matrix.FindCityIndex(player.city).value();
    std::sort(sites.begin(), sites.end(), [&](size_t left, size_t right) {
      return matrix.GetDelay(city, site_cities[left]) < matrix.GetDelay(city, site_cities[right]);
    });
    players_.push_back({&player, GetSpeedLimit(player), sites[0]});
    sorted_xs_.push_back(player.waypoints.front().position.x);
  }
  std::ranges::sort(sorted_xs_);
}

void PlayerDriver::PrepareStep(Duration time) {
  for (auto& updates : updates_) updates.clear();
  constexpr size_t kStepsPerFrame = kFrameDuration / kStep;
  for (size_t index = time / kStep % kStepsPerFrame; index < players_.size();
       index += kStepsPerFrame) {
    PreparePlayer(time, players_[index]);
  }
}

void PlayerDriver::PlayStep() {
  VoiceFrame frame{.sequence = UINT32_MAX, .spurt_index = UINT8_MAX, .payload = kPayload};
  frame.best_delays.delays.resize(site_count_, ToCompactDelay(80ms));
  for (size_t mixer = 0; mixer < updates_.size(); ++mixer) {
    Router& router = cluster_.GetRouter(mixer);
    const TimePoint now = cluster_.GetTime(mixer);
    frame.path = {cluster_.members[mixer].site};
    for (const Update& update : updates_[mixer]) {
      if (!update.pose) {
        router.RemovePlayer(update.index);
        continue;
      }
      router.UpdateListener(update.index, *update.pose);
      if (!is_voice_enabled_ || !update.is_talking) continue;
      frame.speaker_id = update.player_id;
      frame.pose = *update.pose;
      frame.pose.time = now;
      frame.capture_time = now - kFrameDuration;
      router.PublishFrame(now, frame, kAllSites);
    }
  }
}

void PlayerDriver::PreparePlayer(Duration time, Player& player) {
  const std::optional<Vector3> position = FindPosition(*player.trace, time);
  std::optional<Attachment>& attachment = player.attachment;
  const size_t mixer = position ? SelectMixer(player.site, *position) : SIZE_MAX;
  if (attachment && attachment->mixer != mixer) {
    updates_[attachment->mixer].push_back({attachment->index});
    attachment.reset();
  }
  if (!position) return;
  if (!attachment) attachment = {mixer, next_indices_[mixer]++};
  const VerifiedPose pose{.pose = {.position = *position}, .max_speed = player.max_speed};
  updates_[mixer].push_back(
      {attachment->index, pose, IsTalking(*player.trace, time), player.trace->id});
}

size_t PlayerDriver::SelectMixer(size_t site, Vector3 position) const {
  const size_t mixers_per_site = cluster_.members.size() / site_count_;
  if (region_size_ == 0) {
    // The borders differ between sites, so a territory overlaps two of each other site.
    const size_t rank = std::ranges::lower_bound(sorted_xs_, position.x) - sorted_xs_.begin();
    const size_t shifted_rank = rank * mixers_per_site + site * sorted_xs_.size() / site_count_;
    return site * mixers_per_site + shifted_rank / sorted_xs_.size() % mixers_per_site;
  }
  const uint64_t region = HashInteger(HashInteger(std::llround(position.x / region_size_)) +
                                      std::llround(position.y / region_size_));
  return site * mixers_per_site + HashInteger(region + site) % mixers_per_site;
}

}  // namespace localemix
