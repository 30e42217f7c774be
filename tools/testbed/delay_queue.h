#pragma once

#include <deque>
#include <vector>

#include "testbed/link_datagram.h"

namespace localemix {

// Holds datagrams until their time, which lies within seconds of the others'. It is a calendar
// queue: the datagrams of each millisecond are contiguous, and are sorted when the first is due.
class DelayQueue {
 public:
  // Copies `datagram.data`.
  void Push(const LinkDatagram& datagram);

  // The earliest time in the queue, or kNever.
  Duration GetNextTime() const { return next_time_; }

  // Removes the earliest datagram; equal times leave in the order of Push. The result's data is
  // valid until the next Push.
  LinkDatagram Pop();

 private:
  struct Entry {
    Duration time;
    EndpointId source;
    EndpointId destination;
    uint32_t offset;  // Into Bucket::bytes.
    uint32_t size;
  };
  struct Bucket {
    std::vector<Entry> entries;
    Bytes bytes;
    bool is_sorted = false;  // With the earliest entry last.
  };

  Bucket& GetBucket(Duration time);
  void SortFirstBucket();

  Duration next_time_ = kNever;
  std::chrono::milliseconds first_bucket_time_{};
  std::deque<Bucket> buckets_;  // The first one is not empty.
  std::vector<Bucket> spare_buckets_;
};

}  // namespace localemix
