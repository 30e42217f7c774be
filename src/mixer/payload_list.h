#pragma once

#include <span>
#include <vector>

#include "base/bytes.h"

namespace localemix {

// A list that owns the bytes which its entries view, so that it can pass to another thread.
// `Entry::GetPayload()` returns a reference to that view.
template <typename Entry>
class PayloadList {
 public:
  PayloadList() = default;
  PayloadList(PayloadList&&) noexcept = default;
  PayloadList& operator=(PayloadList&&) noexcept = default;

  void AddEntry(Entry entry) {
    const ByteView payload = entry.GetPayload();
    payloads_.insert(payloads_.end(), payload.begin(), payload.end());
    entries_.push_back(std::move(entry));
  }

  // Moves the entries to the result, which accepts no further one.
  PayloadList TakeEntries() {
    PayloadList list = std::exchange(*this, {});
    entries_.reserve(list.entries_.size() * 3 / 2);
    payloads_.reserve(list.payloads_.size() * 3 / 2);
    uint8_t* start = list.payloads_.data();
    for (Entry& entry : list.entries_) {
      auto& payload = entry.GetPayload();
      payload = {start, payload.size()};
      start += payload.size();
    }
    return list;
  }

  bool IsEmpty() const { return entries_.empty(); }
  // Call only on a result of TakeEntries.
  std::span<const Entry> GetEntries() const { return entries_; }

 private:
  std::vector<Entry> entries_;
  Bytes payloads_;
};

}  // namespace localemix
