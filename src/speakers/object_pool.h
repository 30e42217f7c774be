#pragma once

#include <algorithm>
#include <memory>
#include <vector>

namespace localemix {

// Keeps unused objects for reuse, the most recently returned first. It neither destroys nor resets
// them in between. Not thread-safe.
template <typename Object>
class ObjectPool {
 public:
  // Returns null if the pool is empty.
  std::unique_ptr<Object> TakeSpareObject() {
    if (objects_.empty()) return nullptr;
    std::unique_ptr<Object> object = std::move(objects_.back());
    objects_.pop_back();
    min_size_ = std::min(min_size_, objects_.size());
    return object;
  }
  std::unique_ptr<Object> TakeObject() {
    return objects_.empty() ? std::make_unique<Object>() : TakeSpareObject();
  }
  void ReturnObject(std::unique_ptr<Object> object) { objects_.push_back(std::move(object)); }

  // The object that will be taken after `skipped_count` others, or null.
  const Object* PeekObject(size_t skipped_count) const {
    return skipped_count < objects_.size() ? objects_.rbegin()[skipped_count].get() : nullptr;
  }
  size_t GetSize() const { return objects_.size(); }

  // Frees a few of the objects that have not been needed since the previous call. Call it several
  // times a second, so that a past peak leaves the memory without a long pause.
  void FreeSurplus() {
    constexpr size_t kMaxFreedCount = 256;
    constexpr size_t kSurplusDivisor = 32;
    objects_.resize(objects_.size() - std::min(min_size_ / kSurplusDivisor, kMaxFreedCount));
    min_size_ = objects_.size();
  }

 private:
  std::vector<std::unique_ptr<Object>> objects_;
  size_t min_size_ = 0;  // Since the last FreeSurplus.
};

}  // namespace localemix
