#include "testbed/delay_queue.h"

#include <algorithm>

namespace localemix {

void DelayQueue::Push(const LinkDatagram& datagram) {
  Bucket& bucket = GetBucket(datagram.time);
  bucket.entries.push_back({datagram.time, datagram.source, datagram.destination,
                            static_cast<uint32_t>(bucket.bytes.size()),
                            static_cast<uint32_t>(datagram.data.size())});
  bucket.bytes.insert(bucket.bytes.end(), datagram.data.begin(), datagram.data.end());
  bucket.is_sorted = false;
  next_time_ = std::min(next_time_, datagram.time);
}

LinkDatagram DelayQueue::Pop() {
  SortFirstBucket();
  Bucket& bucket = buckets_.front();
  const Entry entry = bucket.entries.back();
  const ByteView data = ByteView(bucket.bytes).subspan(entry.offset, entry.size);
  bucket.entries.pop_back();
  if (bucket.entries.empty()) spare_buckets_.push_back(std::exchange(bucket, {}));
  for (; !buckets_.empty() && buckets_.front().entries.empty(); ++first_bucket_time_) {
    buckets_.pop_front();
  }
  if (!buckets_.empty()) SortFirstBucket();
  next_time_ = buckets_.empty() ? kNever : buckets_.front().entries.back().time;
  return {entry.time, entry.source, entry.destination, data};
}

DelayQueue::Bucket& DelayQueue::GetBucket(Duration time) {
  const auto bucket_time = std::chrono::floor<std::chrono::milliseconds>(time);
  if (buckets_.empty()) first_bucket_time_ = bucket_time;
  for (; bucket_time < first_bucket_time_; --first_bucket_time_) buckets_.emplace_front();
  const size_t index = (bucket_time - first_bucket_time_).count();
  if (index >= buckets_.size()) buckets_.resize(index + 1);

  Bucket& bucket = buckets_[index];
  if (bucket.entries.empty() && !spare_buckets_.empty()) {
    bucket = std::move(spare_buckets_.back());
    bucket.bytes.clear();
    spare_buckets_.pop_back();
  }
  return bucket;
}

void DelayQueue::SortFirstBucket() {
  Bucket& bucket = buckets_.front();
  if (std::exchange(bucket.is_sorted, true)) return;
  std::sort(bucket.entries.begin(), bucket.entries.end(), [](const Entry& a, const Entry& b) {
    return std::tie(a.time, a.offset) > std::tie(b.time, b.offset);
  });
}

}  // namespace localemix
