#include "mixer/control/history_store.h"

#include <gtest/gtest.h>

namespace localemix {
namespace {

TEST(HistoryStoreTest, MergesTheReportsOfOneMinuteOnOneMixer) {
  HistoryStore history;
  history.AddEntry({PlayerId{1}, 5, NodeId{1}, {.frame_count = 300, .mean_delay_ms = 100}});
  history.AddEntry({PlayerId{1}, 6, NodeId{2}});
  history.AddEntry({PlayerId{1}, 5, NodeId{1}, {.frame_count = 100, .mean_delay_ms = 140}});
  const std::vector<HistoryEntry> entries = history.ListEntries(PlayerId{1});
  ASSERT_EQ(entries.size(), 2);
  EXPECT_EQ(entries[1].playout.frame_count, 400);
  EXPECT_EQ(entries[1].playout.mean_delay_ms, 110);
  EXPECT_EQ(entries[1].event_count, 2);
}

TEST(HistoryStoreTest, DropsTheOldestEntriesBySizeAndAge) {
  constexpr uint64_t kPlayerCount = 20'000;
  HistoryStore history(3 * kPlayerCount);
  for (uint32_t minute = 0; minute < 5; ++minute) {
    for (uint64_t id = 0; id < kPlayerCount; ++id) history.AddEntry({PlayerId{id}, minute});
  }
  EXPECT_EQ(history.GetEntryCount(), 3 * kPlayerCount);
  history.EraseEntriesBefore(3);
  for (uint64_t id = 0; id < kPlayerCount; ++id) {
    const std::vector<HistoryEntry> entries = history.ListEntries(PlayerId{id});
    ASSERT_EQ(entries.size(), 2);
    EXPECT_EQ(std::tuple(entries[0].minute, entries[1].minute, entries[1].player_id),
              std::tuple(4, 3, PlayerId{id}));
  }
}

}  // namespace
}  // namespace localemix
