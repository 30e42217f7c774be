#pragma once

#include <span>
#include <vector>

#include "protocol/notice.h"

namespace localemix {

// A listener's unsent notices. Merges those about consecutive frames.
class NoticeQueue {
 public:
  void AddNotice(const Notice& notice);
  std::span<const Notice> GetNotices() const { return notices_; }
  void ClearNotices() { notices_.clear(); }

 private:
  std::vector<Notice> notices_;
};

}  // namespace localemix
