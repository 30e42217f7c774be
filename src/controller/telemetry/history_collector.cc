#include "controller/telemetry/history_collector.h"

namespace localemix {

void HistoryCollector::CollectHistory(PlayerId player_id, HistoryCallback callback) {
  const uint64_t request_id = next_request_id_++;
  Request& request = requests_[request_id] = {now_ + kTimeout, std::move(callback)};
  const Bytes message = Serialize(TelemetryMessage(HistoryRequest{request_id, player_id}));
  for (const Member& member : map_.GetMembers()) {
    if (member.role != MemberRole::kMixer) continue;
    request.silent_mixers.insert(member.id);
    if (network_.IsReachable(member.id))
      network_.SendReliableMessage(member.id, PeerChannel::kTelemetry, message);
  }
}

void HistoryCollector::HandleReply(NodeId sender, const HistoryReply& reply) {
  const auto request = requests_.find(reply.request_id);
  if (request == requests_.end()) return;
  request->second.silent_mixers.erase(sender);
  for (const HistoryEntry& entry : reply.entries) {
    // A copy lags behind its original, and the original is incomplete after a restart.
    HistoryEntry& stored =
        request->second.entries.try_emplace({entry.minute, entry.mixer_id}, entry).first->second;
    if (entry.event_count > stored.event_count) stored = entry;
  }
}

void HistoryCollector::Poll(TimePoint now) {
  now_ = now;
  std::erase_if(requests_, [&](const auto& item) {
    const Request& request = item.second;
    const auto is_reachable = [this](NodeId id) { return network_.IsReachable(id); };
    if (now < request.deadline && std::ranges::any_of(request.silent_mixers, is_reachable))
      return false;
    CollectedHistory history;
    for (const auto& [key, entry] : request.entries) history.entries.push_back(entry);
    history.silent_mixers.assign(request.silent_mixers.begin(), request.silent_mixers.end());
    request.callback(history);
    return true;
  });
}

}  // namespace localemix
