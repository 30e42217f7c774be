#pragma once

#include <functional>
#include <future>
#include <optional>
#include <vector>

#include "base/address.h"
#include "base/time.h"

namespace localemix {

// Resolves a token's host names. Each lookup has a detached thread, so a slow name server delays
// neither the other names nor any caller, not even the destructor's.
class HostResolver {
 public:
  // Blocks, and returns nothing if the name does not resolve.
  using Lookup = std::function<std::vector<Address>(const HostName&)>;

  HostResolver(const std::vector<HostName>& hosts, Lookup lookup);

  // Returns the addresses of all names, if they have changed. While the client `is_unreachable`,
  // the names are resolved again every few seconds. Of more than kMaxBootstrapAddresses in one
  // family, it returns another subset at that interval.
  std::optional<std::vector<Address>> Poll(TimePoint now, bool is_unreachable);

 private:
  struct Entry {
    HostName host;
    std::vector<Address> addresses;
    std::future<std::vector<Address>> result;
    std::optional<TimePoint> lookup_time;
  };

  void StartLookup(TimePoint now, Entry& entry) const;
  // Returns whether the entry's addresses have changed.
  static bool FinishLookup(Entry& entry);
  std::vector<Address> SelectAddresses() const;

  Lookup lookup_;
  std::vector<Entry> entries_;
  std::vector<Address> selected_addresses_;
  std::optional<TimePoint> rotation_time_;
  size_t rotation_count_ = 0;
};

}  // namespace localemix
