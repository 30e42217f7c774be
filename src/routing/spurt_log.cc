#include "routing/spurt_log.h"

#include <absl/hash/hash.h>
#include <absl/types/span.h>

#include <algorithm>
#include <utility>

#include "base/prefetch.h"

namespace localemix {
namespace {

constexpr Duration kPollInterval = 100ms;
constexpr int kFramesPerRecord = 1s / kFrameDuration;
// A subscriber drops the frames that a record overtakes, so a record waits for this long. The end
// of a spurt is more urgent, because no later frame can reveal its loss.
constexpr Duration kSpurtEndDelay = 100ms;
constexpr Duration kRecordDelay = 500ms;
constexpr Duration kRetentionTime = 3s;

}  // namespace

void SpurtLog::Entry::AddRecipients(std::span<const NodeId> mixers) {
  const size_t hash = absl::HashOf(absl::MakeConstSpan(mixers));
  if (std::exchange(last_added_hash, hash) == hash) return;
  for (const NodeId mixer : mixers) {
    if (std::find(recipients.begin(), recipients.end(), mixer) == recipients.end())
      recipients.push_back(mixer);
  }
}

void SpurtLog::AddFrame(TimePoint now, const VoiceFrame& frame,
                        std::span<const NodeId> subscribers) {
  Entry*& entry = open_entries_[frame.speaker_id];
  bool extends_entry = false;
  if (entry != nullptr && entry->record.stream_id == frame.stream_id) {
    const int32_t distance = SubtractSequences(frame.sequence, entry->record.sequence);
    if (distance <= 0 && distance >= -entry->record.spurt_index) return;
    extends_entry = distance > 0 && distance <= frame.spurt_index && entry->sent_count == 0;
  }
  if (extends_entry &&
      SubtractSequences(frame.sequence, entry->first_sequence) >= kFramesPerRecord) {
    entry->due_time = now + kRecordDelay;
    extends_entry = false;
  }
  if (!extends_entry) {
    entry = &entries_.emplace_back();
    entry->first_sequence = frame.sequence;
  }
  entry->AddRecipients(subscribers);
  entry->record = frame;
  entry->record.payload = {};
  entry->record.best_delays = {};
  entry->due_time = now + kSpurtEndDelay;
}

void SpurtLog::PrefetchSpeaker(PlayerId speaker_id) const {
  const auto entry = open_entries_.find(speaker_id);
  if (entry != open_entries_.end()) PrefetchObject(*entry->second);
}

void SpurtLog::AddRecord(const VoiceFrame& record) {
  entries_.push_back({.record = record, .due_time = record.capture_time + kRecordDelay});
}

void SpurtLog::RemoveRecipient(NodeId mixer) {
  for (Entry& entry : entries_) {
    const auto sent_end = entry.recipients.begin() + entry.sent_count;
    const auto recipient = std::find(entry.recipients.begin(), sent_end, mixer);
    if (recipient == sent_end) continue;
    entry.recipients.erase(recipient);
    --entry.sent_count;
    entry.last_added_hash = 0;
  }
}

TimePoint SpurtLog::Poll(TimePoint now, SubscriberLookup find_subscribers,
                         RecordSender send_record) {
  if (entries_.empty()) return kDistantFuture;
  if (now < poll_time_) return poll_time_;
  poll_time_ = now + kPollInterval;
  for (Entry& entry : entries_) {
    entry.AddRecipients(find_subscribers(entry.record.pose));
    while (now >= entry.due_time && entry.sent_count < entry.recipients.size())
      send_record(entry.recipients[entry.sent_count++], entry.record);
  }
  for (; !entries_.empty() && now >= entries_.front().due_time + kRetentionTime;
       entries_.pop_front()) {
    const auto open = open_entries_.find(entries_.front().record.speaker_id);
    if (open != open_entries_.end() && open->second == &entries_.front()) open_entries_.erase(open);
  }
  return poll_time_;
}

}  // namespace localemix
