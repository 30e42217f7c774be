#include "controller/update_relay.h"

#include "map/map_channel.h"

namespace localemix {

void UpdateRelay::SubmitUpdates(std::vector<Bytes> updates, UpdateCallback callback) {
  unsent_requests_.push_back({std::move(updates), std::move(callback)});
}

void UpdateRelay::HandleReply(NodeId sender, const UpdateReply& reply) {
  const auto entry = batches_.find(reply.batch_id);
  if (entry == batches_.end()) return;
  Batch& batch = entry->second;
  batch.awaited_mixers.erase(sender);
  batch.answering_mixers.insert(sender);
  for (const auto& [index, error] : reply.rejections) batch.rejections.emplace(index, error);
}

void UpdateRelay::Poll(TimePoint now) {
  if (!unsent_requests_.empty() && now >= next_batch_time_) SendBatch(now);
  std::erase_if(batches_, [&](const auto& entry) {
    const Batch& batch = entry.second;
    const auto is_reachable = [this](NodeId id) { return network_.IsReachable(id); };
    if (now < batch.deadline && std::ranges::any_of(batch.awaited_mixers, is_reachable))
      return false;
    FinishBatch(batch);
    return true;
  });
}

void UpdateRelay::SendBatch(TimePoint now) {
  next_batch_time_ = now + kBatchInterval;
  UpdatePush push{.batch_id = next_batch_id_++};
  Batch& batch = batches_[push.batch_id] = {std::exchange(unsent_requests_, {}), now + kTimeout};
  for (const Request& request : batch.requests) {
    push.updates.insert(push.updates.end(), request.updates.begin(), request.updates.end());
  }
  const Bytes message = Serialize(MapMessage(std::move(push)));
  for (const Member& member : map_.GetMembers()) {
    if (member.role != MemberRole::kMixer || !network_.IsReachable(member.id)) continue;
    batch.awaited_mixers.insert(member.id);
    SendMapMessage(network_, member.id, message);
  }
}

void UpdateRelay::FinishBatch(const Batch& batch) const {
  UpdateReport report{.answer_count = batch.answering_mixers.size()};
  for (const Member& member : map_.GetMembers()) {
    if (member.role == MemberRole::kMixer && !batch.answering_mixers.contains(member.id))
      report.silent_mixers.push_back(member.id);
  }
  size_t batch_index = 0;
  for (const Request& request : batch.requests) {
    report.rejections.clear();
    for (size_t index = 0; index < request.updates.size(); ++index) {
      const auto rejection = batch.rejections.find(batch_index++);
      if (rejection != batch.rejections.end()) report.rejections[index] = rejection->second;
    }
    request.callback(report);
  }
}

}  // namespace localemix
