#include "checker/omission_check.h"

#include "checker/lease_changes.h"
#include "checker/thresholds.h"

namespace localemix {
namespace {

// Names the circumstances of an omission, so that a frequent cause does not hide a rare one.
std::string_view ClassifyOmission(const RunFacts& facts, const PairAudit& pair, Duration time) {
  if (IsNearLeaseChange(*pair.listener, time)) return "listener_lease_change";
  if (IsNearLeaseChange(*pair.speaker, time)) return "speaker_lease_change";
  const Interval recent{time - thresholds::kMaxGap, time + thresholds::kFailoverLookBack};
  return facts.HasFaultDuring(recent) ? "during_fault" : "steady_state";
}

}  // namespace

void CheckOmissions(const RunFacts& facts, const PairAudit& pair, ViolationLog& log) {
  const PlayerFacts& speaker = *pair.speaker;
  const PlayerFacts& listener = *pair.listener;
  for (const AuditedRun& run : pair.required_runs) {
    if (run.outcome != FrameOutcome::kUnexplained) continue;
    const Duration time = run.frames.first_capture;
    const auto count = static_cast<uint64_t>(run.frames.frame_count);
    const CaptureRun& spurt = *std::ranges::lower_bound(
        pair.is_channel ? speaker.history.channel_spurts : speaker.history.spurts, time, {},
        &CaptureRun::last_capture);
    log.AddViolation(
        {pair.is_channel ? Violation::kChannelOmission : Violation::kUnexplainedOmission,
         ClassifyOmission(facts, pair, time), count},
        "listener {} on mixer {} lacks {} frames of speaker {} on mixer {} from {} "
        "(spurt {} to {}, distance {:.2f} m, best route {}, holders' route {})",
        listener.GetId(), listener.history.FindLeaseHolder(time), count, speaker.GetId(),
        speaker.history.FindLeaseHolder(time), time, spurt.first_capture, spurt.last_capture,
        GetDistance(*speaker.trace, *listener.trace, time),
        facts.GetBestRoute(speaker, listener, time), facts.GetHolderRoute(speaker, listener, time));
  }
}

}  // namespace localemix
