#include "testbed/packet_timeline.h"

#include <algorithm>
#include <numeric>

namespace localemix {
namespace {

using Bins = std::chrono::duration<int64_t, std::centi>;
static_assert(Bins{1} == PacketTimeline::kBinLength);

}  // namespace

void PacketTimeline::AddPackets(Duration time, uint32_t count) {
  const int64_t bin = std::chrono::floor<Bins>(time).count();
  if (counts_.empty()) first_bin_ = bin;
  if (bin < first_bin_) {
    counts_.insert(counts_.begin(), first_bin_ - bin, 0);
    first_bin_ = bin;
  }
  if (bin - first_bin_ >= std::ssize(counts_)) counts_.resize(bin - first_bin_ + 1);
  counts_[bin - first_bin_] += count;
}

void PacketTimeline::MergeFrom(const PacketTimeline& other, Duration time_offset) {
  Duration time = other.first_bin_ * kBinLength + time_offset;
  for (const uint32_t count : other.counts_) {
    AddPackets(time, count);
    time += kBinLength;
  }
}

uint64_t PacketTimeline::CountPackets(Duration start, Duration end) const {
  const auto find_bin = [&](Duration time) {
    return counts_.begin() + std::clamp<int64_t>(std::chrono::ceil<Bins>(time).count() - first_bin_,
                                                 0, std::ssize(counts_));
  };
  return std::accumulate(find_bin(start), find_bin(std::max(start, end)), uint64_t{0});
}

}  // namespace localemix
