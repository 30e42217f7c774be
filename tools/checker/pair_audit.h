#pragma once

// Matches the frames that a checked listener must hear with what it played.

#include "checker/excuse.h"
#include "checker/thresholds.h"

namespace localemix {

// An absent frame has the first outcome that applies.
enum class FrameOutcome : uint8_t {
  kPlayed,
  kInjectedLoss,  // Of its mix, or of all of its uplink copies.
  kFailoverGap,
  kChannelFull,     // With a justified notice.
  kRefusedForLoad,  // This and the next three: a notice with that reason covers it.
  kLate,
  kStalePosition,
  kIncomplete,
  kUnexplained,
};

// The report's keys, indexed by FrameOutcome.
inline constexpr std::array kFrameOutcomeNames = {
    "played", "injected_loss",  "failover_gap", "channel_full", "refused_for_load",
    "late",   "stale_position", "incomplete",   "unexplained"};

// Whether the delivery and delay metrics leave such frames out.
constexpr bool IsExcluded(FrameOutcome outcome) {
  return outcome >= FrameOutcome::kInjectedLoss && outcome <= FrameOutcome::kChannelFull;
}

// Whether those metrics count such frames as absent.
constexpr bool IsMissing(FrameOutcome outcome) { return outcome >= FrameOutcome::kRefusedForLoad; }

// The excuse that an excluded outcome implies. Others have Excuse::kNone.
constexpr Excuse GetExcuse(FrameOutcome outcome) {
  if (outcome == FrameOutcome::kInjectedLoss) return Excuse::kInjectedLoss;
  if (outcome == FrameOutcome::kFailoverGap) return Excuse::kFailoverGap;
  return outcome == FrameOutcome::kChannelFull ? Excuse::kRefusal : Excuse::kNone;
}

// Consecutive required frames with one outcome and excuse.
struct AuditedRun {
  CaptureRun frames;
  FrameOutcome outcome{};
  const InjectedNetwork* network = nullptr;
  const PlayedRun* played = nullptr;  // For kPlayed.
  Excuse excuse{};                    // For the other outcomes.

  // An absent frame is infinitely late.
  bool IsLate() const { return !played || played->delay > thresholds::kDelayBudget; }
};

struct PairAudit {
  const PlayerFacts* speaker = nullptr;
  const PlayerFacts* listener = nullptr;
  std::vector<AuditedRun> required_runs;       // In capture order.
  std::span<const PlayedRun> played_runs;      // Required or not.
  std::vector<const ReceivedNotice*> notices;  // Those that name this speaker.
  bool is_channel = false;                     // These frames pass a channel, and not the mix.

  // `frame` is the next required one.
  void AppendFrame(const AuditedRun& frame);
  // The last played run before an absent frame and the first one after it. Either may be null.
  std::pair<const PlayedRun*, const PlayedRun*> FindPlayedNeighbors(Duration capture_time) const;

  Duration GetBestRoute(const AuditedRun& run) const {
    return run.network->GetBestRoute(speaker->route_end, listener->route_end);
  }
};

// Returns one element for each speaker with a required frame, a played frame or a notice.
// `unjustified_refusals` are the capture times in which a refusal is no excuse.
std::vector<PairAudit> AuditListener(const RunFacts& facts, const PlayerFacts& listener,
                                     const IntervalList& unjustified_refusals);

}  // namespace localemix
