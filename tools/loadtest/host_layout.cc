#include "loadtest/host_layout.h"

#include "net/thread_pool.h"

namespace localemix {
namespace {

size_t CountMediaHosts(size_t host_count) { return host_count > 3 ? host_count - 1 : host_count; }

size_t CountRelayThreads(const RunPlan& plan, size_t local_mixer_count, size_t host_count) {
  constexpr size_t kMixersPerThread = 12;
  // With several hosts, the clients' packets pass the relay too, and a host's mixers can have over
  // three times the mean number of players.
  const size_t players_per_thread = host_count > 1 ? 800 : 8000;
  const size_t player_count =
      plan.GetConfig().trace.players.size() * local_mixer_count / plan.GetMixerCount();
  if (host_count == 1 && local_mixer_count == 1) return 1;
  return 1 + std::min(local_mixer_count / kMixersPerThread + player_count / players_per_thread,
                      GetCoreCount() / 3);
}

}  // namespace

size_t CountBotHosts(size_t host_count, size_t mixer_count) {
  const size_t media_count = CountMediaHosts(host_count);
  return 2 * media_count >= 3 * mixer_count ? media_count - mixer_count : media_count;
}

HostLayout::HostLayout(const RunPlan& plan, HostConfig config)
    : config_(std::move(config)), host_indices_(plan.GetEndpointCount()) {
  const size_t host_count = config_.addresses.size();
  const size_t media_count = CountMediaHosts(host_count);
  const size_t mixer_count = plan.GetMixerCount();
  for (size_t index = 0; index < mixer_count; ++index) {
    host_indices_[index + 1] =
        host_count - media_count + index * std::min(media_count, mixer_count) / mixer_count;
    if (host_indices_[index + 1] == config_.index) ++local_mixer_count_;
  }
  relay_thread_count_ = CountRelayThreads(plan, local_mixer_count_, host_count);
  // A cheer's packets do not depend on the local players, so relays get every core that is left.
  const size_t mixer_thread_count = local_mixer_count_ * plan.GetConfig().cluster.threads_per_mixer;
  if (config_.pins_threads && local_mixer_count_ == 1 && mixer_thread_count < GetCoreCount())
    relay_thread_count_ = std::min(GetCoreCount() - mixer_thread_count, mixer_thread_count);

  const size_t bot_host_count = CountBotHosts(host_count, mixer_count);
  const size_t group_count = plan.GetConfig().group_count;
  for (size_t index = 0; index < group_count; ++index) {
    host_indices_[ToInteger(plan.GetGroupEndpoint(index))] =
        host_count - bot_host_count + index * bot_host_count / group_count;
    if (IsLocal(plan.GetGroupEndpoint(index))) ++local_group_count_;
  }

  for (const Member& member : plan.GetLayout().GetMembers()) {
    servers_by_port_[plan.GetLayout().GetProcess(member.id).listen.port] = ToEndpoint(member.id);
  }
}

EndpointId HostLayout::FindServer(const Address& address) const {
  const auto server = servers_by_port_.find(address.port);
  return server == servers_by_port_.end() ? EndpointId{} : server->second;
}

}  // namespace localemix
