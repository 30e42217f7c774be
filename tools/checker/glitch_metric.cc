// Audible discontinuities: steps in a pair's delay, and absent frames without an excuse.

#include "checker/lease_changes.h"
#include "checker/metric.h"

namespace localemix {
namespace {

enum class GlitchCause : uint8_t { kDelayChange, kAbsentFrame, kLeaseChange };
constexpr std::array kGlitchCauseNames = {"delay_change", "absent_frame", "lease_change"};

using Glitch = std::pair<Duration, GlitchCause>;  // With its frame's capture time.

// Returns the pair's glitches in capture order, without those that closely follow a returned one.
std::vector<Glitch> FindGlitches(const PairAudit& pair) {
  std::vector<Glitch> candidates;
  for (const PlayedRun& run : pair.played_runs) {
    if (run.starts_with_delay_step)
      candidates.emplace_back(run.frames.first_capture, GlitchCause::kDelayChange);
  }
  for (const AuditedRun& run : pair.required_runs) {
    if (run.played || IsExcused(run.excuse)) continue;
    for (int64_t index = 0; index < run.frames.frame_count; ++index)
      candidates.emplace_back(run.frames.GetCaptureTime(index), GlitchCause::kAbsentFrame);
  }
  std::ranges::sort(candidates);
  std::vector<Glitch> glitches;
  for (const auto& [time, cause] : candidates) {
    if (!glitches.empty() && time - glitches.back().first <= thresholds::kGlitchWindow) continue;
    const bool is_near_lease_change =
        IsNearLeaseChange(*pair.listener, time) || IsNearLeaseChange(*pair.speaker, time);
    glitches.emplace_back(time, is_near_lease_change ? GlitchCause::kLeaseChange : cause);
  }
  return glitches;
}

class GlitchMetric : public Metric {
 public:
  void AddListener(const ListenerAudit& audit) override {
    uint64_t frame_count = 0;
    for (const PairAudit& pair : audit.pairs) {
      for (const PlayedRun& run : pair.played_runs) frame_count += run.frames.frame_count;
    }
    if (frame_count < thresholds::kMinPairFrames) return;
    ++listener_count_;
    const double rate = static_cast<double>(1min / kFrameDuration) / frame_count;  // Of one glitch.
    const size_t example_limit = std::min(examples_.size() + 1, kMaxExamples);
    for (const PairAudit& pair : audit.pairs) {
      for (const auto& [time, cause] : FindGlitches(pair)) {
        ++glitch_count_;
        rate_sums_[ToInteger(cause)] += rate;
        if (examples_.size() == example_limit) continue;
        examples_.push_back({{"listener_id", ToInteger(pair.listener->GetId())},
                             {"speaker_id", ToInteger(pair.speaker->GetId())},
                             {"capture_ms", time / 1ms},
                             {"cause", kGlitchCauseNames[ToInteger(cause)]}});
      }
    }
  }

  void WriteKeys(RunReport& report) const override {
    const auto get_mean = [&](double sum) {
      return listener_count_ > 0 ? RunReport(sum / listener_count_) : RunReport();
    };
    report["glitches_per_minute"] = get_mean(rate_sums_[0] + rate_sums_[1] + rate_sums_[2]);
    for (size_t index = 0; index < rate_sums_.size(); ++index)
      report["glitches_per_minute_by_cause"][kGlitchCauseNames[index]] =
          get_mean(rate_sums_[index]);
    report["glitch_count"] = glitch_count_;
    report["glitch_examples"] = examples_;
  }

 private:
  static constexpr size_t kMaxExamples = 20;

  uint64_t listener_count_ = 0;
  uint64_t glitch_count_ = 0;
  std::array<double, kGlitchCauseNames.size()> rate_sums_{};
  RunReport examples_ = RunReport::array();  // At most one for each listener.
};

}  // namespace

std::unique_ptr<Metric> MakeGlitchMetric() { return std::make_unique<GlitchMetric>(); }

}  // namespace localemix
