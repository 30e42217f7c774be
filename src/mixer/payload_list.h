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

  // Makes the views of the entries valid, until the next AddEntry.
  void Finish() {
    uint8_t* start = payloads_.data();
    for (Entry& entry : entries_) {
      auto& payload = entry.GetPayload();
      payload = {start, payload.size()};
      start += payload.size();
    }
  }
  void Clear() {
    entries_.clear();
    payloads_.clear();
  }

  bool IsEmpty() const { return entries_.empty(); }
  // Call only after Finish.
  std::span<const Entry> GetEntries() const { return entries_; }

 private:
  std::vector<Entry> entries_;
  Bytes payloads_;
};

}  // namespace localemix
