#include "workload/population.h"

#include "workload/distributions.h"

namespace localemix {
namespace {

constexpr Duration kMeanSpurt = 2s;
constexpr Duration kMeanSilence = 18s;

}  // namespace

Population::Population(std::span<const City> cities, const LatencyMatrix& matrix,
                       const ContinentShares& shares) {
  for (const City& city : cities) {
    if (matrix.FindCityIndex(city.name)) cities_[ToInteger(city.continent)].push_back(city.name);
  }
  double sum = 0;
  for (size_t continent = 0; continent < kContinentCount; ++continent) {
    if (!cities_[continent].empty()) sum += shares[continent];
    cumulative_shares_[continent] = sum;
  }
}

Continent Population::DrawContinent(Random& random) const {
  return static_cast<Continent>(DrawWeightedIndex(random, cumulative_shares_));
}

const std::string& Population::DrawCity(Random& random, Continent continent) const {
  const std::vector<std::string>& cities = cities_[ToInteger(continent)];
  return cities[random() % cities.size()];
}

// Log-normal fits to the quantiles of Ofcom's UK broadband panel of March 2023.
void DrawAccessLink(Random& random, TracePlayer& player) {
  player.access_delay = FromMilliseconds(std::min(DrawLogNormal(random, 5.75, 0.54), 35.0));
  player.jitter = FromMilliseconds(std::min(DrawLogNormal(random, 0.45, 1.15), 20.0));
  player.loss_percent = std::round(std::min(DrawLogNormal(random, 0.0064, 2.55), 10.0) * 1e3) / 1e3;
}

void DrawWifiStalls(Random& random, TracePlayer& player) {
  player.stall = DrawLogUniformDuration(random, 10ms, 80ms);
  player.stall_period = DrawLogUniformDuration(random, 400ms, 2s);
}

Duration DrawCaptureBlock(Random& random) {
  constexpr int kSampleRate = 48000;
  constexpr std::array kSampleCounts = {128, 256, 480, 480, 512, 1024, 1024, 2048};
  return Duration{1s} * DrawElement(random, kSampleCounts) / kSampleRate;
}

std::vector<TalkSpurt> DrawTalkSpurts(Random& random, Duration start, Duration end) {
  std::vector<TalkSpurt> spurts;
  const bool is_talking = (kMeanSpurt + kMeanSilence) * random.DrawFraction() < kMeanSpurt;
  Duration time = is_talking ? start : start + DrawExponentialDuration(random, kMeanSilence);
  while (time < end) {
    spurts.push_back({time, std::min(time + DrawExponentialDuration(random, kMeanSpurt), end)});
    time = spurts.back().end + DrawExponentialDuration(random, kMeanSilence);
  }
  return spurts;
}

}  // namespace localemix
