#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <memory>
#include <queue>
#include <vector>

#include "mixer/attachment.h"

namespace localemix {

// Owns a mixer's attachments, with their indexes and timers.
class AttachmentTable {
 public:
  using PlayerAttachments = absl::InlinedVector<Attachment*, 2>;

  // Sets `attachment.index`. Its connection ID is not in the table.
  Attachment& InsertAttachment(Attachment attachment);
  void EraseAttachment(Attachment& attachment);

  Attachment& GetAttachment(uint32_t index) const { return *slots_[index]; }
  Attachment* FindAttachment(ConnectionId connection_id) const;
  PlayerAttachments FindPlayerAttachments(PlayerId player_id) const;
  size_t GetSize() const { return by_connection_.size(); }

  template <typename Function>
  void ForEachAttachment(const Function& function) const {
    for (const auto& slot : slots_) {
      if (slot != nullptr) function(*slot);
    }
  }

  // Has no effect if an earlier service is scheduled.
  void ScheduleService(Attachment& attachment, TimePoint time);
  // Returns an attachment whose service is due, and unschedules it; or null.
  Attachment* PopDueAttachment(TimePoint now);
  TimePoint GetNextServiceTime() const {
    return timers_.empty() ? kDistantFuture : timers_.top().first;
  }

 private:
  using Timer = std::pair<TimePoint, uint32_t>;

  std::vector<std::unique_ptr<Attachment>> slots_;
  std::vector<uint32_t> free_indexes_;
  absl::flat_hash_map<ConnectionId, Attachment*> by_connection_;
  absl::flat_hash_map<PlayerId, PlayerAttachments> by_player_;
  // An entry is obsolete unless it equals its attachment's `service_time`.
  std::priority_queue<Timer, std::vector<Timer>, std::greater<>> timers_;
};

}  // namespace localemix
