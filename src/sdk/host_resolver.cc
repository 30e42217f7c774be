#include "sdk/host_resolver.h"

#include <algorithm>
#include <set>
#include <thread>

#include "client/client_timing.h"
#include "protocol/token.h"

namespace localemix {

HostResolver::HostResolver(const std::vector<HostName>& hosts, Lookup lookup)
    : lookup_(std::move(lookup)) {
  for (const HostName& host : hosts) entries_.push_back({host});
}

std::optional<std::vector<Address>> HostResolver::Poll(TimePoint now, bool is_unreachable) {
  bool has_changed = false;
  for (Entry& entry : entries_) {
    if (entry.result.valid()) {
      has_changed |= FinishLookup(entry);
    } else if (!entry.lookup_time ||
               (is_unreachable && now >= *entry.lookup_time + kClientTiming.probe_interval)) {
      StartLookup(now, entry);
    }
  }
  if (!is_unreachable || !rotation_time_) rotation_time_ = now;
  if (now >= *rotation_time_ + kClientTiming.probe_interval) {
    rotation_time_ = now;
    ++rotation_count_;
    has_changed = true;
  }
  if (!has_changed) return std::nullopt;
  std::vector<Address> addresses = SelectAddresses();
  if (addresses == selected_addresses_) return std::nullopt;
  return selected_addresses_ = std::move(addresses);
}

std::vector<Address> HostResolver::SelectAddresses() const {
  std::array<std::set<Address>, 2> families;
  for (const Entry& entry : entries_) {
    for (const Address& address : entry.addresses)
      families[IsIpv4Address(address) ? 0 : 1].insert(address);
  }
  std::vector<Address> addresses;
  for (const std::set<Address>& family : families) {
    // Each selection takes every n-th address, which spreads it over the sites' networks.
    const size_t stride = (family.size() + kMaxBootstrapAddresses - 1) / kMaxBootstrapAddresses;
    for (size_t index = 0; const Address& address : family) {
      if (index++ % stride == rotation_count_ % stride) addresses.push_back(address);
    }
  }
  return addresses;
}

void HostResolver::StartLookup(TimePoint now, Entry& entry) const {
  entry.lookup_time = now;
  std::packaged_task<std::vector<Address>(const HostName&)> task(lookup_);
  entry.result = task.get_future();
  try {
    std::thread(std::move(task), entry.host).detach();
  } catch (const std::system_error&) {
    entry.result = {};  // No thread is available, which counts as a failed lookup.
  }
}

bool HostResolver::FinishLookup(Entry& entry) {
  if (entry.result.wait_for(0s) != std::future_status::ready) return false;
  std::vector<Address> addresses = entry.result.get();
  if (addresses.empty() || addresses == entry.addresses) return false;
  entry.addresses = std::move(addresses);
  return true;
}

}  // namespace localemix
