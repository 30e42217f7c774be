#include "testbed/network_conditions.h"

namespace localemix {
namespace {

// Two links in series. Percentages add, which is exact while at most one of them is not 0.
Link operator+(const Link& a, const Link& b) {
  return {a.delay + b.delay, a.jitter + b.jitter, a.loss_percent + b.loss_percent,
          a.duplicate_percent + b.duplicate_percent};
}

bool DrawEvent(double percent, Random& random) {
  return percent > 0 && random.DrawFraction() * 100 < percent;
}

}  // namespace

BoundedVector<Duration, 2> Link::DrawDelays(Random& random) const {
  const auto draw_delay = [&] {
    return delay + std::chrono::duration_cast<Duration>(jitter * random.DrawFraction());
  };
  if (DrawEvent(loss_percent, random)) return {};
  if (DrawEvent(duplicate_percent, random)) return {draw_delay(), draw_delay()};
  return {draw_delay()};
}

NetworkConditions::NetworkConditions(const RunPlan& plan)
    : plan_(&plan), nodes_(plan.GetLayout().processes.size() + 1) {}

void NetworkConditions::ApplyNodeFault(NodeId node_id, const Fault& fault) {
  using enum FaultAction;
  NodeFaults& node = nodes_[ToInteger(node_id)];
  const FaultAction action = fault.action;
  if (action == kKill || action == kWipe || action == kRestart) node.is_down = action != kRestart;
  if (action == kIsolate || action == kDropSent) node.sent_loss_percent = 100;
  if (action == kIsolate || action == kDropReceived) node.received_loss_percent = 100;
  if (action == kLose) node.sent_loss_percent = node.received_loss_percent = fault.percent;
  node.is_lossy |= action == kLose;
  if (action == kDelay) node.all_links.delay = fault.duration;
  if (action == kReorder) node.all_links.jitter = fault.duration;
  if (action == kDuplicate) node.all_links.duplicate_percent = fault.percent;
  if (action == kLimitPackets) node.packet_limit_percent = fault.percent;
  if (action == kHeal) node = {.is_down = node.is_down};
}

void NetworkConditions::ApplyLinkFault(const Fault& fault) {
  const LatencyMatrix& matrix = plan_->GetConfig().matrix;
  const std::pair<size_t, size_t> cities = std::minmax(
      {*matrix.FindCityIndex(fault.target.city), *matrix.FindCityIndex(fault.target.other_city)});
  if (fault.action == FaultAction::kIsolate) city_links_[cities].loss_percent = 100;
  if (fault.action == FaultAction::kDelay) city_links_[cities].delay = fault.duration;
  if (fault.action == FaultAction::kHeal) city_links_.erase(cities);
}

Link NetworkConditions::GetServerLink(NodeId source, NodeId destination) const {
  const NodeFaults& sender = nodes_[ToInteger(source)];
  const NodeFaults& receiver = nodes_[ToInteger(destination)];
  return GetCityLink(plan_->GetCityIndex(source), plan_->GetCityIndex(destination)) +
         sender.all_links + receiver.all_links +
         Link{.loss_percent = std::max(sender.sent_loss_percent, receiver.received_loss_percent)};
}

Link NetworkConditions::GetClientLink(size_t city_index, const Link& access,
                                      NodeId mixer_id) const {
  // With the site first, only a few rows of the matrix are read.
  return access + GetCityLink(plan_->GetCityIndex(mixer_id), city_index) +
         nodes_[ToInteger(mixer_id)].all_links;
}

Link NetworkConditions::GetCityLink(size_t city_index, size_t other_city_index) const {
  const Link link{.delay =
                      std::max(plan_->GetConfig().matrix.GetDelay(city_index, other_city_index),
                               LatencyMatrix::kIntraCityDelay)};
  const auto fault = city_links_.find(std::minmax(city_index, other_city_index));
  return fault == city_links_.end() ? link : link + fault->second;
}

}  // namespace localemix
