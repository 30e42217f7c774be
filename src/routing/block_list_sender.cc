#include "routing/block_list_sender.h"

#include "base/serialization.h"

namespace localemix {

void BlockListSender::SendBlockList(TimePoint now, const VoiceFrame& frame, NodeId mixer) {
  SentList& sent = peers_[mixer][frame.speaker_id];
  if (now >= sent.refresh_time) sent = {.refresh_time = now + kBlockListConfig.refresh_interval};
  const uint64_t base_digest = sent.list ? sent.list->digest : 0;
  if (base_digest == frame.blocked->digest || now < sent.change_time) return;
  const BlockListMessage message{frame.speaker_id, base_digest,
                                 TogglePlayers(sent.list, frame.blocked->players)};
  network_.SendReliableMessage(mixer, PeerChannel::kBlockList, Serialize(message));
  sent.list = frame.blocked;
  sent.change_time = std::max(sent.change_time, now - kBlockListConfig.change_burst) +
                     std::ssize(message.toggled_players) * kBlockListConfig.change_interval;
}

void BlockListSender::EraseExpiredLists(TimePoint now) {
  for (auto& [peer, lists] : peers_)
    absl::erase_if(lists, [&](const auto& entry) { return now >= entry.second.refresh_time; });
}

}  // namespace localemix
