#include "loadtest/emulation_quality.h"

#include <fmt/format.h>

#include <numeric>

namespace localemix {
namespace {

// Beyond this, the emulator would decide the delay figures.
constexpr Duration kMaxP99Lateness = 5ms;

Duration GetP99Lateness(std::span<const uint64_t> counts) {
  const uint64_t total = std::reduce(counts.begin(), counts.end());
  size_t bucket_count = 0;
  for (uint64_t covered = 0; covered * 100 < total * 99;) covered += counts[bucket_count++];
  return bucket_count * EmulationQuality::kBucketWidth;
}

}  // namespace

void EmulationQuality::MergeFrom(const EmulationQuality& other) {
  std::transform(lateness_counts.begin(), lateness_counts.end(), other.lateness_counts.begin(),
                 lateness_counts.begin(), std::plus());
  max_lateness = std::max(max_lateness, other.max_lateness);
  dropped_datagrams += other.dropped_datagrams;
}

void EmulationQuality::AppendVerdict(RunOutcome& outcome) const {
  const Duration p99_lateness = GetP99Lateness(lateness_counts);
  outcome.diagnostics["emulated_datagrams"] =
      std::reduce(lateness_counts.begin(), lateness_counts.end());
  outcome.diagnostics["emulator_lateness_p99_ms"] = ToMilliseconds(p99_lateness);
  outcome.diagnostics["emulator_lateness_max_ms"] = ToMilliseconds(max_lateness);
  if (p99_lateness > kMaxP99Lateness || max_lateness > kMaxLateness || dropped_datagrams > 0) {
    outcome.evidence.invalid_reasons.push_back(fmt::format(
        "the load generator fell behind: datagrams were {} ms late at p99 (limit {}) and {} ms at "
        "worst (limit {}), and its sockets dropped {}",
        ToMilliseconds(p99_lateness), ToMilliseconds(kMaxP99Lateness), ToMilliseconds(max_lateness),
        ToMilliseconds(kMaxLateness), dropped_datagrams));
  }
}

}  // namespace localemix
