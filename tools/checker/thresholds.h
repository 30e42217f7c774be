#pragma once

// The constants of docs/measurement.md. They are deliberately not shared with the product, so that
// a change there cannot relax a check.

#include "base/time.h"

namespace localemix::thresholds {

inline constexpr Duration kDelayBudget = 150ms;
inline constexpr Duration kLookAhead = 5ms;  // Two legs of Opus in low-delay mode.
inline constexpr Duration kFeasibleRoute = 100ms;
inline constexpr Duration kMaxMarginalRoute = 125ms;
inline constexpr Duration kIdealOverhead = 40ms;
inline constexpr uint64_t kMinPairFrames = 100;

inline constexpr Duration kPositionAge = 200ms;
inline constexpr Duration kRouteMargin = 100ms;  // Ends a required frame's window.
inline constexpr Duration kJoinGrace = 2s;
inline constexpr Duration kTeleportGrace = 1s;
inline constexpr Duration kLeaveGrace = 1s;

inline constexpr Duration kMaxGap = 2s;
inline constexpr Duration kFailoverLookBack = 500ms;
inline constexpr Duration kPacketPeriod = 40ms;  // The longest pause of an attachment.

inline constexpr Duration kReportDeadline = 5s;
inline constexpr Duration kMaxEstimateError = 20ms;
inline constexpr Duration kFalseReportDelay = 140ms;
inline constexpr Duration kMinPhysicsRoute = 105ms;
inline constexpr size_t kProtectedSpeakers = 32;

inline constexpr double kMaxNoticePercent = 2;
inline constexpr Duration kNoticeEventMargin = 2s;
inline constexpr Duration kNoticeKillMargin = 6s;

inline constexpr int64_t kMaxPairGapFrames = 10;
inline constexpr uint64_t kMaxUnexcusedFrames = 50;
inline constexpr double kMaxUnexcusedPercent = 0.05;
inline constexpr Duration kMaxPlayoutLag = 500ms;
inline constexpr Duration kMaxIgnoredHostStall = 20ms;
// Batching and fan-out on the way to the listener's mixer, when no process is descheduled.
inline constexpr Duration kForwardingDelay = 5ms;

inline constexpr Duration kMaxDelayStep = 500us;
inline constexpr Duration kGlitchWindow = 100ms;

inline constexpr Duration kDisclosureWindow = 10s;
inline constexpr double kMinAdmittedFraction = 0.9;
inline constexpr Duration kMaxMapLag = 3s;  // From seeing an epoch to applying it, without a fault.
inline constexpr Duration kMuteGrace = 1s;  // For a mute, a block or a role to take effect.

inline constexpr int kMaxChannelVoices = 4;
inline constexpr Duration kMaxVoiceOverlap = 500ms;

}  // namespace localemix::thresholds
