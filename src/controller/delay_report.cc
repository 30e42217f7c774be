#include "controller/delay_report.h"

#include "controller/pair_sampler.h"

namespace localemix {
namespace {

struct DelaySample {
  Duration delay{};
  double weight = 0;
  std::optional<DelayCause> cause;
};

DelaySummary SummarizeSamples(std::vector<DelaySample>& samples) {
  std::sort(samples.begin(), samples.end(),
            [](const DelaySample& a, const DelaySample& b) { return a.delay < b.delay; });
  DelaySummary summary{.sample_count = samples.size()};
  for (const DelaySample& sample : samples) summary.weight += sample.weight;

  double lower_percent = 0;
  for (const DelaySample& sample : samples) {
    const double percent = 100 * sample.weight / summary.weight;
    if (lower_percent < 50) summary.median = sample.delay;
    if (lower_percent < 99) summary.p99 = sample.delay;
    if (sample.cause == DelayCause::kPhysics) summary.physics_percent += percent;
    if (sample.cause == DelayCause::kPlacement) summary.placement_percent += percent;
    lower_percent += percent;
  }
  return summary;
}

std::map<SiteId, CityNotices> CountNotices(std::span<const ReportedListener> listeners) {
  std::array<CityNotices, kMaxSites> counts;
  for (const ReportedListener& listener : listeners) {
    CityNotices& city = counts[ToInteger(listener.report.cohort)];
    ++city.listener_count;
    city.over_budget_listener_count += listener.report.over_budget_count > 0 ? 1 : 0;
    city.over_budget_pair_count += listener.report.over_budget_count;
  }
  std::map<SiteId, CityNotices> cities;
  for (uint8_t index = 0; index < kMaxSites; ++index) {
    if (counts[index].listener_count > 0) cities[SiteId{index}] = counts[index];
  }
  return cities;
}

}  // namespace

DelayReport BuildDelayReport(const LocaleMap& map, const PlacementInput& input) {
  const DelayModel model(map, input);
  std::vector<DelaySample> all_samples;
  std::map<std::pair<SiteId, SiteId>, std::vector<DelaySample>> city_samples;
  for (const SampledPair& pair :
       SamplePairs(input.listeners, map.GetWorldSettings().hearing_range)) {
    const std::optional<PairEstimate> estimate = model.EstimatePair(*pair.speaker, *pair.listener);
    if (!estimate) continue;
    const DelaySample sample{estimate->GetMouthToEarDelay(), pair.weight,
                             estimate->FindOverBudgetCause()};
    all_samples.push_back(sample);
    city_samples[{pair.speaker->report.cohort, pair.listener->report.cohort}].push_back(sample);
  }

  DelayReport report{.cities = CountNotices(input.listeners),
                     .total = SummarizeSamples(all_samples)};
  for (auto& [cities, samples] : city_samples)
    report.city_pairs[cities] = SummarizeSamples(samples);
  return report;
}

}  // namespace localemix
