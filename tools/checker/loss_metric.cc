// Absent required frames by their excuse, and the limit on those without one.

#include "checker/metric.h"

namespace localemix {
namespace {

class LossMetric : public Metric {
 public:
  void AddListener(const ListenerAudit& audit) override {
    stalled_gap_count_ += audit.stalled_gap_count;
    stalled_playout_count_ += audit.stalled_playout_count;
    for (const PairAudit& pair : audit.pairs) AddPair(pair);
    for (const PairAudit& pair : audit.channel_pairs) AddPair(pair);
  }

  void AddViolations(ViolationLog& log) const override {
    const uint64_t count = GetCount(Excuse::kNone);
    if (count <= thresholds::kMaxUnexcusedFrames ||
        GetUnexcusedPercent() <= thresholds::kMaxUnexcusedPercent) {
      return;
    }
    log.AddViolation({Violation::kExcessLoss, "unexcused_frames"},
                     "{} of {} required frames ({:.3f}%) are absent without an excuse; the worst "
                     "pair is listener {} and speaker {}, with {} from {}",
                     count, required_count_, GetUnexcusedPercent(), worst_pair_.listener_id,
                     worst_pair_.speaker_id, worst_pair_.frame_count, worst_pair_.first_capture);
  }

  void WriteKeys(RunReport& report) const override {
    report["unexcused_loss_percent"] = GetUnexcusedPercent();
    for (size_t index = 0; index < absent_counts_.size(); ++index)
      report["absent_frames_by_excuse"][kExcuseNames[index]] = absent_counts_[index];
    report["during_host_stalls"] = {{"pair_gap", stalled_gap_count_},
                                    {"absent_frames", GetCount(Excuse::kHostStall)},
                                    {"played_over_500ms_late", stalled_playout_count_}};
  }

 private:
  struct PairLoss {
    PlayerId listener_id{};
    PlayerId speaker_id{};
    int64_t frame_count = 0;
    Duration first_capture{};
  };

  void AddPair(const PairAudit& pair) {
    PairLoss loss{pair.listener->GetId(), pair.speaker->GetId()};
    for (const AuditedRun& run : pair.required_runs) {
      required_count_ += run.frames.frame_count;
      if (run.played) continue;
      absent_counts_[ToInteger(run.excuse)] += run.frames.frame_count;
      if (run.excuse != Excuse::kNone) continue;
      if (loss.frame_count == 0) loss.first_capture = run.frames.first_capture;
      loss.frame_count += run.frames.frame_count;
    }
    if (loss.frame_count > worst_pair_.frame_count) worst_pair_ = loss;
  }

  uint64_t GetCount(Excuse excuse) const { return absent_counts_[ToInteger(excuse)]; }
  double GetUnexcusedPercent() const {
    return 100.0 * GetCount(Excuse::kNone) / std::max<uint64_t>(required_count_, 1);
  }

  uint64_t required_count_ = 0;
  std::array<uint64_t, kExcuseNames.size()> absent_counts_{};
  uint64_t stalled_gap_count_ = 0;
  uint64_t stalled_playout_count_ = 0;
  PairLoss worst_pair_;
};

}  // namespace

std::unique_ptr<Metric> MakeLossMetric() { return std::make_unique<LossMetric>(); }

}  // namespace localemix
