#include "mixing/frame_ledger.h"

#include <gtest/gtest.h>

namespace localemix {
namespace {

TEST(FrameLedgerTest, CountsALostTailOnceEvenAfterALaterSpurt) {
  FrameLedger ledger;
  ledger.AddFrame({.sequence = UINT32_MAX, .spurt_index = 5});
  ledger.AddFrame({.sequence = 20, .spurt_index = 1});
  const VoiceFrame record{.sequence = 2, .spurt_index = 8};
  EXPECT_EQ(ledger.AddRecord(record), 3);
  EXPECT_EQ(ledger.AddRecord(record), 0);
  EXPECT_FALSE(ledger.IsLost(UINT32_MAX));
  EXPECT_TRUE(ledger.IsLost(0));
  EXPECT_TRUE(ledger.IsLost(2));
  EXPECT_FALSE(ledger.IsLost(3));
}

TEST(FrameLedgerTest, CountsAWholeSpurtBetweenTwoOthers) {
  FrameLedger ledger;
  ledger.AddFrame({.sequence = 10});
  ledger.AddFrame({.sequence = 30});
  EXPECT_EQ(ledger.AddRecord({.sequence = 20, .spurt_index = 3}), 4);
}

TEST(FrameLedgerTest, CountsNothingForASpurtThatItHasForgotten) {
  FrameLedger ledger;
  for (uint32_t sequence = 0; sequence < 1000; sequence += 10)
    ledger.AddFrame({.sequence = sequence});
  EXPECT_EQ(ledger.AddRecord({.sequence = 20}), 0);
}

}  // namespace
}  // namespace localemix
