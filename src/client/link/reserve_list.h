#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "base/address.h"

namespace localemix {

// The addresses of all mixers, which a client probes only while those of its directory are silent.
class ReserveList {
 public:
  void AddAddresses(std::span<const Address> addresses) {
    for (const Address& address : addresses) {
      std::erase(addresses_, address);
      if (addresses_.size() == kMaxSize) addresses_.pop_back();
      addresses_.insert(addresses_.begin(), address);
    }
  }

  bool Contains(const Address& address) const {
    return std::ranges::count(addresses_, address) > 0;
  }

  std::span<const Address> GetAddresses() const { return addresses_; }

 private:
  static constexpr size_t kMaxSize = 1024;

  std::vector<Address> addresses_;  // The most recently named one first.
};

}  // namespace localemix
