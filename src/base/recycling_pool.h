#pragma once

#include <memory>
#include <vector>

#include "base/mailbox.h"

namespace localemix {

// Reuses the containers in which one thread passes messages to others, so that they keep their
// capacity and stay in the caches. `Object` has a member `void Clear()`. One thread at a time may
// call TakeObject. Any thread may destroy a Pointer, which must precede the pool's destruction.
template <typename Object>
class RecyclingPool {
 public:
  struct Recycler {
    RecyclingPool* pool = nullptr;

    void operator()(Object* object) const {
      object->Clear();
      pool->returned_.Push(std::unique_ptr<Object>(object));
    }
  };
  using Pointer = std::unique_ptr<Object, Recycler>;

  // The result is new or cleared.
  Pointer TakeObject() {
    returned_.ConsumeAll([&](std::unique_ptr<Object>& object) {
      if (spare_.size() < kMaxSpareCount) spare_.push_back(std::move(object));
    });
    if (spare_.empty()) return {new Object, {this}};
    Pointer object(spare_.back().release(), {this});
    spare_.pop_back();
    return object;
  }

 private:
  static constexpr size_t kMaxSpareCount = 48;  // A stalled receiver returns thousands.

  Mailbox<std::unique_ptr<Object>> returned_;
  std::vector<std::unique_ptr<Object>> spare_;
};

template <typename Object>
using Recycled = typename RecyclingPool<Object>::Pointer;

}  // namespace localemix
