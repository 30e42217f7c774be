#pragma once

#include "client/quality/pair_meter.h"

namespace localemix {

// Passes a client's output on to its observer, and summarizes it in QualityReports.
class QualityMeter final : public ClientObserver {
 public:
  // `phase`, from 0 to 1, spreads the reports of clients that start together.
  QualityMeter(TimePoint now, double phase, ClientObserver& observer);

  // Call with the first emission after a failover.
  void SetFailoverGap(Duration gap) { failover_ = {failed_mixer_id_, gap}; }
  // Call before each packet to the lease holder, which then carries the result.
  std::optional<QualityReport> TakeDueReport(TimePoint now, Duration round_trip);

  void PlayMix(const ScheduledMix& mix) override;
  void OnFrame(const FrameTiming& frame) override;
  void OnNotice(const Notice& notice) override;
  void OnFailover(NodeId failed_mixer_id) override;
  void OnStateChange(ConnectionState state, DisconnectReason reason) override {
    observer_.OnStateChange(state, reason);
  }
  void OnOverBudgetCleared(PlayerId speaker_id) override {
    observer_.OnOverBudgetCleared(speaker_id);
  }
  void OnSpeakerLevel(PlayerId speaker_id, uint8_t level, Duration delay) override {
    observer_.OnSpeakerLevel(speaker_id, level, delay);
  }
  void OnSpeakerStopped(PlayerId speaker_id) override { observer_.OnSpeakerStopped(speaker_id); }
  bool NeedsAllCrowdSpeakers() const override { return observer_.NeedsAllCrowdSpeakers(); }
  void OnPositionClamped(Vector3 position) override { observer_.OnPositionClamped(position); }
  void OnMuteChange(bool is_muted) override { observer_.OnMuteChange(is_muted); }
  void PlayChannelFrame(const ScheduledChannelFrame& frame) override {
    observer_.PlayChannelFrame(frame);
  }
  void OnChannelNotice(const ChannelNotice& notice) override { observer_.OnChannelNotice(notice); }
  void OnMembershipChange(const ChannelMemberships& memberships) override {
    observer_.OnMembershipChange(memberships);
  }

 private:
  ClientObserver& observer_;
  TimePoint interval_end_;
  int skipped_count_ = 0;  // A listener in silence reports only once a minute, for its history.
  PairMeter pairs_;
  PlayoutCounts counts_;
  Duration delay_sum_{};
  Duration round_trip_{};
  NodeId failed_mixer_id_ = kNoNode;
  std::optional<FailoverReport> failover_;
  uint32_t fencing_token_ = 0;  // These three are of the last mix.
  uint32_t mix_sequence_ = 0;
  TimePoint play_time_{};
  std::pair<PlayerId, TimePoint> last_glitch_{{}, kDistantPast};
};

}  // namespace localemix
