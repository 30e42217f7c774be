#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>
#include <vector>

#include "protocol/notice.h"

namespace localemix {

// A listener's unsent notices. Merges those about consecutive frames.
class NoticeQueue {
 public:
  void AddNotice(const Notice& notice);
  std::span<const Notice> GetNotices() const { return notices_; }
  // Replaces the `late` notices about a crowd by one refusal of all speakers.
  void SummarizeLosses();
  void ClearNotices();

 private:
  std::vector<Notice> notices_;
  absl::flat_hash_map<std::pair<NoticeReason, std::optional<PlayerId>>, size_t> last_indices_;
};

}  // namespace localemix
