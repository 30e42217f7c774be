#include "peer/congestion_controller.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "peer/peer_types.h"

namespace localemix {
namespace {

// A round is judged by its fastest sample, so jitter and stalls do not count as a queue.
constexpr Duration kMinRoundDuration = 100ms;
constexpr uint32_t kMinRoundSampleCount = 4;
constexpr Duration kSparseRoundDuration = 200ms;  // With fewer samples, as under heavy loss.
// Both are in addition to twice the jitter.
constexpr Duration kMinQueueingDelay = 5ms;
constexpr Duration kMinDelayStep = 10ms;
constexpr Duration kMaxJitterSample = 40ms;
constexpr uint8_t kMaxLossPercent = 5;
constexpr Duration kMaxReadDelay = 20ms;

// Heartbeats alone do not show which rate is too high, so a path without messages halves this one.
constexpr float kAssumedRate = 800;
constexpr Duration kMinDoublingTime = 300ms;
constexpr Duration kMinCongestionDuration = 500ms;
// A constant delay without loss becomes the route's with this time constant.
constexpr Duration kBaseAdaptationTime = 3s;
constexpr Duration kMinConstantDelayTime = 2s;  // A queue that drains slowly moves in this time.
// Voice that exceeds the rate leaves this much for its subscriptions and watermarks.
constexpr float kSegmentBytesPerVoiceByte = 0.125F;
constexpr Duration kBurstDuration = 4ms;
// Those of several origins arrive in uncoordinated bursts.
constexpr Duration kForwardingBurstDuration = 200ms;

Duration ToDuration(float seconds) {
  return std::chrono::ceil<Duration>(std::chrono::duration<float>(seconds));
}

}  // namespace

void CongestionController::AddFeedback(TimePoint arrival, const Feedback& feedback) {
  const Duration previous_round_trip = std::exchange(last_round_trip_, feedback.round_trip);
  if (round_.start == kDistantPast) {
    round_ = {.start = arrival};
    return;
  }
  const Duration change = std::chrono::abs(feedback.round_trip - previous_round_trip);
  // It rises quickly, so that the onset of jitter does not count as a growing queue.
  jitter_ += (std::min(change, kMaxJitterSample) - jitter_) / (change > jitter_ ? 4 : 16);
  round_.first_arrival = std::min(round_.first_arrival, arrival);
  round_.round_trip = std::min(round_.round_trip, feedback.round_trip);
  round_.read_delay = std::min(round_.read_delay, feedback.read_delay);
  round_.loss_percent = std::max(round_.loss_percent, feedback.loss_percent);
  const bool has_few_samples = ++round_.sample_count < kMinRoundSampleCount;
  if (arrival >=
      round_.first_arrival + (has_few_samples ? kSparseRoundDuration : kMinRoundDuration))
    FinishRound(arrival);
}

void CongestionController::CountFlush(TimePoint now) {
  // A heartbeat flushes early, and causes no debt.
  flush_time_ = std::clamp(flush_time_, now - kBurstDuration, now) + ToDuration(1 / rate_);
}

void CongestionController::CountSegment(TimePoint now, size_t size) {
  segment_time_ = std::max(segment_time_, now - kBurstDuration) + GetTransmissionTime(size);
}

bool CongestionController::AdmitForwardedSegment(TimePoint now, size_t size) {
  if (forwarding_time_ > now) return false;
  forwarding_time_ =
      std::max(forwarding_time_, now - kForwardingBurstDuration) + GetTransmissionTime(size);
  return true;
}

// A queue grows, drains or overflows. A longer route does none of these, and loss without a queue
// is random: sending less would remove neither.
bool CongestionController::DetectCongestion(TimePoint now) {
  const Duration round_trip = round_.round_trip;
  base_round_trip_ = std::min(base_round_trip_, round_trip);
  has_queue_ = round_trip > base_round_trip_ + kMinQueueingDelay + 2 * jitter_;
  const bool has_moved =
      std::chrono::abs(round_trip - reference_round_trip_) > kMinDelayStep + 2 * jitter_;
  if (has_moved || !has_queue_) reference_round_trip_ = has_queue_ ? round_trip : base_round_trip_;
  if (has_moved) adaptation_time_ = now + kMinConstantDelayTime;
  const bool is_lossy = round_.loss_percent > kMaxLossPercent;
  return (has_queue_ && (has_moved || is_lossy)) || round_.read_delay > kMaxReadDelay;
}

void CongestionController::FinishRound(TimePoint now) {
  const auto seconds = static_cast<float>(ToSeconds(now - round_.start));
  if (DetectCongestion(now)) {
    congestion_end_ = now + kMinCongestionDuration +
                      2 * (round_.round_trip - base_round_trip_ + (now - round_.start));
    const float used_rate = static_cast<float>(round_.packet_count) / seconds;
    rate_ = std::min(rate_, used_rate < 1.5F * kMinRate ? kAssumedRate : used_rate) / 2;
  } else {
    if (!has_queue_ || !IsCongested(now))
      rate_ *= std::exp2(
          seconds / static_cast<float>(ToSeconds(std::max(kMinDoublingTime, round_.round_trip))));
    const float weight = seconds / static_cast<float>(ToSeconds(kBaseAdaptationTime));
    base_round_trip_ +=
        std::chrono::floor<Duration>((round_.round_trip - base_round_trip_) *
                                     (now < adaptation_time_ ? 0 : std::min(weight, 0.5F)));
  }
  rate_ = std::clamp(rate_, kMinRate, kMaxRate);
  voice_byte_rate_ = static_cast<float>(round_.voice_size) / seconds;
  round_ = {.start = now};
}

Duration CongestionController::GetTransmissionTime(size_t segment_size) const {
  const float byte_rate =
      std::max(rate_ * kMaxPeerMessageSize - voice_byte_rate_,
               kMinRate * kMaxPeerMessageSize + kSegmentBytesPerVoiceByte * voice_byte_rate_);
  return ToDuration(static_cast<float>(segment_size) / byte_rate);
}

}  // namespace localemix
