#include "sdk/transmitter.h"

#include <cmath>

namespace localemix {
namespace {

// A spurt ends in this much silence, which flushes the look-ahead of both encoders and leaves
// nothing for a listener's loss concealment to extend.
constexpr size_t kTrailingSilenceLength = kFrameSamples * 3 / 4;
constexpr Duration kPollInterval = 500us;
// Once a frame is this much later than recent ones, the microphone counts as stopped.
constexpr Duration kMicrophoneTimeout = 200ms;
constexpr double kFramesPerAgePeriod = 500;

}  // namespace

std::optional<EncodedVoice> Transmitter::EncodeFrame(TimePoint now, MicrophoneFrame& frame) {
  capture_time_ = frame.capture_time;
  send_time_ = frame.send_time;
  recent_ages_.AddValue(1 / kFramesPerAgePeriod, ToSamples(now - capture_time_));
  const float level_db = 10 * std::log10(MeasurePower(frame.samples));
  const size_t audio_end = gate_.GateFrame(frame, detector_.DetectVoice(frame.samples));
  status_ = {std::max(level_db, MicrophoneStatus{}.level_db), audio_end > 0};

  const bool ends_spurt = is_in_spurt_ && audio_end < kFrameSamples;
  is_in_spurt_ = audio_end > 0 || needs_silent_frame_;
  needs_silent_frame_ = audio_end + kTrailingSilenceLength > kFrameSamples;
  if (!is_in_spurt_) return std::nullopt;
  // A packet also holds the end of the previous frame.
  const float range = ranges_.FindNarrowestValue(frame.GetEarliestCaptureTime() - kCodecLookAhead,
                                                 frame.GetLatestCaptureTime() + kFrameDuration);
  // A game ends a whisper and its range together. The trailing silence must not name the speaker to
  // farther listeners.
  range_ = ends_spurt ? std::min(range, range_) : range;
  targets_ = FindTargets(frame);
  return EncodedVoice{static_cast<const FrameStamp&>(frame),
                      encoder_.Encode(frame.samples, payload_), range_, targets_};
}

SpeechTargets Transmitter::FindTargets(const MicrophoneFrame& frame) const {
  // Without any, the frame is the silence that ends a spurt.
  return target_history_
      .FindTargets(frame.GetEarliestCaptureTime() - kCodecLookAhead,
                   frame.GetLatestCaptureTime() + kFrameDuration)
      .value_or(targets_);
}

TimePoint Transmitter::GetNextPollTime(TimePoint now) const {
  const TimePoint expected_time = send_time_ + kFrameDuration;
  if (now > expected_time + 2 * kFrameDuration) return kDistantFuture;
  return std::max(now, expected_time) + kPollInterval;
}

MicrophoneStatus Transmitter::GetMicrophoneStatus(TimePoint now) const {
  return IsMicrophoneRunning(now) ? status_ : MicrophoneStatus{};
}

bool Transmitter::IsMicrophoneRunning(TimePoint now) const {
  return now <= capture_time_ + FromSamples(recent_ages_.GetMaximum()) + kMicrophoneTimeout;
}

}  // namespace localemix
