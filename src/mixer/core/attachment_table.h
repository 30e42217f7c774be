#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <vector>

#include "mixer/attachment.h"
#include "mixer/core/timer_wheel.h"

namespace localemix {

// Owns the attachments of one core, with their indexes and timers.
class AttachmentTable {
 public:
  // Sets `attachment->index`. Its connection ID is not in the table.
  Attachment& InsertAttachment(std::unique_ptr<Attachment> attachment);
  std::unique_ptr<Attachment> ExtractAttachment(const Attachment& attachment);

  Attachment& GetAttachment(uint32_t index) const { return *attachments_[index]; }
  Attachment* FindAttachment(ConnectionId connection_id) const {
    const auto entry = by_connection_.find(connection_id);
    return entry != by_connection_.end() ? entry->second : nullptr;
  }
  void PrefetchLookup(ConnectionId connection_id) const { by_connection_.prefetch(connection_id); }

  template <typename Function>
  void ForEachAttachment(const Function& function) const {
    for (const auto& attachment : attachments_) {
      if (attachment != nullptr) function(*attachment);
    }
  }

  // Schedules a service with a review for the first slot from `time` on, unless an earlier one is
  // scheduled.
  void ScheduleService(Attachment& attachment, TimePoint time) {
    attachment.review_deadline = std::min(attachment.review_deadline, time);
    timers_.ScheduleTimer(attachment.index, CeilToSlot(time));
  }
  // Schedules a service with a review for the next TakeDueIndexes.
  void RequestService(Attachment& attachment) { ScheduleService(attachment, kDistantPast); }
  // Replaces the time of the next service, but postpones no review that is scheduled.
  void SetServiceTime(const Attachment& attachment, TimePoint time) {
    timers_.SetTimer(attachment.index, CeilToSlot(std::min(time, attachment.review_deadline)));
  }
  void PrefetchTimer(uint32_t index) const { timers_.PrefetchTimer(index); }
  // Unschedules the due services. The result is valid until the next call.
  std::span<const uint32_t> TakeDueIndexes(TimePoint now) {
    return timers_.TakeDueTimers(FloorToSlot(now));
  }
  TimePoint GetNextServiceTime() const { return GetSlotTime(timers_.FindNextSlot()); }

 private:
  std::vector<std::unique_ptr<Attachment>> attachments_;
  std::vector<uint32_t> free_indexes_;
  absl::flat_hash_map<ConnectionId, Attachment*> by_connection_;
  TimerWheel timers_;
};

}  // namespace localemix
