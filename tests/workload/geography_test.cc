#include "workload/geography.h"

#include <gmock/gmock.h>

#include <fstream>

#include "tests/support/temporary_directory.h"
#include "workload/latency_model.h"

namespace localemix {
namespace {

using testing::HasSubstr;

Result<LatencyMatrix> ParseMatrix(std::string_view contents) {
  const TemporaryDirectory directory;
  std::ofstream(directory.GetPath() / "rtt.csv") << contents;
  return ReadLatencyMatrix(directory.GetPath() / "rtt.csv");
}

std::string GetMatrixError(std::string_view contents) {
  const Result<LatencyMatrix> matrix = ParseMatrix(contents);
  return matrix ? "no error" : matrix.error();
}

TEST(LatencyMatrixTest, HalvesTheMeanRoundTrip) {
  const LatencyMatrix matrix = ParseMatrix("city,Oslo,Lima\nLima,220,\nOslo,,180\n").value();
  EXPECT_EQ(matrix.FindCityIndex("LIMA"), 1);
  EXPECT_EQ(matrix.GetDelay(0, 1), 100ms);
  EXPECT_EQ(matrix.GetDelay(1, 0), 100ms);
  EXPECT_EQ(matrix.GetDelay(1, 1), 500us);
}

TEST(LatencyMatrixTest, ReadsTriangularTablesAnEmptyCornerAndRemarks) {
  for (const char* contents :
       {"city,Oslo,Lima\nOslo,0,200\nLima,0,0\n", "city,Oslo,Lima\nOslo,,\nLima,200,\n",
        "Round trips\n;Oslo;Lima\nOslo;;200\nLima;200;\n", "\tOslo\tLima\nOslo\t\t200\nLima\t200\n",
        "city,Oslo,Notes,Lima\nOslo,,2 probes,200\nLima,200,,\n"}) {
    const Result<LatencyMatrix> matrix = ParseMatrix(contents);
    ASSERT_TRUE(matrix) << matrix.error();
    EXPECT_THAT(matrix->GetCityNames(), testing::ElementsAre("Oslo", "Lima")) << contents;
    EXPECT_EQ(matrix->GetDelay(0, 1), 100ms) << contents;
  }
}

TEST(LatencyMatrixTest, RejectsIncompleteTables) {
  EXPECT_THAT(GetMatrixError("city,Oslo,Lima\nOslo,,180\n"), HasSubstr("\"Lima\" has no row"));
  EXPECT_THAT(GetMatrixError("city,Oslo,Lima\nOslo,,\nLima,,\n"),
              HasSubstr("between \"Oslo\" and \"Lima\" is empty in both rows"));
  EXPECT_THAT(GetMatrixError("city,Oslo,Lima\nOslo,,far\nLima,9,\n"),
              HasSubstr("rtt.csv:2: Lima is \"far\""));
  EXPECT_THAT(GetMatrixError("city,Oslo,Oslo\nOslo,,1\n"), HasSubstr("occurs twice"));
}

TEST(GeographyTest, NamesACityThatTheLatencyFileLacks) {
  const TemporaryDirectory directory;
  std::ofstream(directory.GetPath() / "rtt.csv") << "city,Oslo,Lima\nLima,220,\nOslo,,180\n";
  std::ofstream(directory.GetPath() / "cities.csv")
      << "name,continent,lat,lon\nLima,SA,\u221212,-77\nOlso,EU,60,11\n";
  const Result<Geography> geography = LoadGeography(directory.GetPath() / "rtt.csv", {});
  ASSERT_FALSE(geography);
  EXPECT_THAT(geography.error(),
              HasSubstr("cities.csv:3: name is \"Olso\": the latency matrix has no such city"));
}

TEST(LatencyModelTest, ConnectsAllCitiesAndHasTheDefaultSites) {
  const LatencyMatrix matrix = BuildModelMatrix();
  ASSERT_GE(matrix.GetCityNames().size(), 100);
  for (const std::string& name : GetDefaultSiteNames()) {
    const size_t site = matrix.FindCityIndex(name).value();
    for (size_t city = 0; city < matrix.GetCityNames().size(); ++city) {
      EXPECT_LT(matrix.GetDelay(site, city), 350ms)
          << name << " to " << matrix.GetCityNames()[city];
    }
  }
  const Duration delay =
      matrix.GetDelay(*matrix.FindCityIndex("Sydney"), *matrix.FindCityIndex("Frankfurt"));
  EXPECT_NEAR(ToMilliseconds(delay), 137, 30);
}

}  // namespace
}  // namespace localemix
