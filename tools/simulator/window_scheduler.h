#pragma once

#include <memory>

#include "simulator/spinning_pool.h"
#include "testbed/link_datagram.h"
#include "workload/geography.h"

namespace localemix {

// No link is faster than this, so what one process does in a window affects no other inside it.
inline constexpr Duration kWindowDuration = LatencyMatrix::kIntraCityDelay;

// A part of the simulation that shares no mutable state with the others.
class LogicalProcess {
 public:
  virtual ~LogicalProcess() = default;

  // Runs the events before `end_time`. `input` holds what was sent to it in the previous window.
  virtual void RunWindow(Duration end_time, std::span<const LinkDatagram> input,
                         LinkSink& output) = 0;
};

// Conservative parallel discrete-event simulation. Each process gets its input in an order that
// does not depend on which thread ran the senders, so results do not depend on the thread count.
class WindowScheduler {
 public:
  WindowScheduler(size_t thread_count, size_t endpoint_count);

  // `process` outlives the scheduler. Datagrams for an endpoint without a process are dropped.
  void AddProcess(LogicalProcess& process, std::span<const EndpointId> endpoints);
  // `end_time` is at most kWindowDuration after that of the previous call.
  void RunWindow(Duration end_time);

 private:
  struct alignas(64) Mailbox {
    Bytes batch;
  };
  struct ProcessEntry {
    LogicalProcess* process = nullptr;
    // One mailbox for each sending worker. Windows alternate between filling and emptying a side.
    std::array<std::vector<Mailbox>, 2> mailboxes;
  };
  struct alignas(64) Worker final : LinkSink {
    void ForwardDatagram(const LinkDatagram& datagram) override;

    const WindowScheduler* scheduler = nullptr;
    size_t index = 0;
    std::vector<LinkDatagram> input;
  };

  void RunProcess(ProcessEntry& entry, Duration end_time, Worker& worker) const;

  std::vector<std::unique_ptr<ProcessEntry>> entries_;
  std::vector<ProcessEntry*> entries_by_endpoint_;
  std::vector<Worker> workers_;
  size_t filling_side_ = 0;
  SpinningPool pool_;
};

}  // namespace localemix
