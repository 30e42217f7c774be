#pragma once

#include <deque>

#include "base/clock_origin.h"
#include "controller/admin_command.h"
#include "controller/backup_scheduler.h"
#include "controller/epoch_survey.h"

namespace localemix {

// Turns admin commands into proposals, and answers each exactly once. A command whose idempotency
// key has a receipt in the map succeeds without a commit. A command is rejected only from a map
// that includes every change committed before its submission, since this leader may be deposed.
class CommandQueue {
 public:
  static constexpr size_t kMaxQueuedCommandCount = 4096;

  // `initial_map` has the sites and members that apply while `map` is empty.
  CommandQueue(NodeId node_id, ClockOrigin clock_origin, const MapChange& initial_map,
               Digest deployment_id, const LocaleMap& map, MapLog& log, const EpochSurvey& survey,
               BackupScheduler& backups)
      : node_id_(node_id),
        clock_origin_(std::move(clock_origin)),
        initial_map_(initial_map),
        deployment_id_(deployment_id),
        map_(map),
        log_(log),
        survey_(survey),
        backups_(backups) {}

  void SubmitCommand(TimePoint now, AdminCommand command, std::optional<IdempotencyKey> key,
                     CommandCallback callback);
  void SubmitRead(TimePoint now, CommandCallback callback);
  // Answers the completed reads, and the commands that cannot succeed or have timed out.
  void Poll(TimePoint now, bool is_leader);
  // Proposes the next commands, if there are any. Requires !log.HasProposal().
  void ProposeCommands();
  // True while a restore saves the map. Any other commit would make it save the map again.
  bool IsPreparingRestore() const;

 private:
  struct Request {
    TimePoint deadline;
    CommandCallback callback;
  };
  struct QueuedCommand {
    AdminCommand command;
    std::optional<CommandReceipt> receipt;
    Request request;
    uint64_t read_number = 0;  // Of a read that started after the submission, if one is requested.
    bool is_saving_maps = false;
  };
  struct QueuedRead {
    uint64_t read_number = 0;
    Request request;
  };

  std::optional<CommandError> CheckAdmission(TimePoint now, const QueuedCommand& queued,
                                             bool is_leader) const;
  // True if `command` proceeds without a leader, so that mixers that are gone can be replaced.
  bool ReplacesSilentMixers(TimePoint now, const AdminCommand& command) const;
  std::string DescribeSilentMixers() const;
  // The sites and members that `command` keeps instead of the map's, if any.
  MapChange SelectRetainedServers(const AdminCommand& command) const;
  // True while only a restore or the initial map can be committed.
  bool LacksMap() const;
  // False while the first command waits for the read that confirms its rejection.
  bool CanPlanFirstCommand() const;
  // Answers the first command, adds its request to `proposed_`, or leaves it to wait for a read.
  std::optional<MapChange> PlanFirstCommand();
  MapChange PlanSanctionBatch();
  // The map's receipt for the idempotency key of the first command, or null.
  const CommandReceipt* FindFirstReceipt() const;
  void ProposeRestore();
  MapLog::ProposalCallback MakeProposalCallback(std::string replaced_map_file);

  const NodeId node_id_;
  const ClockOrigin clock_origin_;
  const MapChange& initial_map_;
  const Digest deployment_id_;
  const LocaleMap& map_;
  MapLog& log_;
  const EpochSurvey& survey_;
  BackupScheduler& backups_;
  std::deque<QueuedCommand> commands_;
  std::deque<Request> proposed_;
  std::deque<QueuedRead> reads_;
  bool are_reads_verified_ = false;  // At the last Poll.
};

}  // namespace localemix
