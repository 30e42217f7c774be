#include "client/mix_receiver.h"

#include <algorithm>

namespace localemix {
namespace {

// A successor's first mixes can overtake the last ones of a more distant predecessor.
constexpr Duration kPredecessorTimeout = 120ms;
// A mix waits at least this long for a missing predecessor, because jitter reorders a burst.
constexpr Duration kMinReorderTimeout = 3ms;
constexpr Duration kMaxReorderTimeout = 200ms;
// A longer lag is a backlog or a stall, which says nothing about the next mix.
constexpr Duration kMaxSteadyLag = 3ms;
constexpr Duration kMaxUncorrectedError = 3ms;
// Bounds the wait for a clock offset that keeps stepping.
constexpr Duration kMaxDatingDelay = 2s;

}  // namespace

MixReceiver::MixReceiver(ClientObserver& observer)
    : observer_(observer),
      reorder_buffer_([this](TimePoint now, const auto& emission) { PlayEmission(now, emission); }),
      monitor_(observer),
      outage_reporter_(observer) {}

void MixReceiver::ReceiveEmission(TimePoint now, TimePoint arrival, NodeId mixer_id,
                                  const ClockSync& clock, const Downlink& downlink,
                                  bool follows_failover) {
  const Emission& emission = *downlink.emission;
  const Duration lag = emission.mix ? std::clamp<Duration>(emission.mix->lag, -1s, 10s) : 0us;
  const TimePoint local_stamp =
      std::clamp(clock.ToLocalTime(downlink.timing.stamp), arrival - 60s, arrival);
  const ReceivedEmission received{mixer_id,
                                  emission.fencing_token,
                                  emission.mix_sequence,
                                  downlink.timing.stamp - lag,
                                  local_stamp - lag,
                                  emission.mix};
  if (emission.fencing_token > newest_token_) {
    FlushUndatedFrames();
    newest_token_ = emission.fencing_token;
    token_time_ = now;
    scheduler_.SwitchMixer(clock.GetRoundTrip() / 2);
    if (follows_failover) outage_reporter_.ReportOutage(now, local_stamp);
  }
  outage_reporter_.ObserveEmission(received, clock);
  if (emission.fencing_token == newest_token_) {
    is_offset_settled_ = clock.IsSettled(now);
    scheduler_.ObserveDelay(now, arrival - local_stamp + std::min(lag, kMaxSteadyLag),
                            clock.GetRoundTrip() / 2);
  }

  TimePoint deadline = std::clamp(local_stamp + scheduler_.GetTargetDelay(),
                                  now + kMinReorderTimeout, now + kMaxReorderTimeout);
  if (emission.fencing_token != reorder_buffer_.GetToken()) {
    deadline = std::max(deadline, token_time_ + kPredecessorTimeout);
  }
  if (!reorder_buffer_.InsertEmission(now, received, deadline) && emission.mix)
    ReportDroppedMix(now, received);
  if (emission.fencing_token != newest_token_) return;
  holder_offset_ = received.mixer_start - received.local_start;
  if (!undated_frames_.empty() &&
      (is_offset_settled_ || now - undated_frames_.front().local_start > kMaxDatingDelay))
    FlushUndatedFrames();
}

void MixReceiver::ReportDroppedMix(TimePoint now, const ReceivedEmission& emission) {
  if (emission.mix->IsCrowded() || emission.fencing_token != newest_token_)
    return monitor_.ReportDroppedMix(now, emission);
  AddUndatedFrames(emission, std::nullopt);
}

void MixReceiver::AddUndatedFrames(const ReceivedEmission& emission,
                                   std::optional<TimePoint> play_time) {
  for (const SpeakerSummary& summary : emission.mix->speakers)
    undated_frames_.push_back({summary, emission.mixer_start, emission.local_start, play_time});
}

void MixReceiver::FlushUndatedFrames() {
  for (const UndatedFrame& frame : std::exchange(undated_frames_, {})) {
    const TimePoint local_start = frame.mixer_start - holder_offset_;
    if (!frame.play_time) {
      const TimePoint capture_time = local_start - FromCompactDelay(frame.summary.age);
      outage_reporter_.ReportLoss(frame.summary.speaker_id, capture_time, capture_time);
    } else if (std::chrono::abs(local_start - frame.local_start) > kMaxUncorrectedError) {
      monitor_.CorrectDelay(frame.summary, *frame.play_time - local_start, *frame.play_time);
    }
  }
}

void MixReceiver::FlushNotices() {
  FlushUndatedFrames();
  outage_reporter_.AbandonQueries();
}

TimePoint MixReceiver::Poll(TimePoint now) {
  monitor_.ExpireSpeakers(now);
  return reorder_buffer_.Poll(now);
}

void MixReceiver::PlayEmission(TimePoint now, const ReceivedEmission& emission) {
  if (!emission.mix) return;
  const Mix& mix = *emission.mix;
  const TimePoint play_time = scheduler_.ScheduleMix(now, emission);
  observer_.PlayMix({play_time, emission.mixer_id, emission.fencing_token, emission.mix_sequence,
                     mix.slot_count * kSlotDuration, mix.starts_spurt, mix.payload});
  outage_reporter_.ObservePlayedMix(emission);
  monitor_.ObserveMix(emission, play_time);
  if (!is_offset_settled_ && emission.fencing_token == newest_token_)
    AddUndatedFrames(emission, play_time);
}

}  // namespace localemix
