#include "controller/command_queue.h"

#include <fmt/core.h>

#include <set>

#include "controller/command_planner.h"

namespace localemix {
namespace {

template <typename T>
T TakeFirst(std::deque<T>& queue) {
  T first = std::move(queue.front());
  queue.pop_front();
  return first;
}

template <typename T>
void AppendElements(std::vector<T>& destination, const std::vector<T>& source) {
  destination.insert(destination.end(), source.begin(), source.end());
}

CommandResult MakeUnknownOutcome(std::string_view cause) {
  return MakeCommandError(
      CommandErrorCode::kUnknownOutcome,
      fmt::format("{}: the change may or may not take effect, and is safe to repeat", cause));
}

}  // namespace

void CommandQueue::SubmitCommand(TimePoint now, AdminCommand command, CommandCallback callback) {
  commands_.push_back({std::move(command), {now + kTimeout, std::move(callback)}});
}

void CommandQueue::SubmitRead(TimePoint now, CommandCallback callback) {
  reads_.push_back({log_.RequestRead(), {now + kTimeout, std::move(callback)}});
}

void CommandQueue::Poll(TimePoint now, bool is_leader) {
  while (!reads_.empty() && log_.HasCompletedRead(reads_.front().read_number)) {
    TakeFirst(reads_).request.callback(map_.GetVersion());
  }
  while (!reads_.empty() && now >= reads_.front().request.deadline) {
    TakeFirst(reads_).request.callback(MakeCommandError(
        CommandErrorCode::kUnavailable, "the read timed out: " + log_.GetStoreError()));
  }
  while (!proposed_.empty() && now >= proposed_.front().deadline) {
    TakeFirst(proposed_).callback(MakeUnknownOutcome("no quorum confirmed the commit in time"));
  }
  while (!commands_.empty()) {
    const std::optional<CommandError> error = CheckAdmission(now, commands_.front(), is_leader);
    if (!error) break;
    TakeFirst(commands_).request.callback(tl::make_unexpected(*error));
  }
}

std::optional<CommandError> CommandQueue::CheckAdmission(TimePoint now, const QueuedCommand& queued,
                                                         bool is_leader) const {
  const bool repairs_store =
      log_.IsRolledBack() && std::holds_alternative<RestoreMap>(queued.command);
  if (const std::string error = log_.GetStoreError(); !error.empty() && !repairs_store) {
    return CommandError{CommandErrorCode::kUnavailable, "the change is refused because " + error};
  }
  if (!is_leader && !repairs_store) {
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

void CommandQueue::ProposeCommands() {
  std::optional<MapDelta> delta = commands_.empty() ? std::nullopt : PlanDelta();
  if (!delta) return;
  log_.ProposeDelta(std::move(*delta), [this](bool is_committed) {
    const CommandResult result = is_committed
                                     ? map_.GetVersion()
                                     : MakeUnknownOutcome("leadership changed during the commit");
    while (!proposed_.empty()) TakeFirst(proposed_).callback(result);
  });
}

std::optional<MapDelta> CommandQueue::PlanDelta() {
  const AdminCommand& command = commands_.front().command;
  if (std::holds_alternative<UpdateSanction>(command)) {
    MapChange batch = PlanSanctionBatch();
    if (proposed_.empty()) return std::nullopt;
    return map_.MakeDelta(std::move(batch));
  }

  std::optional<Epoch> restored_epoch;
  if (const auto* restore = std::get_if<RestoreMap>(&command)) {
    restored_epoch = log_.SelectUnusedEpoch(restore->time);
  }
  std::optional<MapChange> change = PlanFirstCommand();
  if (!change) return std::nullopt;
  if (!restored_epoch) return map_.MakeDelta(std::move(*change));
  change->leader = node_id_;
  return MapDelta{.epoch = *restored_epoch, .change = std::move(*change)};
}

MapChange CommandQueue::PlanSanctionBatch() {
  MapChange batch;
  std::set<PlayerId> players;  // A second update of a player must see the result of the first.
  while (!commands_.empty()) {
    const auto* update = std::get_if<UpdateSanction>(&commands_.front().command);
    if (update == nullptr || !players.insert(update->player_id).second) break;
    if (const std::optional<MapChange> change = PlanFirstCommand()) {
      AppendElements(batch.sanctions.removed, change->sanctions.removed);
      AppendElements(batch.sanctions.upserted, change->sanctions.upserted);
    }
  }
  return batch;
}

std::optional<MapChange> CommandQueue::PlanFirstCommand() {
  QueuedCommand queued = TakeFirst(commands_);
  PlannedChange change = PlanChange(node_id_, map_, queued.command);
  if (!change) {
    queued.request.callback(tl::make_unexpected(change.error()));
    return std::nullopt;
  }
  proposed_.push_back(std::move(queued.request));
  return std::move(*change);
}

}  // namespace localemix
