#pragma once

#include <algorithm>
#include <numeric>
#include <vector>

namespace localemix {

// Union-find over the indices below `size`.
class DisjointSets {
 public:
  explicit DisjointSets(size_t size) : parents_(size) {
    std::iota(parents_.begin(), parents_.end(), 0);
  }

  void JoinSets(size_t a, size_t b) {
    a = FindRoot(a);
    b = FindRoot(b);
    parents_[std::max(a, b)] = std::min(a, b);
  }

  // Returns each index's set, numbered from 0 in order of first appearance.
  std::vector<size_t> NumberSets() {
    std::vector<size_t> numbers(parents_.size());
    size_t set_count = 0;
    for (size_t index = 0; index < numbers.size(); ++index) {
      const size_t root = FindRoot(index);
      numbers[index] = root == index ? set_count++ : numbers[root];
    }
    return numbers;
  }

 private:
  size_t FindRoot(size_t index) {
    while (parents_[index] != index) index = parents_[index] = parents_[parents_[index]];
    return index;
  }

  std::vector<size_t> parents_;
};

}  // namespace localemix
