#include "mixer/control/attachment_registry.h"

#include "routing/interest_table.h"

namespace localemix {

AttachmentRecord& AttachmentRegistry::InsertRecord(const AttachmentRecord& record) {
  AttachmentRecord& inserted = by_connection_.emplace(record.connection_id, record).first->second;
  if (free_indexes_.empty()) {
    free_indexes_.push_back(positions_.size());
    positions_.emplace_back();
  }
  inserted.index = free_indexes_.back();
  free_indexes_.pop_back();
  positions_[inserted.index] = records_.size();
  records_.push_back(&inserted);
  by_player_[inserted.identity.player_id].push_back(&inserted);
  AddToCore(inserted.core = policy_->SelectCore(inserted));
  return inserted;
}

void AttachmentRegistry::PostAttachment(const AttachmentRecord& record,
                                        std::unique_ptr<Attachment> attachment) {
  attachment->player_index = record.index;
  attachment->link.GetChannel().SetCoreIndex(record.core);
  events_.AddUrgentEvent(record.core, std::move(attachment));
}

void AttachmentRegistry::EraseRecord(AttachmentRecord& record) {
  if (record.target_core) FinishMigration(record);
  RemoveFromCore(record.core);
  PlayerRecords& siblings = by_player_.at(record.identity.player_id);
  siblings.erase(std::ranges::find(siblings, &record));
  if (siblings.empty()) by_player_.erase(record.identity.player_id);
  const size_t position = positions_[records_.back()->index] = positions_[record.index];
  records_[position] = records_.back();
  records_.pop_back();
  free_indexes_.push_back(record.index);
  by_connection_.erase(by_connection_.find(record.connection_id));
}

void AttachmentRegistry::UpdateRecord(AttachmentRecord& record, const PlayerUpdate& update) {
  record.role = update.role;
  record.region = LocateRegion(update.pose.instance, update.pose.pose.position);
  record.subscription_number = update.subscription_number;
  record.selected_cells = NeedsFrames(update.role, update.is_distant)
                              ? MakeSubscriptionBox(update.pose, view_.GetHearingRange())
                              : CellBox{};
  if (record.target_core) {
    events_.AddUrgentEvent(*record.target_core,
                           MigrationNotice{record.connection_id, record.selected_cells});
  }
}

AttachmentRecord* AttachmentRegistry::FindRecord(ConnectionId connection_id) {
  const auto entry = by_connection_.find(connection_id);
  return entry != by_connection_.end() ? &entry->second : nullptr;
}

AttachmentRegistry::PlayerRecords AttachmentRegistry::FindPlayerRecords(PlayerId player_id) const {
  const auto entry = by_player_.find(player_id);
  return entry != by_player_.end() ? entry->second : PlayerRecords{};
}

void AttachmentRegistry::SendCommand(AttachmentRecord& record, AttachmentCommand::Body body) {
  AttachmentCommand command{record.connection_id, ++record.command_count, std::move(body)};
  if (record.target_core) events_.AddUrgentEvent(*record.target_core, command);
  events_.AddUrgentEvent(record.core, std::move(command));
}

void AttachmentRegistry::SendCommand(ConnectionId connection_id, AttachmentCommand::Body body) {
  if (AttachmentRecord* record = FindRecord(connection_id)) SendCommand(*record, std::move(body));
}

void AttachmentRegistry::BalanceCores(std::span<const double> utilizations) {
  for (const auto& [id, order] : policy_->PlanMigrations(clock_.now, records_, utilizations)) {
    AttachmentRecord& record = GetRecord(id);
    if (record.target_core || record.core == order.target) continue;
    AddToCore(order.target);
    events_.AddUrgentEvent(order.target, MigrationNotice{id, record.selected_cells});
    SendCommand(record, order);
    record.target_core = order.target;
  }
  // An empty core still checks the completeness of the listeners that have left it.
  ForEachCore(exchange_.GetActiveCores() & ~ToCoreMask(kFirstCore), [&](CoreIndex index) {
    const Core& core = cores_[index];
    const TimePoint service_time = exchange_.GetProgress(index).service_time;
    if (core.attachment_count == 0 && service_time > core.removal_time + 2 * kEvidenceTimeout)
      exchange_.DeactivateCore(index);
  });
}

void AttachmentRegistry::FinishMigration(AttachmentRecord& record) {
  RemoveFromCore(record.core);
  record.core = std::exchange(record.target_core, std::nullopt).value();
  events_.AddUrgentEvent(record.core, MigrationEnd{record.connection_id});
}

void AttachmentRegistry::AddToCore(CoreIndex core) {
  ++cores_[core].attachment_count;
  if ((exchange_.GetActiveCores() & ToCoreMask(core)) != 0) return;
  exchange_.ActivateCore(clock_.now, core);
  events_.AddUrgentEvent(core, std::make_shared<const MixerView>(view_));
}

void AttachmentRegistry::RemoveFromCore(CoreIndex core) {
  --cores_[core].attachment_count;
  cores_[core].removal_time = clock_.now;
}

}  // namespace localemix
