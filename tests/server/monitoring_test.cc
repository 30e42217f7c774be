#include <gmock/gmock.h>

#include "server/process/log.h"
#include "server/process/metrics.h"

namespace localemix {
namespace {

TEST(LogTest, UsersTextStaysInsideOneJsonString) {
  testing::internal::CaptureStderr();
  LogWarning("joined", {{"name", "a\"\n\x1B\xFF{}"}, {"count", 3}});
  const std::string line = testing::internal::GetCapturedStderr();
  EXPECT_THAT(line, testing::ContainsRegex(R"(^\{"time":"[0-9-]{10}T[0-9:.]{15}Z","level")"));
  EXPECT_THAT(line,
              testing::EndsWith(
                  R"("level":"warning","event":"joined","name":"a\"\n\u001b\ufffd{}","count":3})"
                  "\n"));
}

TEST(LogTest, LimitsEachEventAndCountsWhatItDrops) {
  LogFormatter formatter;
  for (int index = 0; index < kLogBurstSize + 7; ++index) {
    EXPECT_EQ(formatter.FormatEvent({}, "frequent", {}).has_value(), index < kLogBurstSize);
  }
  EXPECT_TRUE(formatter.FormatEvent({}, "rare", {}));
  EXPECT_THAT(formatter.FormatEvent(TimePoint{1s}, "frequent", {}),
              testing::Optional(testing::HasSubstr(R"("suppressed":7)")));
  EXPECT_FALSE(formatter.FormatEvent(TimePoint{1s}, "frequent", {}));
}

TEST(MetricsWriterTest, DescribesEachMetricOnceAndEscapesLabels) {
  MetricsWriter writer;
  writer.AddGauge("listeners", "Listeners.", 2, {{"site", "a\"\\\n"}});
  writer.AddGauge("listeners", "Listeners.", 0.5, {{"site", "b"}, {"role", "c"}});
  EXPECT_EQ(writer.GetText(), R"(# HELP localemix_listeners Listeners.
# TYPE localemix_listeners gauge
localemix_listeners{site="a\"\\\n"} 2
localemix_listeners{site="b",role="c"} 0.5
)");
}

TEST(MetricsWriterTest, DropsInvalidUtf8FromLabels) {
  MetricsWriter writer;
  writer.AddGauge("listeners", "Listeners.", 1, {{"site", "Bogot\xE1"}, {"city", "São"}});
  EXPECT_THAT(writer.GetText(), testing::HasSubstr(R"({site="Bogot",city="São"} 1)"));
}

}  // namespace
}  // namespace localemix
