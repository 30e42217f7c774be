#include "loadtest/host_layout.h"

namespace localemix {
namespace {

size_t CountMediaHosts(size_t host_count) { return host_count > 3 ? host_count - 1 : host_count; }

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

  const size_t bot_host_count = CountBotHosts(host_count, mixer_count);
  const size_t group_count = plan.GetConfig().group_count;
  for (size_t index = 0; index < group_count; ++index) {
    host_indices_[ToInteger(plan.GetGroupEndpoint(index))] =
        host_count - bot_host_count + index * bot_host_count / group_count;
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
