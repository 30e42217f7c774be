#include "workload/geography.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <array>
#include <boost/algorithm/string/predicate.hpp>
#include <unordered_set>

#include "base/text.h"
#include "workload/csv_reader.h"
#include "workload/fault.h"
#include "workload/latency_model.h"

namespace localemix {
namespace {

constexpr std::array<std::string_view, kContinentCount> kContinentCodes = {"EU", "NA", "AS",
                                                                           "SA", "OC", "AF"};

// Spreadsheets and data frames leave the corner cell of a matrix empty.
CsvReader OpenMatrixFile(const std::filesystem::path& path) {
  CsvReader reader(path, {"city"});
  if (reader.GetStatus()) return reader;
  CsvReader unnamed_reader(path, {""});
  return unnamed_reader.GetStatus() ? std::move(unnamed_reader) : std::move(reader);
}

struct CityColumns {
  std::vector<std::string> names;
  std::vector<size_t> indices;
};

// Leaves out each column that has neither a row of its name nor a number, such as one of remarks.
CityColumns FindCityColumns(const std::filesystem::path& path) {
  CsvReader reader = OpenMatrixFile(path);
  std::vector<bool> is_city(reader.GetColumnCount());
  while (reader.ReadRow()) {
    for (size_t column = 1; column < is_city.size(); ++column) {
      const std::string_view text = reader.GetText(column);
      if (boost::iequals(reader.GetColumnName(column), reader.GetText(0)) ||
          (!text.empty() && text.find_first_not_of("0123456789.,") == std::string_view::npos))
        is_city[column] = true;
    }
  }
  CityColumns columns;
  for (size_t column = 1; column < is_city.size(); ++column) {
    if (!is_city[column]) continue;
    columns.names.push_back(reader.GetColumnName(column));
    columns.indices.push_back(column);
  }
  return columns;
}

using RoundTripRow = std::vector<std::optional<Duration>>;

// Returns each source city's round trips. A city without a row has none.
std::vector<RoundTripRow> ReadRoundTrips(CsvReader& reader, const LatencyMatrix& matrix,
                                         std::span<const size_t> columns) {
  std::vector<RoundTripRow> round_trips(columns.size());
  while (reader.ReadRow()) {
    const auto source = matrix.FindCityIndex(reader.GetText(0));
    if (!source || !round_trips[*source].empty()) {
      reader.RejectField(0,
                         source ? "an earlier row has the same city" : "no column has this name");
      break;
    }
    round_trips[*source].resize(columns.size());
    for (size_t target = 0; target < columns.size(); ++target) {
      if (target != *source && !reader.GetText(columns[target]).empty())
        round_trips[*source][target] = reader.ParseMilliseconds(columns[target], kMaxInjectedDelay);
    }
  }
  return round_trips;
}

// A triangular matrix has empty cells or zeros in its unused half.
Duration AverageRoundTrips(Duration forward, Duration backward) {
  return forward > 0s && backward > 0s ? (forward + backward) / 2 : forward + backward;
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
  const auto [names, columns] = FindCityColumns(path);
  LatencyMatrix matrix(names);
  CsvReader reader = OpenMatrixFile(path);
  const auto round_trips = ReadRoundTrips(reader, matrix, columns);
  if (!reader.GetStatus()) return MakeError(reader.GetStatus().error());

  for (size_t source = 0; source < names.size(); ++source) {
    if (round_trips[source].empty()) {
      const bool is_repeated = matrix.FindCityIndex(names[source]) != source;
      return MakeError(fmt::format("{}: column {} {}", path.string(), QuoteText(names[source]),
                                   is_repeated ? "occurs twice" : "has no row"));
    }
    for (size_t target = 0; target < source; ++target) {
      const std::optional<Duration> forward = round_trips[source][target];
      const std::optional<Duration> backward = round_trips[target][source];
      if (!forward && !backward) {
        return MakeError(fmt::format("{}: the round trip between {} and {} is empty in both rows",
                                     path.string(), QuoteText(names[target]),
                                     QuoteText(names[source])));
      }
      matrix.SetDelay(source, target,
                      AverageRoundTrips(forward.value_or(0s), backward.value_or(0s)) / 2);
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
