#include "controller/delivery_monitor.h"

namespace localemix {
namespace {

constexpr Duration kRequestInterval = 5ms;

}  // namespace

void DeliveryMonitor::AwaitEpoch(TimePoint now, Epoch epoch, DeliveryCallback callback) {
  requests_.push_back({epoch, now + kTimeout, std::move(callback)});
}

void DeliveryMonitor::HandleReply(NodeId sender, const EpochReply& reply) {
  const Member* member = map_.FindMember(sender);
  if (member == nullptr || member->role != MemberRole::kMixer) return;
  delivered_epoch_ = std::max(delivered_epoch_, reply.epoch);
}

void DeliveryMonitor::Poll(TimePoint now) {
  if (requests_.empty()) return;
  DeliveryReport report;
  std::vector<const Member*> reachable_mixers;
  for (const Member& member : map_.GetMembers()) {
    if (member.role != MemberRole::kMixer) continue;
    if (network_.IsReachable(member.id)) {
      reachable_mixers.push_back(&member);
    } else {
      report.unreachable_mixers.push_back(member.id);
    }
  }
  const bool has_mixer = !reachable_mixers.empty() || !report.unreachable_mixers.empty();
  for (; !requests_.empty(); requests_.pop_front()) {
    report.is_confirmed = !has_mixer || delivered_epoch_ >= requests_.front().epoch;
    if (!report.is_confirmed && now < requests_.front().deadline) break;
    requests_.front().callback(report);
  }
  if (requests_.empty() || reachable_mixers.empty() || now < next_request_time_) return;
  next_request_time_ = now + kRequestInterval;
  RequestEpochs(reachable_mixers);
}

// Asks a mixer of the local site, which answers soonest, and the others in turn.
void DeliveryMonitor::RequestEpochs(std::span<const Member* const> mixers) {
  const Bytes request = Serialize(MapMessage(EpochRequest{}));
  const Member* const self = map_.FindMember(node_id_);
  const auto local_mixer = std::ranges::find_if(
      mixers, [&](const Member* mixer) { return self != nullptr && mixer->site == self->site; });
  if (local_mixer != mixers.end()) {
    network_.SendMessage((*local_mixer)->id, PeerChannel::kMap, request);
  }
  network_.SendMessage(mixers[request_count_++ % mixers.size()]->id, PeerChannel::kMap, request);
}

}  // namespace localemix
