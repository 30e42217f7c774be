#pragma once

// The changes that a run with faults makes to the map and the membership, so that the checker can
// look for lost ones. They name only players and mixers that do not take part in the run.

#include "checker/run_evidence.h"
#include "controller/admin_command.h"

namespace localemix {

inline constexpr Duration kMapWriteInterval = 250ms;

// Creates the commands and records their outcomes. Not thread-safe.
class MapWriteLog {
 public:
  struct PendingWrite {
    size_t index = 0;
    AdminCommand command;
  };

  // Spare mixers belong to the site `site_name`.
  explicit MapWriteLog(std::string site_name) : site_name_(std::move(site_name)) {}

  // Most commands mute a player. The others add a spare mixer, or remove an earlier one.
  PendingWrite StartWrite(Duration time);
  void AcknowledgeWrite(size_t index, Duration time, NodeId controller_id, MapVersion version);

  // The result of the linearizable read after the run.
  void RecordFinalRead(Duration time, NodeId controller_id, MapVersion version,
                       std::span<const NodeId> members, std::span<const PlayerId> muted_players);

  void AppendEvidence(RunEvidence& evidence) const;

 private:
  std::string site_name_;
  std::vector<MapWrite> writes_;
  std::vector<EpochEvent> epoch_events_;
  std::map<std::string, std::string> final_values_;
};

}  // namespace localemix
