#include "controller/command_queue.h"

#include <fmt/core.h>

#include <set>

#include "controller/backup_merge.h"
#include "controller/command_planner.h"
#include "controller/map_maintainer.h"

namespace localemix {
namespace {

template <typename T>
T TakeFirst(std::deque<T>& queue) {
  T first = std::move(queue.front());
  queue.pop_front();
  return first;
}

template <typename Record>
void AppendChange(TableChange<Record>& batch, const TableChange<Record>& change) {
  batch.removed.insert(batch.removed.end(), change.removed.begin(), change.removed.end());
  batch.upserted.insert(batch.upserted.end(), change.upserted.begin(), change.upserted.end());
}

CommandResult MakeUnknownOutcome(std::string_view cause) {
  return MakeCommandError(CommandErrorCode::kUnknownOutcome,
                          fmt::format("{}: the change may or may not take effect, and is safe to "
                                      "repeat with the same idempotency key",
                                      cause));
}

}  // namespace

void CommandQueue::SubmitCommand(TimePoint now, AdminCommand command,
                                 std::optional<IdempotencyKey> key, CommandCallback callback) {
  const auto* restore = std::get_if<RestoreMap>(&command);
  const size_t size = restore == nullptr ? 0 : GetSerializedSize(restore->configuration);
  // A repeated restore would erase every later change, so its receipt never expires.
  const UnixTime retained_until = restore == nullptr
                                      ? clock_origin_.ToUnixTime(now) + kRetention.receipt
                                      : UnixTime{kDistantFuture.time_since_epoch()};
  std::optional<CommandReceipt> receipt;
  if (key) receipt = {key->id, key->request_digest, retained_until};
  commands_.push_back(
      {std::move(command), receipt, {now + GetCommandTimeout(size), std::move(callback)}});
}

void CommandQueue::SubmitRead(TimePoint now, CommandCallback callback) {
  reads_.push_back({log_.RequestRead(), {now + GetCommandTimeout(0), std::move(callback)}});
}

void CommandQueue::Poll(TimePoint now, bool is_leader) {
  // The survey may reveal epochs that the store has lost. An empty map answers no query.
  const bool is_verified = map_.GetEpoch() == kNoEpoch || survey_.HasHeardMixers();
  // Only a read that starts after the survey compares the store with the surveyed epochs.
  if (is_verified && !are_reads_verified_ && log_.GetHighestSeenEpoch() > map_.GetEpoch()) {
    for (QueuedRead& read : reads_) read.read_number = log_.RequestRead();
  }
  are_reads_verified_ = is_verified;
  while (is_verified && !reads_.empty() && log_.HasCompletedRead(reads_.front().read_number)) {
    TakeFirst(reads_).request.callback(CommandOutcome{map_.GetVersion()});
  }
  while (!reads_.empty() && now >= reads_.front().request.deadline) {
    std::string cause = log_.GetStoreError();
    if (cause.empty() && !is_verified) cause = DescribeSilentMixers();
    TakeFirst(reads_).request.callback(
        MakeCommandError(CommandErrorCode::kUnavailable, "the read timed out: " + cause));
  }
  while (!proposed_.empty() && now >= proposed_.front().deadline) {
    const std::string error = log_.GetStoreError();
    TakeFirst(proposed_).callback(MakeUnknownOutcome(
        error.empty() ? "the map store did not confirm the commit in time" : error));
  }
  while (!commands_.empty()) {
    const std::optional<CommandError> error = CheckAdmission(now, commands_.front(), is_leader);
    if (!error) break;
    TakeFirst(commands_).request.callback(tl::make_unexpected(*error));
  }
}

std::optional<CommandError> CommandQueue::CheckAdmission(TimePoint now, const QueuedCommand& queued,
                                                         bool is_leader) const {
  const bool repairs_store = LacksMap() && std::holds_alternative<RestoreMap>(queued.command);
  if (const std::string error = log_.GetStoreError(); !error.empty() && !repairs_store) {
    return CommandError{CommandErrorCode::kUnavailable, "the change is refused because " + error};
  }
  const bool replaces_mixers = ReplacesSilentMixers(now, queued.command);
  if (!survey_.HasHeardMixers() && !replaces_mixers) {
    return CommandError{CommandErrorCode::kUnavailable,
                        "the change is refused because " + DescribeSilentMixers()};
  }
  if (!is_leader && !repairs_store && !replaces_mixers) {
    return CommandError{CommandErrorCode::kNotLeader,
                        fmt::format("controller {} is not leading; the map names controller {}",
                                    ToInteger(node_id_), ToInteger(map_.GetLeader()))};
  }
  if (now >= queued.request.deadline || commands_.size() > kMaxQueuedCommandCount) {
    return CommandError{CommandErrorCode::kUnavailable,
                        fmt::format("the change is refused because {} commands are waiting for "
                                    "the map store",
                                    commands_.size())};
  }
  return std::nullopt;
}

bool CommandQueue::ReplacesSilentMixers(TimePoint now, const AdminCommand& command) const {
  if (!survey_.HasTimedOut(now)) return false;
  if (map_.GetEpoch() == kNoEpoch) {
    // A silent mixer's map may have members that the backup lacks.
    const auto* restore = std::get_if<RestoreMap>(&command);
    return restore != nullptr && restore->are_mixers_gone;
  }
  // `cluster add-mixer` first adds the mixer's site.
  if (const auto* site = std::get_if<AddSite>(&command)) {
    return FindSiteByName(map_, site->name) != nullptr;
  }
  return std::holds_alternative<PutMember>(command) ||
         std::holds_alternative<RemoveMember>(command) ||
         std::holds_alternative<RestoreMap>(command);
}

std::string CommandQueue::DescribeSilentMixers() const {
  return fmt::format("{} controller {} since its start. Start one or, if all are gone, {}",
                     kNoMixerAnswerText, ToInteger(node_id_),
                     map_.GetEpoch() == kNoEpoch ? "restore with mixers_gone=true (--mixers-gone)"
                                                 : "remove them from the map");
}

MapChange CommandQueue::SelectRetainedServers(const AdminCommand& command) const {
  const auto* restore = std::get_if<RestoreMap>(&command);
  if (restore == nullptr) return {};
  const MapChange& backup = restore->configuration;
  const bool has_lost_backup_epoch = backup.history &&
                                     backup.history->deployment_id == deployment_id_ &&
                                     !map_.GetHistory().IncludesHistory(*backup.history);
  if (map_.GetEpoch() != kNoEpoch) {
    if (!has_lost_backup_epoch) return {};
    return RecoverLostServers(initial_map_, map_.ExportServers(), survey_.ListRunningServers(),
                              backup);
  }
  // In a new deployment, no server has seen an epoch, and the configuration is current.
  if (log_.GetHighestSeenEpoch() == kNoEpoch && !restore->are_mixers_gone &&
      !has_lost_backup_epoch) {
    return initial_map_;
  }
  return ReconstructServers(initial_map_, survey_.ListRunningServers(), backup);
}

bool CommandQueue::LacksMap() const {
  return log_.IsRolledBack() || (log_.IsSynchronized() && map_.GetEpoch() == kNoEpoch);
}

bool CommandQueue::CanPlanFirstCommand() const {
  return !commands_.empty() &&
         (log_.IsRolledBack() || log_.HasCompletedRead(commands_.front().read_number));
}

bool CommandQueue::IsPreparingRestore() const {
  return !commands_.empty() && commands_.front().is_saving_maps;
}

void CommandQueue::ProposeCommands() {
  if (!CanPlanFirstCommand()) return;
  const AdminCommand& command = commands_.front().command;
  if (std::holds_alternative<RestoreMap>(command)) return ProposeRestore();
  std::optional<MapChange> change =
      std::holds_alternative<UpdateSanction>(command) ? PlanSanctionBatch() : PlanFirstCommand();
  if (!change || proposed_.empty()) return;
  log_.ProposeDelta(map_.MakeDelta(std::move(*change)), MakeProposalCallback({}));
}

MapLog::ProposalCallback CommandQueue::MakeProposalCallback(std::string replaced_map_file) {
  return [this, file = std::move(replaced_map_file)](bool is_committed) {
    const CommandResult result = is_committed
                                     ? CommandOutcome{map_.GetVersion(), file}
                                     : MakeUnknownOutcome("leadership changed during the commit");
    while (!proposed_.empty()) TakeFirst(proposed_).callback(result);
  };
}

void CommandQueue::ProposeRestore() {
  // Another server's map may have members that the local one lacks.
  if (LacksMap() && (!survey_.HasNewestReachableMap() || log_.HasUnreadRollback())) return;
  std::string replaced_map_file;
  if (FindFirstReceipt() == nullptr) {
    commands_.front().is_saving_maps = true;
    const std::optional<Result<std::string>> file = backups_.SaveReplacedMaps();
    if (!file) return;
    if (!*file) {
      return TakeFirst(commands_).request.callback(MakeCommandError(
          CommandErrorCode::kUnavailable,
          fmt::format("the restore is refused because controller {} cannot save the map that it "
                      "would replace: {}",
                      ToInteger(node_id_), file->error())));
    }
    replaced_map_file = **file;
  }
  std::optional<MapChange> change = PlanFirstCommand();
  if (!change) return;
  change->leader = node_id_;
  AppendChange(change->receipts, {.upserted = map_.GetReceipts().ListRecords()});
  log_.ProposeRestore(std::move(*change), MakeProposalCallback(std::move(replaced_map_file)));
}

MapChange CommandQueue::PlanSanctionBatch() {
  MapChange batch;
  std::set<PlayerId> players;  // A second update of a player must see the result of the first.
  std::set<Digest> keys;
  while (CanPlanFirstCommand()) {
    const std::optional<CommandReceipt>& receipt = commands_.front().receipt;
    if (receipt && !keys.insert(receipt->id).second) break;
    const auto* update = std::get_if<UpdateSanction>(&commands_.front().command);
    if (update == nullptr || !players.insert(update->player_id).second) break;
    if (MayExceedLimit(map_, batch, *update)) break;
    if (const std::optional<MapChange> change = PlanFirstCommand()) {
      AppendChange(batch.sanctions, change->sanctions);
      AppendChange(batch.kicks, change->kicks);
      AppendChange(batch.receipts, change->receipts);
    }
  }
  return batch;
}

const CommandReceipt* CommandQueue::FindFirstReceipt() const {
  const std::optional<CommandReceipt>& receipt = commands_.front().receipt;
  // A store that was rolled back may lack the commit of that receipt.
  return receipt && !log_.IsRolledBack() ? map_.GetReceipts().FindRecord(receipt->id) : nullptr;
}

std::optional<MapChange> CommandQueue::PlanFirstCommand() {
  const CommandReceipt* committed = FindFirstReceipt();
  QueuedCommand queued = TakeFirst(commands_);
  if (committed != nullptr) {
    queued.request.callback(
        committed->request_digest == queued.receipt->request_digest
            ? CommandResult(CommandOutcome{map_.GetVersion()})
            : MakeCommandError(CommandErrorCode::kInvalid,
                               "the idempotency key was already used for another request"));
    return std::nullopt;
  }
  PlannedChange change =
      PlanChange(node_id_, SelectRetainedServers(queued.command), map_, queued.command);
  if (!change && queued.read_number == 0 && !log_.IsRolledBack()) {
    commands_.push_front(std::move(queued));
    const uint64_t read_number = log_.RequestRead();
    for (QueuedCommand& waiting : commands_) {
      if (waiting.read_number == 0) waiting.read_number = read_number;
    }
    return std::nullopt;
  }
  if (!change) {
    queued.request.callback(tl::make_unexpected(change.error()));
    return std::nullopt;
  }
  if (queued.receipt) change->receipts.upserted.push_back(*queued.receipt);
  proposed_.push_back(std::move(queued.request));
  return std::move(*change);
}

}  // namespace localemix
