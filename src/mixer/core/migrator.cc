#include "mixer/core/migrator.h"

namespace localemix {
namespace {

// A transfer costs both cores time for each nearby speaker. The target has the larger part, because
// the listener's first mixes compare each frame with its cursor: about 2 us for each speaker.
constexpr int kMaxExportsPerPoll = 32;
constexpr int kMaxImportsPerPoll = 4;
constexpr Duration kCrowdImportInterval = 200ms;

}  // namespace

void Migrator::StartMigration(const Attachment& attachment, const MigrationOrder& order) {
  outgoing_.push_back({attachment.connection_id, attachment.attachment_id, order, clock_.now});
}

void Migrator::TransferDueAttachments(const std::shared_ptr<const MixerView>& view) {
  CoreMask targets = 0;
  int listener_count = 0;
  std::erase_if(outgoing_, [&](const Outgoing& migration) {
    Attachment* attachment = attachments_.FindAttachment(migration.connection_id);
    if (attachment == nullptr || attachment->attachment_id != migration.attachment_id) return true;
    if (!IsTransferDue(*attachment, migration)) return false;
    if (attachment->emission.is_mixing) {
      std::atomic<int>& quota = exchange_.GetProgress(migration.order.target).import_quota;
      if (listener_count == kMaxExportsPerPoll || quota <= 0 || --quota < 0) return false;
      ++listener_count;
    }
    AttachmentTransfer transfer{.view = view};
    if (attachment->emission.is_mixing)
      transfer.listener = leases_.ExportListener(*attachment, migration.order.target);
    uplinks_.DetachAttachment(*attachment);
    transfer.attachment = attachments_.ExtractAttachment(*attachment);
    exchange_.PostEvent(clock_.now, migration.order.target, std::move(transfer));
    targets |= ToCoreMask(migration.order.target);
    return true;
  });
  exchange_.WakeCores(targets);
}

bool Migrator::IsTransferDue(const Attachment& attachment, const Outgoing& migration) {
  if (attachment.role == AttachmentRole::kListener &&
      !leases_.IsMigrationDue(attachment, migration.start_time, migration.order.deadline))
    return false;
  if (attachment.role == AttachmentRole::kStandby &&
      clock_.now < migration.start_time + kMaxFrameWait)
    return false;
  // A stalled target would interrupt the attachment.
  const TimePoint target_time = exchange_.GetProgress(migration.order.target).service_time;
  return clock_.now < target_time + kFrameDuration;
}

void Migrator::RenewImportQuota(bool is_behind, bool has_large_crowd) {
  const int crowd_quota = clock_.now >= import_time_ + kCrowdImportInterval ? 1 : 0;
  const int quota = has_large_crowd ? crowd_quota : kMaxImportsPerPoll;
  exchange_.GetProgress(core_).import_quota = is_behind ? 0 : quota;
}

void Migrator::ExpectAttachment(const MigrationNotice& notice) {
  frames_.ReplaceCells(incoming_[notice.connection_id].cells, notice.cells);
}

void Migrator::DeferCommand(AttachmentCommand command) {
  const auto entry = incoming_.find(command.connection_id);
  if (entry != incoming_.end()) entry->second.commands.push_back(std::move(command));
}

std::vector<AttachmentCommand> Migrator::AdoptAttachment(AttachmentTransfer& transfer) {
  Attachment& attachment = attachments_.InsertAttachment(std::move(transfer.attachment));
  attachment.link.GetChannel().SetCoreIndex(core_);
  // Uplinks pass through the control until the client has this core's index.
  if (!attachment.emission.is_mixing) attachment.reply_time = clock_.now;
  if (transfer.listener) {
    leases_.ImportListener(attachment, *transfer.listener);
    import_time_ = clock_.now;
  }
  uplinks_.AttachAttachment(attachment);
  attachments_.RequestService(attachment);
  requests_.AddRequest(MigrationEnd{attachment.connection_id});
  return std::move(incoming_[attachment.connection_id].commands);
}

void Migrator::EndMigration(ConnectionId connection_id) {
  if (auto entry = incoming_.extract(connection_id)) frames_.ReplaceCells(entry.mapped().cells, {});
}

}  // namespace localemix
