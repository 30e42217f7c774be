#include "client/playout/mix_receiver.h"

#include <algorithm>
#include <utility>

#include "jitter/jitter_config.h"
#include "lease/lease_timing.h"

namespace localemix {
namespace {

// A successor's first mixes can overtake the last ones of a more distant predecessor.
constexpr Duration kPredecessorTimeout = 120ms;
// A mix waits at least this long for a missing predecessor, because jitter reorders a burst.
constexpr Duration kMinReorderTimeout = 3ms;
constexpr Duration kMaxReorderTimeout = 200ms;
// A longer lag is a backlog, which says nothing about the next mix.
constexpr Duration kMaxSteadyLag = kFrameDuration;

}  // namespace

MixReceiver::MixReceiver(ClientObserver& observer)
    : observer_(observer),
      reorder_buffer_([this](TimePoint now, const auto& emission) { PlayEmission(now, emission); }),
      monitor_(observer),
      completeness_(observer) {}

void MixReceiver::ReceiveEmission(TimePoint now, TimePoint arrival, NodeId mixer_id,
                                  const ClockSync& clock, const Downlink& downlink) {
  const Emission& emission = *downlink.emission;
  const Duration lag = emission.mix ? std::clamp<Duration>(emission.mix->lag, -1s, 10s) : 0us;
  const Duration mixer_wait = emission.mix ? FromCompactDelay(emission.mix->max_wait) : 0us;
  const TimePoint local_stamp =
      std::clamp(clock.ToLocalTime(downlink.timing.stamp), arrival - 60s, arrival);
  const ReceivedEmission received{
      mixer_id,
      emission.fencing_token,
      emission.mix_sequence,
      downlink.timing.stamp - lag,
      local_stamp - lag,
      emission.mix,
      clock.ToLocalInterval({downlink.timing.stamp, downlink.timing.stamp}),
      emission.completeness,
      clock.GetUnqueuedArrival(downlink.timing.stamp) - lag + kMaxFrameWait - mixer_wait};
  if (emission.fencing_token > newest_token_) {
    newest_token_ = emission.fencing_token;
    token_time_ = now;
    newest_stamp_ = kDistantPast;
    scheduler_.SwitchMixer(clock.GetRoundTrip() / 2);
  }
  newest_start_ = std::max(newest_start_, received.local_start);
  if (emission.fencing_token == newest_token_) {
    UpdateReorderSpan(now, downlink.timing.stamp);
    scheduler_.ObserveDelay(now, arrival - local_stamp + std::min(lag, kMaxSteadyLag),
                            clock.GetRoundTrip() / 2);
  }

  TimePoint deadline = std::clamp(local_stamp + scheduler_.GetTargetDelay(),
                                  now + kMinReorderTimeout, now + kMaxReorderTimeout);
  // Waiting for a lost predecessor must not make this mix late. One that the mixer has sent late is
  // part of a burst after a stall, so its predecessor is probably still in flight.
  const auto play_time = scheduler_.FindContiguousTime(received);
  if (lag < kSlotDuration && play_time >= now) deadline = *play_time - kJitterConfig.min_margin / 2;
  if (emission.fencing_token != reorder_buffer_.GetToken()) {
    deadline = std::max(deadline, token_time_ + kPredecessorTimeout);
  }
  reorder_buffer_.InsertEmission(now, received, deadline);
}

void MixReceiver::UpdateReorderSpan(TimePoint now, TimePoint stamp) {
  newest_stamp_ = std::max(newest_stamp_, stamp);
  if (now > reorder_time_ + kJitterConfig.reorder_memory) reorder_span_ = {};
  // A shorter span is inside one burst of the mixer. Jitter causes every span up to its bound, so a
  // sudden longer one is a change of route.
  if (const Duration span = newest_stamp_ - stamp;
      span > kSlotDuration && span <= std::min(reorder_span_ + kKeepaliveInterval + kSlotDuration,
                                               kJitterConfig.max_depth / 2)) {
    reorder_span_ = std::max(reorder_span_, span);
    reorder_time_ = now;
  }
  reorder_buffer_.SetReorderSpan(reorder_span_ - kSlotDuration / 2);  // Mixes start on slots.
}

TimePoint MixReceiver::Poll(TimePoint now) {
  monitor_.ExpireSpeakers(now);
  completeness_.ReportOverdueTime(now);
  refusals_.ReportDueNotice(now);
  return reorder_buffer_.Poll(now);
}

void MixReceiver::PlayEmission(TimePoint now, const ReceivedEmission& emission) {
  has_skipped_emissions_ |= reorder_buffer_.HasSkippedEmissions();
  const Duration overlap = emission.mix ? scheduler_.ShortenLastMix(emission) : 0us;
  if (emission.mix && scheduler_.GetEarliestPlayTime(now) > emission.play_deadline) {
    has_skipped_emissions_ = true;  // The next emission reports it like a lost one.
    return;
  }
  completeness_.ObserveEmission(emission, !std::exchange(has_skipped_emissions_, false));
  if (!emission.mix) return;
  const Mix& mix = *emission.mix;
  const TimePoint play_time = scheduler_.ScheduleMix(now, emission);
  if (mix.follows_cut || scheduler_.GetCutDuration() >= kMinReportedCut)
    completeness_.ObserveCut(now, emission);
  observer_.PlayMix({play_time, emission.mixer_id, emission.fencing_token, emission.mix_sequence,
                     mix.slot_count * kSlotDuration, mix.starts_spurt, mix.payload, overlap});
  refusals_.ObserveMix(now, emission.local_start, mix);
  monitor_.ObserveMix(emission, play_time);
}

}  // namespace localemix
