#include <gmock/gmock.h>

#include "server/process/log.h"
#include "server/process/metrics.h"

namespace localemix {
namespace {

TEST(LogTest, UsersTextStaysInsideOneJsonString) {
  EXPECT_EQ(LogFormatter().FormatLine({}, UnixTime{1500ms}, "info", "joined",
                                      {{"name", "a\"\n\x1B\xFF"}, {"count", 3}}),
            R"({"time":"1970-01-01T00:00:01.500000Z","level":"info","event":"joined",)"
            R"("name":"a\"\n\u001b\ufffd","count":3})"
            "\n");
}

TEST(LogTest, LimitsEachEventAndCountsWhatItDrops) {
  LogFormatter formatter;
  for (int index = 0; index < kLogBurstSize + 7; ++index) {
    EXPECT_EQ(formatter.FormatLine({}, {}, "info", "frequent", {}).has_value(),
              index < kLogBurstSize);
  }
  EXPECT_TRUE(formatter.FormatLine({}, {}, "info", "rare", {}));
  EXPECT_THAT(formatter.FormatLine(TimePoint{1s}, {}, "info", "frequent", {}),
              testing::Optional(testing::HasSubstr(R"("suppressed":7)")));
  EXPECT_FALSE(formatter.FormatLine(TimePoint{1s}, {}, "info", "frequent", {}));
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

}  // namespace
}  // namespace localemix
