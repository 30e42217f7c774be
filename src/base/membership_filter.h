#pragma once

#include <bit>
#include <vector>

#include "base/random.h"

namespace localemix {

// A Bloom filter with one hash function. At its capacity, at most 3% of absent keys pass it.
class MembershipFilter {
 public:
  explicit MembershipFilter(size_t capacity) : bits_(std::bit_ceil(32 * capacity)) {}

  void InsertKey(uint64_t key) { bits_[GetIndex(key)] = true; }
  bool MayContainKey(uint64_t key) const { return bits_[GetIndex(key)]; }

 private:
  size_t GetIndex(uint64_t key) const { return HashInteger(key) & (bits_.size() - 1); }

  std::vector<bool> bits_;
};

}  // namespace localemix
