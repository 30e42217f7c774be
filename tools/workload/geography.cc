#include "workload/geography.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <array>
#include <unordered_set>

#include "base/text.h"
#include "workload/csv_reader.h"
#include "workload/fault.h"
#include "workload/latency_model.h"

namespace localemix {
namespace {

constexpr std::array<std::string_view, kContinentCount> kContinentCodes = {"EU", "NA", "AS",
                                                                           "SA", "OC", "AF"};

// Returns each source city's round trips. A city without a row has none.
std::vector<std::vector<Duration>> ReadRoundTrips(CsvReader& reader, const LatencyMatrix& matrix) {
  const size_t city_count = matrix.GetCityNames().size();
  std::vector<std::vector<Duration>> round_trips(city_count);
  while (reader.ReadRow()) {
    const auto source = matrix.FindCityIndex(reader.GetText(0));
    if (!source || !round_trips[*source].empty()) {
      reader.RejectField(0,
                         source ? "an earlier row has the same city" : "no column has this name");
      break;
    }
    for (size_t target = 0; target < city_count; ++target) {
      round_trips[*source].push_back(
          target == *source ? Duration{} : reader.ParseMilliseconds(1 + target, kMaxInjectedDelay));
    }
  }
  return round_trips;
}

}  // namespace

LatencyMatrix::LatencyMatrix(std::vector<std::string> city_names)
    : city_names_(std::move(city_names)),
      delays_(city_names_.size() * city_names_.size(), kIntraCityDelay) {
  for (size_t index = 0; index < city_names_.size(); ++index) {
    index_by_lowercase_name_.emplace(absl::AsciiStrToLower(city_names_[index]), index);
  }
}

std::optional<size_t> LatencyMatrix::FindCityIndex(std::string_view name) const {
  const auto entry = index_by_lowercase_name_.find(absl::AsciiStrToLower(std::string(name)));
  if (entry == index_by_lowercase_name_.end()) return std::nullopt;
  return entry->second;
}

void LatencyMatrix::SetDelay(size_t city_index, size_t other_city_index, Duration delay) {
  delays_[city_index * city_names_.size() + other_city_index] = delay;
  delays_[other_city_index * city_names_.size() + city_index] = delay;
}

Result<LatencyMatrix> ReadLatencyMatrix(const std::filesystem::path& path) {
  CsvReader reader(path, {"city"});
  std::vector<std::string> names;
  for (size_t column = 1; column < reader.GetColumnCount(); ++column) {
    names.push_back(reader.GetColumnName(column));
  }
  LatencyMatrix matrix(names);
  const auto round_trips = ReadRoundTrips(reader, matrix);
  if (!reader.GetStatus()) return MakeError(reader.GetStatus().error());

  for (size_t source = 0; source < names.size(); ++source) {
    if (round_trips[source].empty()) {
      const bool is_repeated = matrix.FindCityIndex(names[source]) != source;
      return MakeError(fmt::format("{}: column {} {}", path.string(), QuoteText(names[source]),
                                   is_repeated ? "occurs twice" : "has no row"));
    }
    for (size_t target = 0; target < source; ++target) {
      matrix.SetDelay(source, target,
                      (round_trips[source][target] + round_trips[target][source]) / 4);
    }
  }
  return matrix;
}

Result<std::vector<City>> ReadCities(const std::filesystem::path& path,
                                     const LatencyMatrix& matrix) {
  enum { kName, kContinent, kLatitude, kLongitude };
  CsvReader reader(path, {"name", "continent", "lat", "lon"});
  std::vector<City> cities;
  std::unordered_set<std::string> lowercase_names;
  while (reader.ReadRow()) {
    cities.push_back({std::string(reader.GetText(kName)),
                      static_cast<Continent>(reader.ParseChoice(kContinent, kContinentCodes)),
                      reader.ParseNumber(kLatitude, -90, 90),
                      reader.ParseNumber(kLongitude, -180, 180)});
    if (!matrix.FindCityIndex(cities.back().name)) {
      reader.RejectField(kName,
                         "the latency matrix has no such city: add it there, or remove this row");
    } else if (!lowercase_names.insert(absl::AsciiStrToLower(cities.back().name)).second) {
      reader.RejectField(kName, "an earlier row has the same city");
    }
  }
  return reader.GetStatus().map([&] { return std::move(cities); });
}

Result<Geography> LoadGeography(const std::filesystem::path& latency_file,
                                std::filesystem::path cities_file) {
  Result<LatencyMatrix> matrix =
      latency_file.empty() ? BuildModelMatrix() : ReadLatencyMatrix(latency_file);
  if (!matrix) return MakeError(matrix.error());
  if (cities_file.empty() && !latency_file.empty())
    cities_file = latency_file.parent_path() / "cities.csv";
  Result<std::vector<City>> cities =
      cities_file.empty() ? GetModelCities() : ReadCities(cities_file, *matrix);
  if (!cities) return MakeError(cities.error());
  return Geography{std::move(*cities), std::move(*matrix)};
}

std::vector<std::string> GetDefaultSiteNames() {
  return {"Los Angeles", "Dallas",       "Washington", "Sao Paulo", "London", "Frankfurt",
          "Stockholm",   "Johannesburg", "Pune",       "Singapore", "Tokyo",  "Sydney"};
}

}  // namespace localemix
