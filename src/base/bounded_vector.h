#pragma once

#include <algorithm>
#include <cstddef>
#include <initializer_list>
#include <memory>
#include <type_traits>

#include "base/result.h"

namespace localemix {

// A vector with inline storage for at most `Capacity` elements. It never allocates, and
// construction and copying cost only as much as the elements in use.
// NOLINTBEGIN(readability-identifier-naming): follows the standard container interface.
template <typename T, size_t Capacity>
class BoundedVector {
 public:
  using value_type = T;
  using const_iterator = const T*;

  BoundedVector() {}  // NOLINT(modernize-use-equals-default): leaves the storage uninitialized.
  BoundedVector(std::initializer_list<T> values) { assign(values.begin(), values.end()); }
  BoundedVector(const BoundedVector& other) { assign(other.begin(), other.end()); }
  BoundedVector& operator=(const BoundedVector& other) {
    if (this != &other) assign(other.begin(), other.end());
    return *this;
  }

  template <typename Iterator>
  void assign(Iterator first, Iterator last) {
    clear();
    for (; first != last; ++first) push_back(*first);
  }
  void push_back(const T& value) {
    static_assert(std::is_trivially_destructible_v<T>);
    LOCALEMIX_CHECK(!full());
    std::construct_at(items_ + size_++, value);
  }
  void resize(size_t size, const T& value = T{}) {
    while (size_ < size) push_back(value);
    size_ = size;
  }
  void clear() { size_ = 0; }

  static constexpr size_t max_size() { return Capacity; }
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  bool full() const { return size_ == Capacity; }
  T* data() { return items_; }
  const T* data() const { return items_; }
  T* begin() { return items_; }
  T* end() { return items_ + size_; }
  const T* begin() const { return items_; }
  const T* end() const { return items_ + size_; }
  T& operator[](size_t index) { return items_[index]; }
  const T& operator[](size_t index) const { return items_[index]; }

  bool operator==(const BoundedVector& other) const {
    return std::equal(begin(), end(), other.begin(), other.end());
  }

 private:
  size_t size_ = 0;
  union {
    T items_[Capacity];
  };
};
// NOLINTEND(readability-identifier-naming)

}  // namespace localemix
