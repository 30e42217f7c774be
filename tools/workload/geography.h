#pragma once

// Cities, and the network delays between them that a load test injects.

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "base/result.h"
#include "base/time.h"

namespace localemix {

enum class Continent : uint8_t { kEurope, kNorthAmerica, kAsia, kSouthAmerica, kOceania, kAfrica };
inline constexpr size_t kContinentCount = 6;

struct City {
  std::string name;
  Continent continent{};
  double latitude = 0;  // Degrees.
  double longitude = 0;
};

// Symmetric one-way delays between cities.
class LatencyMatrix {
 public:
  static constexpr Duration kIntraCityDelay = 500us;

  LatencyMatrix() = default;
  // Every delay starts as kIntraCityDelay.
  explicit LatencyMatrix(std::vector<std::string> city_names);

  const std::vector<std::string>& GetCityNames() const { return city_names_; }
  // Ignores ASCII letter case.
  std::optional<size_t> FindCityIndex(std::string_view name) const;

  Duration GetDelay(size_t city_index, size_t other_city_index) const {
    return delays_[city_index * city_names_.size() + other_city_index];
  }
  // Sets both directions.
  void SetDelay(size_t city_index, size_t other_city_index, Duration delay);

 private:
  std::vector<std::string> city_names_;
  std::unordered_map<std::string, size_t> index_by_lowercase_name_;
  std::vector<Duration> delays_;
};

// Reads a square table of round trips in milliseconds. A one-way delay is half the mean of the two
// directions' round trips.
Result<LatencyMatrix> ReadLatencyMatrix(const std::filesystem::path& path);

// Reads the columns name, continent (EU, NA, AS, SA, OC or AF), lat and lon. Each city must be in
// `matrix`.
Result<std::vector<City>> ReadCities(const std::filesystem::path& path,
                                     const LatencyMatrix& matrix);

struct Geography {
  std::vector<City> cities;
  LatencyMatrix matrix;
};

// An empty `latency_file` selects the built-in model. An empty `cities_file` selects cities.csv
// beside `latency_file`, or the model's cities.
Result<Geography> LoadGeography(const std::filesystem::path& latency_file,
                                std::filesystem::path cities_file);

// The 12 cities that have mixers unless the user names others.
std::vector<std::string> GetDefaultSiteNames();

}  // namespace localemix
