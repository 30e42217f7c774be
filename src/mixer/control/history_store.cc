#include "mixer/control/history_store.h"

#include "base/random.h"
#include "base/saturating.h"

namespace localemix {
namespace {

constexpr size_t kBucketCount = size_t{1} << 14;

size_t GetBucket(PlayerId player_id) { return HashInteger(ToInteger(player_id)) % kBucketCount; }

void MergeCounts(const PlayoutCounts& added, PlayoutCounts& sum) {
  if (added.frame_count > 0) {
    sum.mean_delay_ms = static_cast<uint16_t>((uint64_t{sum.mean_delay_ms} * sum.frame_count +
                                               uint64_t{added.mean_delay_ms} * added.frame_count) /
                                              (uint64_t{sum.frame_count} + added.frame_count));
  }
  sum.max_delay_ms = std::max(sum.max_delay_ms, added.max_delay_ms);
  sum.round_trip_ms = std::max(sum.round_trip_ms, added.round_trip_ms);
  AddSaturating(sum.frame_count, added.frame_count);
  AddSaturating(sum.over_budget_frame_count, added.over_budget_frame_count);
  AddSaturating(sum.missing_frame_count, added.missing_frame_count);
  AddSaturating(sum.glitch_count, added.glitch_count);
  AddSaturating(sum.mix_count, added.mix_count);
  AddSaturating(sum.lost_mix_count, added.lost_mix_count);
  for (size_t reason = 0; reason < sum.notice_counts.size(); ++reason)
    AddSaturating(sum.notice_counts[reason], added.notice_counts[reason]);
}

void MergeEntry(const HistoryEntry& added, HistoryEntry& sum) {
  MergeCounts(added.playout, sum.playout);
  AddSaturating(sum.event_count, added.event_count);
  AddSaturating(sum.refused_join_count, added.refused_join_count);
  AddSaturating(sum.failover_count, added.failover_count);
  sum.max_failover_gap_ms = std::max(sum.max_failover_gap_ms, added.max_failover_gap_ms);
  if (added.failover_count > 0) sum.failed_mixer_id = added.failed_mixer_id;
}

}  // namespace

void HistoryStore::AddEntry(const HistoryEntry& entry) {
  newest_numbers_.resize(kBucketCount);
  uint64_t& newest_number = newest_numbers_[GetBucket(entry.player_id)];
  for (uint64_t number = newest_number; number >= first_number_;) {
    Node& node = nodes_[number - first_number_];
    // Another mixer's clock may have reached the next minute first.
    if (node.entry.minute + 1 < entry.minute) break;
    if (node.entry.player_id == entry.player_id && node.entry.mixer_id == entry.mixer_id &&
        node.entry.minute == entry.minute)
      return MergeEntry(entry, node.entry);
    number = node.previous_number;
  }
  if (nodes_.size() == max_entry_count_) EraseOldestEntry();
  nodes_.push_back({entry, newest_number});
  newest_number = first_number_ + nodes_.size() - 1;
}

void HistoryStore::EraseEntriesBefore(uint32_t minute) {
  while (!nodes_.empty() && nodes_.front().entry.minute < minute) EraseOldestEntry();
}

std::vector<HistoryEntry> HistoryStore::ListEntries(PlayerId player_id) const {
  std::vector<HistoryEntry> entries;
  if (nodes_.empty()) return entries;
  for (uint64_t number = newest_numbers_[GetBucket(player_id)]; number >= first_number_;) {
    const Node& node = nodes_[number - first_number_];
    if (node.entry.player_id == player_id) entries.push_back(node.entry);
    number = node.previous_number;
  }
  return entries;
}

void HistoryStore::EraseOldestEntry() {
  nodes_.pop_front();
  ++first_number_;
}

}  // namespace localemix
