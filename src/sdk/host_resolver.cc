#include "sdk/host_resolver.h"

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
  if (!has_changed) return std::nullopt;
  std::vector<Address> addresses;
  for (const Entry& entry : entries_)
    addresses.insert(addresses.end(), entry.addresses.begin(), entry.addresses.end());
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

bool HostResolver::FinishLookup(Entry& entry) const {
  if (entry.result.wait_for(0s) != std::future_status::ready) return false;
  // The names share a token's limit, for each address family.
  std::array<size_t, 2> counts{};
  std::vector<Address> addresses = entry.result.get();
  std::erase_if(addresses, [&](const Address& address) {
    return ++counts[IsIpv4Address(address) ? 0 : 1] > kMaxBootstrapAddresses / entries_.size();
  });
  if (addresses.empty() || addresses == entry.addresses) return false;
  entry.addresses = std::move(addresses);
  return true;
}

}  // namespace localemix
