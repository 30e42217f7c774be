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
// A busy peer reads tens of milliseconds late, and batching would only add to that.
constexpr Duration kMaxReadDelay = 200ms;
constexpr Duration kMaxRouteChange = 500ms;
// Longer waits would make the positions on a route that has only become longer stale.
constexpr float kMinLosslessRate = 400;

// Heartbeats alone do not show which rate is too high, so a path without messages halves this one.
constexpr float kAssumedRate = 800;
constexpr Duration kMinDoublingTime = 300ms;
constexpr Duration kMinCongestionDuration = 500ms;
// The rate stays low for as long as the congestion lasted, while clients repair its damage.
constexpr Duration kMaxHoldTime = 3s;
// A constant delay becomes the route's: at once or, between losses, with this time constant.
constexpr Duration kBaseAdaptationTime = 3s;
constexpr Duration kMinConstantDelayTime = 2s;  // A queue that drains slowly moves in this time.
// Segments always get this many bytes a second, which the deltas of a large map need, and a share
// of the voice for its subscriptions and watermarks.
constexpr float kMinSegmentByteRate = 256'000;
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

// A queue overflows, and then drains. Loss without a queue is random, and a delay that changes
// without loss may be a route's: sending less would remove neither.
CongestionController::Evidence CongestionController::FindEvidence(TimePoint now) {
  const Duration round_trip = round_.round_trip;
  base_round_trip_ = std::min(base_round_trip_, round_trip);
  has_queue_ = round_trip > base_round_trip_ + kMinQueueingDelay + 2 * jitter_;
  queue_delay_ = has_queue_ ? round_trip - base_round_trip_ : 0us;
  const bool has_moved =
      std::chrono::abs(round_trip - reference_round_trip_) > kMinDelayStep + 2 * jitter_;
  if (has_moved || !has_queue_) reference_round_trip_ = has_queue_ ? round_trip : base_round_trip_;
  if (has_moved) adaptation_time_ = now + kMinConstantDelayTime;
  if (round_.read_delay > kMaxReadDelay) return Evidence::kCongestion;
  if (!has_queue_) return Evidence::kNone;
  if (round_.loss_percent > kMaxLossPercent) return Evidence::kCongestion;
  if (!has_moved) return Evidence::kNone;
  return IsCongested(now) || round_trip > base_round_trip_ + kMaxRouteChange
             ? Evidence::kCongestion
             : Evidence::kDelayChange;
}

void CongestionController::FinishRound(TimePoint now) {
  const auto seconds = static_cast<float>(ToSeconds(now - round_.start));
  const float used_rate = static_cast<float>(round_.packet_count) / seconds;
  const float halved_rate =
      std::min(rate_, used_rate < 1.5F * kMinRate ? kAssumedRate : used_rate) / 2;
  const Evidence evidence = FindEvidence(now);
  if (evidence == Evidence::kCongestion) {
    const Duration duration = now - round_.start;
    hold_end_ = std::min(std::max(hold_end_, now) + 2 * duration, now + kMaxHoldTime);
    congestion_end_ =
        std::max(hold_end_, now + kMinCongestionDuration +
                                2 * (round_.round_trip - base_round_trip_ + duration));
    rate_ = halved_rate;
  } else if (evidence == Evidence::kDelayChange) {
    rate_ = std::max(halved_rate, std::min(rate_, kMinLosslessRate));
  } else {
    if (now >= (has_queue_ ? congestion_end_ : hold_end_))
      rate_ *= std::exp2(
          seconds / static_cast<float>(ToSeconds(std::max(kMinDoublingTime, round_.round_trip))));
    if (now >= adaptation_time_) {
      const float weight =
          IsCongested(now) ? seconds / static_cast<float>(ToSeconds(kBaseAdaptationTime)) : 1;
      base_round_trip_ += std::chrono::floor<Duration>((round_.round_trip - base_round_trip_) *
                                                       std::min(weight, 0.5F));
    }
  }
  rate_ = std::clamp(rate_, kMinRate, kMaxRate);
  voice_byte_rate_ = static_cast<float>(round_.voice_size) / seconds;
  round_ = {.start = now};
}

Duration CongestionController::GetTransmissionTime(size_t segment_size) const {
  const float byte_rate =
      std::max(rate_ * kMaxPeerMessageSize - voice_byte_rate_,
               kMinSegmentByteRate + kSegmentBytesPerVoiceByte * voice_byte_rate_);
  return ToDuration(static_cast<float>(segment_size) / byte_rate);
}

}  // namespace localemix
