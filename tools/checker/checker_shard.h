#pragma once

#include <filesystem>
#include <memory>

#include "checker/evidence.h"
#include "checker/run_setup.h"

namespace localemix {

// Checks the evidence of a subset of the players as it arrives, and reduces it to run-length
// encoded histories for JudgeRun. All evidence of one player ID goes to one shard, each kind in
// time order. Not thread-safe; shards share nothing mutable.
class CheckerShard {
 public:
  // `setup` outlives the shard. A non-empty `spool_path` receives the evidence, for WriteRecord.
  explicit CheckerShard(const RunSetup& setup, const std::filesystem::path& spool_path = {});
  ~CheckerShard();

  void AddEvidence(const CapturedFrame& frame);
  void AddEvidence(const DroppedUplink& uplink);
  void AddEvidence(const SentEmission& emission);
  void AddEvidence(const PlayedMix& mix);
  void AddEvidence(const DroppedMix& mix);
  void AddEvidence(const ReceivedNotice& notice);
  void AddEvidence(const SentChannelFrame& frame);
  void AddEvidence(const PlayedChannelFrame& frame);
  void AddEvidence(const ReceivedChannelNotice& notice);
  void AddEvidence(const OwnerSample& sample);
  void AddEvidence(const FailoverGrant& grant);
  void AddEvidence(const JoinRefusal& refusal);
  void AddEvidence(const PlannedUplinks& plan);
  void AddEvidence(const SentRelease& release);
  void AddEvidence(const DisclosedSpeaker& disclosure);
  void AddEvidence(const EpochEvent& event);
  void AddEvidence(const ServedEpoch& sample);  // Keeps one of each mixer in each second.

  // Closes the spool and returns the serialized result, an element of RunEvidence::shard_results.
  Result<Bytes> FinishShard();

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace localemix
