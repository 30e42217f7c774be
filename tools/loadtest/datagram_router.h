#pragma once

#include <mutex>

#include "loadtest/host_layout.h"

namespace localemix {

// The datagrams that other threads have for one thread. Thread-safe.
class alignas(64) DatagramInbox {
 public:
  // Empties `batch`.
  void AppendBatch(Bytes& batch);
  // Replaces `batch` with the contents.
  void TakeBatch(Bytes& batch);

 private:
  std::mutex mutex_;
  Bytes batch_;
};

// Passes one thread's datagrams to the threads of this host that handle them next: a bot group's
// to that group, and all others to a relay. It takes one lock for each inbox and Flush.
class DatagramRouter final : public LinkSink {
 public:
  // `inboxes` is indexed by HostLayout::GetThreadIndex.
  DatagramRouter(const HostLayout& hosts, std::span<DatagramInbox> inboxes)
      : hosts_(hosts), inboxes_(inboxes), batches_(inboxes.size()) {}

  void ForwardDatagram(const LinkDatagram& datagram) override {
    AppendToBatch(datagram, batches_[hosts_.GetThreadIndex(datagram.source, datagram.destination)]);
  }
  void Flush();

 private:
  const HostLayout& hosts_;
  std::span<DatagramInbox> inboxes_;
  std::vector<Bytes> batches_;
};

}  // namespace localemix
