#include "base/text.h"

#include <gtest/gtest.h>

namespace localemix {
namespace {

TEST(TextTest, ParseIntegerRequiresWholeTextInRange) {
  EXPECT_EQ(ParseInteger<uint8_t>("255"), 255);
  for (const char* text : {"", "256", "-1", "1x", " 1"})
    EXPECT_FALSE(ParseInteger<uint8_t>(text)) << text;
}

TEST(TextTest, TrimRemovesByteOrderMarkAndWhiteSpace) {
  EXPECT_EQ(TrimText("\xEF\xBB\xBF a b\r\n"), "a b");
  EXPECT_EQ(TrimText(" \n"), "");
}

TEST(TextTest, QuotedTextIsOneBoundedLine) {
  EXPECT_EQ(QuoteText("a\nb"), "\"a?b\"");
  EXPECT_EQ(QuoteText(std::string(1000, 'x')), '"' + std::string(64, 'x') + "...\"");
}

}  // namespace
}  // namespace localemix
