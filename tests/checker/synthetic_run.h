#pragma once

#include <gmock/gmock.h>

#include <filesystem>
#include <nlohmann/json.hpp>

#include "checker/interval.h"
#include "checker/judge.h"

namespace localemix {

// Generates the evidence of a faultless system for a trace. A test edits the trace, calls
// GenerateEvidence, plants a fault in the evidence, and reads the verdict.
//
// The cities lie on a line, with one-way delays: West -30 ms- East -70 ms- Far. Mixers 1 and 2 are
// in West, and mixer 3 is in East. Mixer 1 holds every lease. At first, kSpeaker talks throughout
// the run from 10 m to the right of kListener, and both are in West.
class SyntheticRun : public testing::Test {
 protected:
  using Clauses = std::map<std::string, uint64_t>;  // Counts by "violation/clause".

  static constexpr PlayerId kListener{1};
  static constexpr PlayerId kSpeaker{2};
  static constexpr Duration kEndTime = 12s;
  static constexpr Duration kMixAge = 40ms;  // From a frame's capture until its mix.
  static constexpr Interval kWholeRun{0s, kEndTime};

  SyntheticRun();

  TracePlayer& AddPlayer(Vector3 position, std::vector<TalkSpurt> spurts = {{0s, kEndTime}});
  TracePlayer& GetPlayer(PlayerId id) { return trace.players[ToInteger(id) - 1]; }
  void GenerateEvidence();

  // The following edit the evidence of kListener unless they take a player.
  PlayedMix& GetMix(Duration capture_time);
  void RemoveFrames(Interval capture_times, PlayerId speaker_id = kSpeaker);
  void RemoveEmissions(Interval send_times, PlayerId listener_id = kListener);
  void MoveLease(Duration time, uint32_t mixer_id, PlayerId listener_id = kListener);
  // Sets the mouth-to-ear delay, 50 ms at first, of the frames captured from `start` on.
  void SetDelay(Duration delay, Duration start = -1s, PlayerId listener_id = kListener);
  Notice& AddNotice(NoticeReason reason, Interval capture_times,
                    std::optional<PlayerId> speaker_id = kSpeaker);
  void FireFault(Duration time, FaultAction action, uint32_t node_id);

  // Feeds odd and even players to two shards, and returns the merged report.
  RunReport JudgeEvidence();
  static Clauses ListClauses(const RunReport& report);
  Clauses FindViolations() { return ListClauses(JudgeEvidence()); }
  double GetMetric(const std::string& key) { return JudgeEvidence().at(key); }

  Trace trace;
  LatencyMatrix matrix{{"West", "East", "Far"}};
  RunSetup setup;
  RunEvidence evidence;
  std::array<std::filesystem::path, 2> spool_paths;

  std::vector<CapturedFrame> frames;
  std::vector<DroppedUplink> dropped_uplinks;
  std::vector<SentEmission> emissions;
  std::vector<PlayedMix> mixes;
  std::vector<DroppedMix> dropped_mixes;
  std::vector<ReceivedNotice> notices;
  std::vector<SentChannelFrame> sent_channel_frames;
  std::vector<PlayedChannelFrame> played_channel_frames;
  std::vector<ReceivedChannelNotice> channel_notices;
  std::vector<OwnerSample> owner_samples;
  std::vector<FailoverGrant> failover_grants;
  std::vector<JoinRefusal> join_refusals;
  std::vector<PlannedUplinks> planned_uplinks;
  std::vector<SentRelease> releases;
  std::vector<ServedEpoch> served_epochs;

 private:
  void GenerateEmission(const TracePlayer& listener, Duration time);
};

}  // namespace localemix
