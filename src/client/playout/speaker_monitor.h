#pragma once

#include <vector>

#include "client/playout/player_table.h"
#include "client/playout/reorder_buffer.h"
#include "client/playout/speaker_events.h"
#include "client/quality/frame_tracker.h"
#include "protocol/crowd_update.h"

namespace localemix {

// Derives speaking events and over-budget notices from the mixes that a client plays. The client
// does this, and not the mixer, because only the client knows when a mix was played.
//
// A crowded mix and its CrowdUpdates arrive in any order. So each new run is compared with the
// playout delays since its start, and each new playout delay with the runs that end after it.
class SpeakerMonitor {
 public:
  explicit SpeakerMonitor(ClientObserver& observer) : observer_(observer) {}

  // Delays that are measured during a join can be too high. For two probe intervals, the cause is
  // kPhysics only if four fifths of the best route are too long.
  void StartJoin(TimePoint now);
  // `emission` has a mix.
  void ObserveMix(const ReceivedEmission& emission, TimePoint play_time);
  void ObserveCrowdUpdate(TimePoint now, const CrowdUpdate& update);
  // Ends the events of speakers who have stopped. Call at least every 100 ms.
  void ExpireSpeakers(TimePoint now) {
    if (now >= sweep_time_) SweepSpeakers(now);
  }
  // Ends the events of all speakers. Call before leaving.
  void EndAllEvents();

  uint32_t GetOverBudgetCount() const { return over_budget_count_; }

 private:
  // A run is the frames that one change of a CrowdUpdate describes. The times of runs, and every
  // `mix_start`, are on the clock of the mixer that holds the fencing token.
  struct Run {
    SpeakerSummary summary;
    uint32_t fencing_token = 0;
    TimePoint start{};
    TimePoint end{};
    TimePoint expiry_time{};  // On the local clock.
  };
  struct Speaker {
    PlayerId id{};
    TimePoint run_start = kDistantFuture;  // Of its open run, under `crowd_token_`.
    CompactDelay run_age = 0;              // These two are of that run's summary.
    uint8_t run_best_route_ms = 0;
    SpeakerEvents events;
    TimePoint capture_time = kDistantPast;  // Of the last frame that a mix has listed.
    FrameTracker frames;

    SpeakerSummary GetRunSummary() const { return {id, run_age, run_best_route_ms}; }
    bool HasOpenRun() const { return run_start != kDistantFuture; }
  };
  struct Playout {
    uint32_t fencing_token = 0;
    TimePoint mix_start{};
    Duration delay{};
    TimePoint end = kDistantFuture;  // The start of the token's next mix with another delay.
    TimePoint expiry_time{};
  };

  void CheckDelay(SpeakerEvents& events, SpeakerSummary summary, Duration playout_delay,
                  TimePoint time);
  void TrackPlayoutDelay(const ReceivedEmission& emission, TimePoint play_time);
  void ObserveOvertakenUpdate(TimePoint now, const CrowdUpdate& update);
  void CheckNewRun(TimePoint now, const Run& run, SpeakerEvents& events);
  void CloseRun(TimePoint now, Speaker& speaker, TimePoint end);
  void CloseAllRuns(TimePoint now, uint32_t fencing_token, TimePoint mix_start);
  // Calls `visitor(run, events)` for the runs under `fencing_token` that end after `mix_start`.
  template <typename Visitor>
  void VisitRuns(uint32_t fencing_token, TimePoint mix_start, const Visitor& visitor);
  void ReportMissingFrames(const SpeakerSummary& summary, TimePoint capture_time);
  void SweepSpeakers(TimePoint now);

  TimePoint sweep_time_ = kDistantPast;
  TimePoint routes_measured_time_ = kDistantPast;
  ClientObserver& observer_;
  PlayerTable<Speaker> speakers_;
  uint32_t over_budget_count_ = 0;
  Playout playout_;
  Duration clock_offset_{};   // From the last mix's clock to the client's.
  Duration checked_delay_{};  // The last playout delay that was compared with every run.
  std::vector<Playout> past_playouts_;

  bool is_crowded_ = false;  // Runs may be open.
  uint32_t crowd_token_ = 0;
  TimePoint update_start_{};             // CrowdUpdate::mix_start of the last one under that token.
  TimePoint crowd_time_ = kDistantPast;  // Of the last crowded mix or update.
  std::vector<Run> closed_runs_;         // With those that are open under earlier tokens.
};

}  // namespace localemix
