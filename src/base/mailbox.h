#pragma once

#include <atomic>
#include <memory>
#include <utility>

namespace localemix {

// A lock-free FIFO queue with any number of producers, and one consumer at a time. A preempted
// thread blocks no other.
template <typename T>
class Mailbox {
 public:
  Mailbox() = default;
  Mailbox(const Mailbox&) = delete;
  ~Mailbox() {
    ConsumeAll([](T&) {});
  }

  void Push(T value) {
    ++size_;
    auto* node = new Node{std::move(value), newest_.load()};
    while (!newest_.compare_exchange_weak(node->next, node)) {
    }
  }

  // Calls `consume(value)` for each value that was pushed before this call, oldest first.
  template <typename Function>
  void ConsumeAll(const Function& consume) {
    if (IsEmpty()) return;
    Node* oldest = nullptr;
    size_t count = 0;
    for (Node* node = newest_.exchange(nullptr); node != nullptr; ++count)
      node = std::exchange(node->next, std::exchange(oldest, node));
    size_ -= count;
    while (oldest != nullptr) {
      const std::unique_ptr<Node> node(std::exchange(oldest, oldest->next));
      consume(node->value);
    }
  }

  bool IsEmpty() const { return newest_.load() == nullptr; }
  size_t GetSize() const { return size_; }

 private:
  struct Node {
    T value;
    Node* next;
  };

  std::atomic<Node*> newest_ = nullptr;
  std::atomic<size_t> size_ = 0;
};

}  // namespace localemix
