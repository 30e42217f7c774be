#include "loadtest/host_layout.h"

#include "net/thread_pool.h"

namespace localemix {
namespace {

size_t CountMediaHosts(size_t host_count) { return host_count > 3 ? host_count - 1 : host_count; }

size_t CountRelayThreads(const RunPlan& plan, size_t local_mixer_count, const HostConfig& host) {
  // These leave a thread about half of its time. Each also spends a tenth on its wake-ups.
  const size_t players_per_thread = host.uses_xdp ? 3500 : 2500;
  const size_t mixer_count = plan.GetMixerCount();
  const size_t mixer_thread_count = local_mixer_count * plan.GetConfig().cluster.threads_per_mixer;
  // A cheer's packets do not depend on the local players, so relays get the cores that are left,
  // but for one that carries the host's own networking.
  if (host.pins_threads && host.addresses.size() > 1 && local_mixer_count == 1 &&
      mixer_thread_count + 1 < GetCoreCount())
    return std::min(GetCoreCount() - mixer_thread_count - 1, mixer_thread_count);
  // Each voice of a cheer adds the datagrams of about three players.
  const size_t trace_player_count = plan.GetConfig().trace.players.size();
  const size_t voice_count = plan.GetConfig().peak_pair_count / (trace_player_count + 1);
  // A host's mixers can have three times the mean number of players.
  const size_t player_count = (trace_player_count + 3 * voice_count) *
                              std::min(3 * local_mixer_count, mixer_count) / mixer_count;
  // A link between two mixers carries about as many datagrams as a player.
  const size_t link_count = local_mixer_count * mixer_count;
  return 1 + std::min((player_count + link_count) / players_per_thread, GetCoreCount() / 4);
}

}  // namespace

size_t CountBotHosts(size_t host_count, size_t mixer_count) {
  const size_t media_count = CountMediaHosts(host_count);
  return 4 * media_count >= 5 * mixer_count ? media_count - mixer_count : media_count;
}

HostLayout::HostLayout(const RunPlan& plan, HostConfig config)
    : config_(std::move(config)), host_indices_(plan.GetEndpointCount()) {
  const size_t host_count = config_.addresses.size();
  const size_t media_count = CountMediaHosts(host_count);
  const size_t mixer_count = plan.GetMixerCount();
  size_t local_mixer_count = 0;
  for (size_t index = 0; index < mixer_count; ++index) {
    host_indices_[index + 1] =
        host_count - media_count + index * std::min(media_count, mixer_count) / mixer_count;
    if (host_indices_[index + 1] == config_.index) ++local_mixer_count;
  }
  relay_count_ = config_.relay_count.value_or(CountRelayThreads(plan, local_mixer_count, config_));

  const size_t bot_host_count = CountBotHosts(host_count, mixer_count);
  const size_t group_count = plan.GetConfig().group_count;
  for (size_t index = 0; index < group_count; ++index) {
    host_indices_[ToInteger(plan.GetGroupEndpoint(index))] =
        host_count - bot_host_count + index * bot_host_count / group_count;
    if (IsLocal(plan.GetGroupEndpoint(index)) && local_group_count_++ == 0)
      first_local_group_ = plan.GetGroupEndpoint(index);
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
