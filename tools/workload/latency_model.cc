#include "workload/latency_model.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numbers>

#include "base/ids.h"
#include "base/random.h"

namespace localemix {
namespace {

constexpr double kEarthRadiusKm = 6371;
constexpr double kFibreKmPerMs = 204;
constexpr Duration kRouterDelay = 300us;  // Per link.
constexpr Duration kMetroDelay = 800us;   // Per path.
constexpr Duration kNoPath = 1h;
// Providers do not take the shortest path. Each pair gets an exponentially distributed detour,
// with this mean share of its delay, so that the matrix violates the triangle inequality.
constexpr double kMeanDetour = 0.09;
constexpr double kMaxDetour = 0.45;

// The stretch of a link is its fibre length divided by the great-circle distance.
struct CableRoute {
  std::string_view city;
  std::string_view other_city;
  double stretch = 1.4;
};

// A city on no cable route links to this many of the nearest that are on one.
constexpr size_t kUplinkCount = 2;
constexpr std::array<double, kContinentCount> kUplinkStretch = {1.9, 1.7, 2.0, 2.0, 1.5, 2.0};

constexpr CableRoute kCableRoutes[] = {
    // Europe.
    {"London", "Amsterdam"},
    {"London", "Paris"},
    {"Amsterdam", "Frankfurt"},
    {"Paris", "Frankfurt"},
    {"Amsterdam", "Hamburg"},
    {"Frankfurt", "Hamburg"},
    {"Hamburg", "Stockholm", 1.8},
    {"Frankfurt", "Vienna", 1.8},
    {"Frankfurt", "Warsaw", 1.8},
    {"Frankfurt", "Milan", 1.8},
    {"Paris", "Marseille"},
    {"Milan", "Marseille"},
    {"Paris", "Madrid", 1.8},
    {"Madrid", "Marseille", 1.8},
    {"Madrid", "Lisbon", 1.8},
    {"Vienna", "Sofia", 1.8},
    // North America.
    {"New York", "Washington"},
    {"New York", "Chicago"},
    {"Washington", "Chicago"},
    {"Washington", "Atlanta"},
    {"Atlanta", "Miami"},
    {"Atlanta", "Dallas"},
    {"Atlanta", "Chicago"},
    {"Miami", "Dallas"},
    {"Chicago", "Dallas"},
    {"Chicago", "Denver"},
    {"Chicago", "Seattle"},
    {"Dallas", "Denver"},
    {"Dallas", "Los Angeles"},
    {"Denver", "San Francisco"},
    {"Los Angeles", "San Francisco"},
    {"San Francisco", "Seattle"},
    {"Dallas", "Mexico City", 1.9},
    // Atlantic and South America.
    {"New York", "London", 1.2},
    {"Washington", "Paris", 1.2},
    {"New York", "Fortaleza", 1.3},
    {"Miami", "Fortaleza", 1.25},
    {"Fortaleza", "Sao Paulo", 1.7},
    {"Miami", "Bogota", 1.8},
    {"Miami", "Lima", 1.7},
    {"Lima", "Santiago"},
    {"Santiago", "Buenos Aires", 1.8},
    {"Buenos Aires", "Sao Paulo", 1.6},
    // Africa.
    {"Lisbon", "Casablanca", 2.2},
    {"Marseille", "Tunis", 2.0},
    {"Lisbon", "Accra", 1.7},
    {"Accra", "Lagos"},
    {"Lagos", "Cape Town", 1.15},
    {"Cape Town", "Johannesburg"},
    {"Johannesburg", "Nairobi", 1.8},
    {"Nairobi", "Cairo", 2.2},
    // Europe to Asia.
    {"Marseille", "Cairo", 1.5},
    {"Marseille", "Tel Aviv", 1.6},
    {"Cairo", "Dubai", 2.6},
    {"Cairo", "Riyadh", 2.4},
    {"Cairo", "Mumbai", 1.6},
    {"Cairo", "Singapore", 1.3},
    {"Dubai", "Mumbai", 1.6},
    {"Mumbai", "Chennai", 2.0},
    {"Chennai", "Singapore", 1.25},
    // East Asia, Oceania and the Pacific.
    {"Singapore", "Hong Kong"},
    {"Hong Kong", "Taipei", 1.8},
    {"Taipei", "Tokyo"},
    {"Singapore", "Tokyo", 1.35},
    {"Tokyo", "Seoul", 2.4},
    {"Tokyo", "Seattle", 1.15},
    {"Tokyo", "Los Angeles", 1.2},
    {"Singapore", "Perth", 1.25},
    {"Perth", "Melbourne"},
    {"Melbourne", "Sydney", 1.6},
    {"Sydney", "Auckland", 1.15},
    {"Sydney", "Tokyo", 1.5},
    {"Sydney", "Los Angeles", 1.2},
    {"Auckland", "Los Angeles", 1.2},
};

double GetDistanceKm(const City& a, const City& b) {
  constexpr double kRadiansPerDegree = std::numbers::pi / 180;
  const auto get_haversine = [](double degrees) {
    return (1 - std::cos(degrees * kRadiansPerDegree)) / 2;
  };
  const double haversine =
      get_haversine(a.latitude - b.latitude) + std::cos(a.latitude * kRadiansPerDegree) *
                                                   std::cos(b.latitude * kRadiansPerDegree) *
                                                   get_haversine(a.longitude - b.longitude);
  return 2 * kEarthRadiusKm * std::asin(std::sqrt(haversine));
}

Duration GetLinkDelay(const City& a, const City& b, double stretch) {
  return kRouterDelay + FromMilliseconds(GetDistanceKm(a, b) * stretch / kFibreKmPerMs);
}

// Replaces the delay of each pair of distinct cities by `transform(delay, a, b)`.
template <typename Transform>
void TransformDelays(LatencyMatrix& matrix, const Transform& transform) {
  for (size_t a = 0; a < matrix.GetCityNames().size(); ++a) {
    for (size_t b = 0; b < a; ++b) matrix.SetDelay(a, b, transform(matrix.GetDelay(a, b), a, b));
  }
}

// Returns whether each city is on a cable route.
std::vector<bool> AddCableRoutes(const std::vector<City>& cities, LatencyMatrix& matrix) {
  std::vector<bool> is_hub(cities.size());
  for (const CableRoute& route : kCableRoutes) {
    const size_t a = matrix.FindCityIndex(route.city).value();
    const size_t b = matrix.FindCityIndex(route.other_city).value();
    matrix.SetDelay(a, b, GetLinkDelay(cities[a], cities[b], route.stretch));
    is_hub[a] = is_hub[b] = true;
  }
  return is_hub;
}

void AddUplinks(const std::vector<City>& cities, const std::vector<bool>& is_hub, size_t index,
                LatencyMatrix& matrix) {
  const double stretch = kUplinkStretch[ToInteger(cities[index].continent)];
  std::vector<std::pair<Duration, size_t>> links;
  for (size_t hub = 0; hub < cities.size(); ++hub) {
    if (is_hub[hub]) links.emplace_back(GetLinkDelay(cities[index], cities[hub], stretch), hub);
  }
  std::sort(links.begin(), links.end());
  links.resize(kUplinkCount);
  for (const auto& [delay, hub] : links) matrix.SetDelay(index, hub, delay);
}

}  // namespace

LatencyMatrix BuildModelMatrix() {
  const std::vector<City> cities = GetModelCities();
  std::vector<std::string> names;
  names.reserve(cities.size());
  for (const City& city : cities) names.push_back(city.name);
  LatencyMatrix matrix(std::move(names));
  TransformDelays(matrix, [](Duration, size_t, size_t) { return kNoPath; });

  const std::vector<bool> is_hub = AddCableRoutes(cities, matrix);
  for (size_t index = 0; index < cities.size(); ++index) {
    if (!is_hub[index]) AddUplinks(cities, is_hub, index, matrix);
  }
  for (size_t via = 0; via < cities.size(); ++via) {
    TransformDelays(matrix, [&](Duration delay, size_t a, size_t b) {
      return std::min(delay, matrix.GetDelay(a, via) + matrix.GetDelay(via, b));
    });
  }
  Random random(1);
  TransformDelays(matrix, [&](Duration delay, size_t, size_t) {
    const double detour = std::min(-kMeanDetour * std::log1p(-random.DrawFraction()), kMaxDetour);
    return kMetroDelay + FromMilliseconds(ToMilliseconds(delay) * (1 + detour));
  });
  return matrix;
}

}  // namespace localemix
