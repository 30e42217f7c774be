#pragma once

#include <deque>

#include "base/clock_origin.h"
#include "controller/admin_command.h"
#include "controller/map_log.h"

namespace localemix {

// Turns admin commands into proposals, and answers each exactly once. A command whose idempotency
// key has a receipt in the map succeeds without a commit.
class CommandQueue {
 public:
  static constexpr size_t kMaxQueuedCommandCount = 4096;

  CommandQueue(NodeId node_id, ClockOrigin clock_origin, const LocaleMap& map, MapLog& log)
      : node_id_(node_id), clock_origin_(std::move(clock_origin)), map_(map), log_(log) {}

  void SubmitCommand(TimePoint now, AdminCommand command, std::optional<IdempotencyKey> key,
                     CommandCallback callback);
  void SubmitRead(TimePoint now, CommandCallback callback);
  // Answers the completed reads, and the commands that cannot succeed or have timed out.
  void Poll(TimePoint now, bool is_leader);
  // Proposes the next commands, if there are any. Requires !log.HasProposal().
  void ProposeCommands();

 private:
  struct Request {
    TimePoint deadline;
    CommandCallback callback;
  };
  struct QueuedCommand {
    AdminCommand command;
    std::optional<CommandReceipt> receipt;
    Request request;
  };
  struct QueuedRead {
    uint64_t read_number = 0;
    Request request;
  };

  std::optional<CommandError> CheckAdmission(TimePoint now, const QueuedCommand& queued,
                                             bool is_leader) const;
  // Removes the first command, and either answers it or adds its request to `proposed_`.
  std::optional<MapChange> PlanFirstCommand();
  MapChange PlanSanctionBatch();
  std::optional<MapDelta> PlanDelta();

  const NodeId node_id_;
  const ClockOrigin clock_origin_;
  const LocaleMap& map_;
  MapLog& log_;
  std::deque<QueuedCommand> commands_;
  std::deque<Request> proposed_;
  std::deque<QueuedRead> reads_;
};

}  // namespace localemix
