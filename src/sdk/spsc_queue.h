#pragma once

#include <atomic>
#include <cstddef>
#include <vector>

namespace localemix {

// A wait-free queue between one producer thread and one consumer thread.
template <typename T, size_t Capacity>
class SpscQueue {
 public:
  // For the producer. Returns false if the queue is full.
  bool TryPush(const T& value) {
    const size_t end = end_.load(std::memory_order_relaxed);
    if (end - begin_.load(std::memory_order_acquire) == Capacity) return false;
    items_[end % Capacity] = value;
    end_.store(end + 1, std::memory_order_release);
    return true;
  }

  // For the consumer. Returns null if the queue is empty. The element is valid until PopFront.
  T* PeekFront() {
    const size_t begin = begin_.load(std::memory_order_relaxed);
    return begin == end_.load(std::memory_order_acquire) ? nullptr : &items_[begin % Capacity];
  }
  void PopFront() {
    begin_.store(begin_.load(std::memory_order_relaxed) + 1, std::memory_order_release);
  }

 private:
  static_assert(std::atomic<size_t>::is_always_lock_free);
  static_assert((Capacity & (Capacity - 1)) == 0, "the counters must wrap at a multiple of it");

  std::vector<T> items_ = std::vector<T>(Capacity);
  std::atomic<size_t> begin_ = 0;
  std::atomic<size_t> end_ = 0;
};

}  // namespace localemix
