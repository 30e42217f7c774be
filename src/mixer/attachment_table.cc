#include "mixer/attachment_table.h"

#include <algorithm>

#include "base/prefetch.h"

namespace localemix {

Attachment& AttachmentTable::InsertAttachment(Attachment attachment) {
  if (free_indexes_.empty()) {
    free_indexes_.push_back(slots_.size());
    slots_.emplace_back();
  }
  attachment.index = free_indexes_.back();
  free_indexes_.pop_back();
  std::unique_ptr<Attachment>& slot = slots_[attachment.index];
  slot = std::make_unique<Attachment>(std::move(attachment));
  by_connection_.emplace(slot->connection_id, slot.get());
  by_player_[slot->identity.player_id].push_back(slot.get());
  return *slot;
}

void AttachmentTable::EraseAttachment(Attachment& attachment) {
  PlayerAttachments& siblings = by_player_.at(attachment.identity.player_id);
  siblings.erase(std::find(siblings.begin(), siblings.end(), &attachment));
  if (siblings.empty()) by_player_.erase(attachment.identity.player_id);
  by_connection_.erase(attachment.connection_id);
  free_indexes_.push_back(attachment.index);
  slots_[attachment.index].reset();
}

Attachment* AttachmentTable::FindAttachment(ConnectionId connection_id) const {
  const auto entry = by_connection_.find(connection_id);
  return entry != by_connection_.end() ? entry->second : nullptr;
}

AttachmentTable::PlayerAttachments AttachmentTable::FindPlayerAttachments(
    PlayerId player_id) const {
  const auto entry = by_player_.find(player_id);
  return entry != by_player_.end() ? entry->second : PlayerAttachments{};
}

void AttachmentTable::ScheduleService(Attachment& attachment, TimePoint time) {
  if (time >= attachment.service_time) return;
  attachment.service_time = time;
  timers_.emplace(time, attachment.index);
}

Attachment* AttachmentTable::PopDueAttachment(TimePoint now) {
  while (GetNextServiceTime() <= now) {
    const auto [time, index] = timers_.top();
    timers_.pop();
    if (!timers_.empty() && slots_[timers_.top().second])
      PrefetchObject(*slots_[timers_.top().second]);
    Attachment* attachment = slots_[index].get();
    if (attachment == nullptr || attachment->service_time != time) continue;
    attachment->service_time = kDistantFuture;
    return attachment;
  }
  return nullptr;
}

}  // namespace localemix
