#include "testbed/run_plan.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/text.h"
#include "checker/listener_sample.h"
#include "placement/load_model.h"
#include "testbed/resource_usage.h"

namespace localemix {

Result<std::unique_ptr<const RunPlan>> RunPlan::Create(RunConfig config) {
  if (config.trace.duration == 0s) {
    return MakeError("the trace is empty: no row of moves.csv or talk.csv has a time above 0");
  }
  Result<ClusterLayout> layout = PlanCluster(config.cluster, "." / config.state_directory);
  if (!layout) return MakeError(layout.error());
  std::unique_ptr<RunPlan> plan(new RunPlan(std::move(config), std::move(*layout)));
  LOCALEMIX_RETURN_IF_ERROR(plan->ResolveCities());
  for (const Fault& fault : plan->config_.trace.faults) {
    LOCALEMIX_RETURN_IF_ERROR(plan->ValidateFault(fault));
  }
  plan->OrderPlayers();
  plan->setup_.checked_listeners = SelectCheckedListeners(plan->setup_, plan->config_.seed);
  if (plan->config_.has_mutes_and_instances) {
    AssignInstances(plan->setup_);
    plan->mutes_ = ScheduleMutes(plan->config_.seed, plan->setup_);
  }
  return plan;
}

RunPlan::RunPlan(RunConfig config, ClusterLayout layout)
    : config_(std::move(config)), layout_(std::move(layout)) {
  setup_.trace = &config_.trace;
  setup_.matrix = &config_.matrix;
  setup_.speech = &config_.speech;
  setup_.site_cities = config_.cluster.sites;
  setup_.end_time = config_.trace.duration;
  setup_.codec = config_.cluster.engine.codec;
  setup_.mixer_capacity = layout_.options.capacity;
  setup_.uses_faster_relays = UsesRouting(layout_.options.policy);
  if (config_.host_slowdown > kMaxNormalSlowdown) {
    setup_.mixer_capacity =
        ComputeCapacityLimits(setup_.mixer_capacity, config_.cluster.threads_per_mixer,
                              1 / config_.host_slowdown)
            .capacity;
  }
  setup_.world = config_.cluster.world;
  for (ProcessLayout& process : layout_.processes) {
    if (process.role == ProcessRole::kEtcd) continue;
    process.client_address = process.peer_address = ToVirtualAddress(ToEndpoint(process.node_id));
    if (process.role == ProcessRole::kMixer) setup_.mixer_sites[process.node_id] = process.site;
  }
}

Result<> RunPlan::ResolveCities() {
  const std::vector<std::string>& sites = config_.cluster.sites;
  for (const ProcessLayout& process : layout_.processes) {
    const std::string& site = sites[ToInteger(process.site)];
    if (std::count(sites.begin(), sites.end(), site) > 1) {
      return MakeError(fmt::format("site {} is listed more than once", QuoteText(site)));
    }
    const std::optional<size_t> city = config_.matrix.FindCityIndex(site);
    if (!city)
      return MakeError(fmt::format("site {} is not in the latency matrix", QuoteText(site)));
    node_cities_.push_back(*city);
  }
  for (const TracePlayer& player : config_.trace.players) {
    const std::optional<size_t> city = config_.matrix.FindCityIndex(player.city);
    if (!city) {
      return MakeError(
          fmt::format("players.csv: player_id {}: city {} is not in the latency matrix",
                      ToInteger(player.id), QuoteText(player.city)));
    }
    player_cities_.push_back(*city);
  }
  return {};
}

Result<> RunPlan::ValidateFault(const Fault& fault) const {
  const FaultTarget& target = fault.target;
  const auto reject_target = [&](std::string_view reason) {
    return MakeError(fmt::format("faults: time_ms {}: target {} {}", ToMilliseconds(fault.time),
                                 QuoteText(FormatFaultTarget(target)), reason));
  };
  const std::optional<size_t> city = config_.matrix.FindCityIndex(target.city);
  if (target.kind == FaultTargetKind::kCity &&
      std::find(node_cities_.begin(), node_cities_.end(), city) == node_cities_.end()) {
    return reject_target(
        fmt::format("is not one of the sites {}", fmt::join(config_.cluster.sites, ", ")));
  }
  if (target.kind == FaultTargetKind::kLink &&
      !(city && config_.matrix.FindCityIndex(target.other_city))) {
    return reject_target("names a city that is not in the latency matrix");
  }
  if (target.kind == FaultTargetKind::kNode && !IsServer(ToEndpoint(target.node_id))) {
    return reject_target(fmt::format("is not a node from 1 to {}", layout_.processes.size()));
  }
  return {};
}

void RunPlan::OrderPlayers() {
  const LatencyMatrix& matrix = config_.matrix;
  for (size_t city = 0; city < matrix.GetCityNames().size(); ++city) {
    const auto is_nearer = [&](size_t a, size_t b) {
      return matrix.GetDelay(city, a) < matrix.GetDelay(city, b);
    };
    nearest_nodes_.push_back(std::min_element(node_cities_.begin(), node_cities_.end(), is_nearer) -
                             node_cities_.begin());
  }
  for (const TracePlayer& player : config_.trace.players) ordered_players_.push_back(&player);
  std::ranges::stable_sort(ordered_players_, {}, [&](const TracePlayer* player) {
    return std::pair(nearest_nodes_[GetCityIndex(*player)], GetMinDelay(*player));
  });
  // That order only saves packets among many hosts. Players near a site cost the most CPU time, so
  // a few groups each get a similar sample instead.
  constexpr size_t kMaxBalancedGroups = 32;
  if (config_.group_count > kMaxBalancedGroups) return;
  const std::vector<const TracePlayer*> sorted = std::exchange(ordered_players_, {});
  for (size_t group = 0; group < config_.group_count; ++group) {
    for (size_t index = group; index < sorted.size(); index += config_.group_count)
      ordered_players_.push_back(sorted[index]);
  }
}

Duration RunPlan::GetMinDelay(const TracePlayer& player) const {
  const size_t city = GetCityIndex(player);
  return player.access_delay +
         std::max(config_.matrix.GetDelay(city, node_cities_[nearest_nodes_[city]]),
                  LatencyMatrix::kIntraCityDelay);
}

std::span<const TracePlayer* const> RunPlan::GetGroupPlayers(size_t group_index) const {
  const size_t begin = ordered_players_.size() * group_index / config_.group_count;
  const size_t end = ordered_players_.size() * (group_index + 1) / config_.group_count;
  return {ordered_players_.data() + begin, end - begin};
}

std::filesystem::path RunPlan::GetSpoolPath(size_t group_index) const {
  if (!config_.writes_spools) return {};
  return config_.state_directory / fmt::format("evidence-{}.spool", group_index);
}

}  // namespace localemix
