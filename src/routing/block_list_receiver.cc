#include "routing/block_list_receiver.h"

#include "base/serialization.h"
#include "routing/block_list_message.h"

namespace localemix {

void BlockListReceiver::ReceiveBlockList(TimePoint arrival, NodeId sender, ByteView bytes) {
  BlockListMessage message;
  const bool is_valid =
      Deserialize(bytes, message) && std::ranges::is_sorted(message.toggled_players);
  const SharedBlockList base = FindList(message.speaker_id, message.base_digest);
  const SharedBlockList list = is_valid && (base || message.base_digest == 0)
                                   ? MakeBlockList(TogglePlayers(base, message.toggled_players))
                                   : nullptr;
  if (!list) {
    ++counters_.malformed_messages;
    return;
  }
  std::vector<ReceivedList>& versions = lists_[message.speaker_id];
  for (ReceivedList& version : versions) {
    if (version.sender != sender) continue;
    version.expiry_time =
        std::min(version.expiry_time, arrival + kBlockListConfig.replaced_retention);
  }
  versions.push_back({sender, list, arrival + kBlockListConfig.retention});

  EraseExpiredFrames(arrival);
  for (auto waiting = waiting_frames_.begin(); waiting != waiting_frames_.end();) {
    VoiceFrame& frame = waiting->frame;
    if (frame.speaker_id != message.speaker_id || frame.block_list_digest != list->digest) {
      ++waiting;
      continue;
    }
    frame.blocked = list;
    output_.DeliverFrame(arrival, frame);
    waiting = waiting_frames_.erase(waiting);
  }
  DeliverReadyWatermarks(arrival);
}

void BlockListReceiver::DeliverFrame(TimePoint arrival, VoiceFrame& frame) {
  if (frame.block_list_digest != 0)
    frame.blocked = FindList(frame.speaker_id, frame.block_list_digest);
  if (frame.block_list_digest == 0 || frame.blocked) return output_.DeliverFrame(arrival, frame);
  waiting_frames_.push_back({arrival + kBlockListConfig.max_reordering, frame,
                             Bytes(frame.payload.begin(), frame.payload.end())});
  waiting_frames_.back().frame.payload = waiting_frames_.back().payload;
  EraseExpiredFrames(arrival);
}

void BlockListReceiver::DeliverWatermark(TimePoint arrival, Watermark watermark) {
  waiting_watermarks_.emplace_back(arrival, std::move(watermark));
  DeliverReadyWatermarks(arrival);
}

void BlockListReceiver::DropWatermarks(NodeId source) {
  waiting_watermarks_.remove_if([&](const auto& entry) { return entry.second.source == source; });
}

void BlockListReceiver::DeliverReadyWatermarks(TimePoint now) {
  std::vector<NodeId> waiting_sources;
  for (auto entry = waiting_watermarks_.begin(); entry != waiting_watermarks_.end();) {
    auto& [arrival, watermark] = *entry;
    bool lacks_list = false;
    for (PublishedRun& run : watermark.runs) {
      if (run.block_list_digest == 0 || run.blocked) continue;
      run.blocked = FindList(run.speaker_id, run.block_list_digest);
      lacks_list |= !run.blocked;
    }
    if ((lacks_list && now < arrival + kBlockListConfig.max_watermark_wait) ||
        std::ranges::count(waiting_sources, watermark.source) > 0) {
      waiting_sources.push_back(watermark.source);
      ++entry;
    } else {
      output_.DeliverWatermark(arrival, std::move(watermark));
      entry = waiting_watermarks_.erase(entry);
    }
  }
}

void BlockListReceiver::EraseExpiredEntries(TimePoint now) {
  for (auto& [speaker_id, versions] : lists_)
    std::erase_if(versions,
                  [&](const ReceivedList& version) { return now >= version.expiry_time; });
  absl::erase_if(lists_, [](const auto& entry) { return entry.second.empty(); });
  EraseExpiredFrames(now);
}

SharedBlockList BlockListReceiver::FindList(PlayerId speaker_id, uint64_t digest) const {
  const auto entry = lists_.find(speaker_id);
  if (entry == lists_.end()) return nullptr;
  for (const ReceivedList& version : entry->second) {
    if (version.list->digest == digest) return version.list;
  }
  return nullptr;
}

void BlockListReceiver::EraseExpiredFrames(TimePoint now) {
  while (waiting_frames_.size() > kBlockListConfig.max_waiting_frames ||
         (!waiting_frames_.empty() && now >= waiting_frames_.front().expiry_time)) {
    waiting_frames_.pop_front();
    ++counters_.expired_frames;
  }
}

}  // namespace localemix
