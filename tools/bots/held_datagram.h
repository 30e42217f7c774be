#pragma once

#include <deque>
#include <utility>

#include "base/prefetch.h"
#include "testbed/link_datagram.h"

namespace localemix {

// A datagram on its way to a bot. It is a list node with its payload inside, so that reaching the
// payload costs one cache miss.
struct alignas(64) HeldDatagram {
  HeldDatagram* next = nullptr;
  Duration time{};
  Duration queue_delay{};
  EndpointId source{};
  uint32_t size = 0;
  DatagramBuffer buffer;

  LinkDatagram ToLinkDatagram(EndpointId destination) const {
    return {time, source, destination, ByteView(buffer).first(size), queue_delay};
  }
};

// Starts loading a datagram of a mix's usual size, without reading it. `datagram` may be null.
inline void PrefetchDatagram(const HeldDatagram* datagram) {
  constexpr size_t kUsualSize = 192;
  if (datagram != nullptr) PrefetchBytes(datagram, kUsualSize);
}

// A list that does not own its datagrams.
class HeldDatagramList {
 public:
  // Null if the list is empty.
  HeldDatagram* GetFront() const { return front_; }
  HeldDatagram& PopFront() { return *std::exchange(front_, front_->next); }
  void PushFront(HeldDatagram& datagram) { datagram.next = std::exchange(front_, &datagram); }

  // Keeps the list ordered by time, and equal times in the order of insertion.
  void InsertByTime(HeldDatagram& datagram) {
    HeldDatagram** link = &front_;
    while (*link != nullptr && (*link)->time <= datagram.time) link = &(*link)->next;
    datagram.next = std::exchange(*link, &datagram);
  }
  // Leaves this list empty.
  HeldDatagramList TakeReversed() {
    HeldDatagramList reversed;
    while (front_ != nullptr) reversed.PushFront(PopFront());
    return reversed;
  }

 private:
  HeldDatagram* front_ = nullptr;
};

// Owns datagrams. The last one that was released is reused first, while it is still in the cache.
class HeldDatagramPool {
 public:
  HeldDatagram& CopyDatagram(const LinkDatagram& datagram) {
    HeldDatagram& copy = free_.GetFront() != nullptr ? free_.PopFront() : storage_.emplace_back();
    copy.time = datagram.time;
    copy.queue_delay = datagram.queue_delay;
    copy.source = datagram.source;
    copy.size = datagram.data.size();
    std::ranges::copy(datagram.data, copy.buffer.begin());
    return copy;
  }
  void ReleaseDatagram(HeldDatagram& datagram) { free_.PushFront(datagram); }

 private:
  std::deque<HeldDatagram> storage_;
  HeldDatagramList free_;
};

}  // namespace localemix
