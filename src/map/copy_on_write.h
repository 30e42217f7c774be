#pragma once

#include <memory>

namespace localemix {

// A value whose copies share their storage until one of them is modified. Different threads may use
// different copies.
template <typename T>
class CopyOnWrite {
 public:
  const T& operator*() const { return value_ ? *value_ : GetDefaultValue(); }
  const T* operator->() const { return &**this; }

  // Invalidates references into this copy. The result is valid until this object is next copied.
  T& GetMutable() {
    if (value_.use_count() != 1) value_ = std::make_shared<T>(**this);
    // use_count() is a relaxed load. Destroying a copy decrements the count with acquire order,
    // which orders the caller's writes after the reads of threads that have released their copies.
    return *std::shared_ptr<T>(value_);
  }

 private:
  static const T& GetDefaultValue() {
    static const T kDefaultValue{};
    return kDefaultValue;
  }

  std::shared_ptr<T> value_;  // Null stands for a default-constructed T.
};

}  // namespace localemix
