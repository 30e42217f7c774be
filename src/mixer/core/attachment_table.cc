#include "mixer/core/attachment_table.h"

namespace localemix {

Attachment& AttachmentTable::InsertAttachment(std::unique_ptr<Attachment> attachment) {
  if (free_indexes_.empty()) {
    free_indexes_.push_back(attachments_.size());
    attachments_.emplace_back();
  }
  const uint32_t index = attachment->index = free_indexes_.back();
  free_indexes_.pop_back();
  by_connection_.emplace(attachment->connection_id, attachment.get());
  attachments_[index] = std::move(attachment);
  return *attachments_[index];
}

std::unique_ptr<Attachment> AttachmentTable::ExtractAttachment(const Attachment& attachment) {
  timers_.CancelTimer(attachment.index);
  by_connection_.erase(attachment.connection_id);
  free_indexes_.push_back(attachment.index);
  return std::move(attachments_[attachment.index]);
}

}  // namespace localemix
