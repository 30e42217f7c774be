#include "net/local_address_table.h"

#include <cstring>

namespace localemix {

LocalAddressTable::Entry LocalAddressTable::MakeEntry(const cmsghdr& control) {
  Entry entry{.size = CMSG_ALIGN(control.cmsg_len)};
  LOCALEMIX_CHECK(entry.size <= kControlSize);
  std::memcpy(entry.control.data(), &control, control.cmsg_len);
  // Routing chooses the reply's interface.
  const size_t interface_offset = control.cmsg_level == IPPROTO_IP
                                      ? offsetof(in_pktinfo, ipi_ifindex)
                                      : offsetof(in6_pktinfo, ipi6_ifindex);
  std::memset(&entry.control[CMSG_LEN(0) + interface_offset], 0, sizeof(int));
  return entry;
}

uint8_t LocalAddressTable::FindIndex(const Entry& entry) const {
  const size_t count = count_;
  for (size_t index = 1; index < count; ++index) {
    if (entries_[index] == entry) return static_cast<uint8_t>(index);
  }
  return 0;
}

uint8_t LocalAddressTable::FindOrAddAddress(const cmsghdr& control) {
  const Entry entry = MakeEntry(control);
  if (const uint8_t index = FindIndex(entry); index != 0) return index;
  const std::lock_guard lock(mutex_);
  if (FindIndex(entry) == 0 && count_ < entries_.size()) {
    entries_[count_] = entry;
    ++count_;
  }
  return FindIndex(entry);
}

void LocalAddressTable::SetSourceAddress(uint8_t index, msghdr& header) {
  if (index == 0 || index >= count_) return;
  header.msg_control = entries_[index].control.data();
  header.msg_controllen = entries_[index].size;
}

}  // namespace localemix
