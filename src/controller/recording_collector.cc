#include "controller/recording_collector.h"

namespace localemix {

RecordingCollector::RecordingCollector(PeerNetwork& network, const LocaleMap& map, uint64_t seed)
    : network_(network), map_(map), next_query_id_(seed) {
  network.SetHandler(PeerChannel::kRecording, [this](TimePoint, NodeId sender, ByteView bytes) {
    ReceiveReply(sender, bytes);
  });
}

bool RecordingCollector::RequestRecording(PlayerId player_id, RecordingCallback callback) {
  if (!limiter_.AdmitEvent(now_)) return false;
  const RecordingQuery query{next_query_id_++, player_id};
  Request& request = requests_[query.id] = {std::move(callback), {now_}};
  for (const Member& member : map_.GetMembers()) {
    if (member.role != MemberRole::kMixer) continue;
    request.recording.incomplete_mixers.insert(member.id);
    if (!network_.IsReachable(member.id)) continue;
    request.awaited_mixers.insert(member.id);
    network_.SendReliableMessage(member.id, PeerChannel::kRecording, Serialize(query));
  }
  return true;
}

void RecordingCollector::ReceiveReply(NodeId sender, ByteView bytes) {
  RecordingReply reply;
  if (!Deserialize(bytes, reply)) return;
  const auto request = requests_.find(reply.query_id);
  if (request == requests_.end() || request->second.awaited_mixers.erase(sender) == 0) return;
  CollectedRecording& recording = request->second.recording;
  ++recording.answer_count;
  if (reply.is_complete) recording.incomplete_mixers.erase(sender);
  for (RecordedFrame& frame : reply.frames) {
    frame.capture_time -= network_.GetCurrentPacket().clock_offset;
    recording.frames.push_back(std::move(frame));
  }
}

void RecordingCollector::Poll(TimePoint now) {
  now_ = now;
  std::erase_if(requests_, [&](const auto& entry) {
    const Request& request = entry.second;
    const auto is_reachable = [this](NodeId id) { return network_.IsReachable(id); };
    if (now < request.recording.request_time + kTimeout &&
        std::ranges::any_of(request.awaited_mixers, is_reachable))
      return false;
    request.callback(request.recording);
    return true;
  });
}

}  // namespace localemix
