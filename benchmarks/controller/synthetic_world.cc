#include "benchmarks/controller/synthetic_world.h"

#include "net/clock.h"
#include "server/config/secrets.h"
#include "workload/trace_lookup.h"

namespace localemix {
namespace {

// With a thread each, the wake-ups of 600 mixers saturate the machine and starve the controller.
constexpr Duration kTickInterval = 10ms;
constexpr size_t kMixersPerThread = 120;

std::jthread StartPeriodicTask(Duration interval, const std::function<void()>& task) {
  return std::jthread([interval, task](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      const TimePoint start = ReadClock();
      task();
      SleepUntil(start + interval);
    }
  });
}

SiteDelays GetSiteDelays(const ClusterLayout& layout, const LatencyMatrix& matrix,
                         const std::string& city, Duration access_delay) {
  const size_t city_index = matrix.FindCityIndex(city).value();
  SiteDelays delays;
  for (const std::string& site : layout.options.sites) {
    const Duration delay = matrix.GetDelay(city_index, matrix.FindCityIndex(site).value());
    delays.delays.push_back(ToCompactDelay(access_delay + delay));
  }
  return delays;
}

}  // namespace

SyntheticWorld::SyntheticWorld(const ClusterLayout& layout, Trace trace,
                               const LatencyMatrix& matrix)
    : trace_(std::move(trace)) {
  for (const TracePlayer& player : trace_.players) {
    const SiteDelays delays =
        GetSiteDelays(layout, matrix, player.city, player.access_delay + player.jitter);
    players_.push_back(
        {{.player_id = player.id, .cohort = delays.FindNearestSite(), .site_delays = delays}});
  }
  StartMixers(layout, matrix);
  mixers_.front()->KeepMapCurrent();
  const size_t thread_count = (mixers_.size() + kMixersPerThread - 1) / kMixersPerThread;
  for (size_t first = 0; first < thread_count; ++first) {
    threads_.push_back(StartPeriodicTask(kTickInterval, [this, first, thread_count] {
      for (size_t index = first; index < mixers_.size(); index += thread_count)
        mixers_[index]->RunTick();
    }));
  }
  threads_.push_back(StartPeriodicTask(
      kReportInterval, [this, start = ReadClock()] { UpdatePlayers(ReadClock() - start); }));
}

void SyntheticWorld::StartMixers(const ClusterLayout& layout, const LatencyMatrix& matrix) {
  const KeyRing keys = LoadSecrets(layout.GetSecretsDirectory()).value().peer_keys;
  const std::vector<Member> members = layout.GetMembers();
  std::vector<Member> controllers = members;
  std::erase_if(controllers,
                [](const Member& member) { return member.role == MemberRole::kMixer; });
  for (const Member& mixer : members) {
    if (mixer.role != MemberRole::kMixer) continue;
    const SiteDelays site_delays =
        GetSiteDelays(layout, matrix, layout.options.sites[ToInteger(mixer.site)], {});
    std::map<Address, Duration> delays;
    for (const Member& peer : members) {
      // A full mesh of 600 mixers saturates one machine, and costs the controller nothing.
      const bool is_monitor = ToInteger(peer.id) % layout.options.mixers_per_site ==
                              ToInteger(mixer.id) % layout.options.mixers_per_site;
      if (peer.role == MemberRole::kMixer && peer.site != mixer.site && !is_monitor) continue;
      // Controllers do not delay their datagrams, so this direction carries the round trip.
      const int direction_count = peer.role == MemberRole::kMixer ? 1 : 2;
      delays[peer.peer_address] =
          direction_count * FromCompactDelay(site_delays.GetDelay(peer.site));
    }
    mixers_.push_back(
        std::make_unique<SyntheticMixer>(mixer, controllers, keys, std::move(delays)));
  }
}

void SyntheticWorld::UpdatePlayers(Duration time) {
  const LocaleMap map = mixers_.front()->CopyMap();
  if (map.GetEpoch() == kNoEpoch) return;
  std::vector<std::vector<ListenerReport>> listeners(mixers_.size());
  for (size_t index = 0; index < players_.size(); ++index) {
    const std::optional<Pose> pose = FindPose(trace_.players[index], time);
    if (!pose) continue;
    auto& [report, mixer] = players_[index];
    report.position = pose->position;
    report.velocity = pose->velocity;
    const ListenerKey key{report.player_id, report.instance, report.position, report.cohort};
    if (mixer == kNoNode) mixer = map.FindSiteMixer(key, report.cohort);
    if (const NodeId owner = map.FindAssignment(key).owner; owner != kNoNode) mixer = owner;
    listeners[ToInteger(mixer) - 1].push_back(report);
  }
  for (size_t index = 0; index < mixers_.size(); ++index) {
    mixers_[index]->SetListeners(std::move(listeners[index]));
  }
}

}  // namespace localemix
