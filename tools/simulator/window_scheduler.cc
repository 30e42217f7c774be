#include "simulator/window_scheduler.h"

#include <algorithm>

namespace localemix {

WindowScheduler::WindowScheduler(size_t thread_count, size_t endpoint_count)
    : entries_by_endpoint_(endpoint_count), workers_(thread_count), pool_(thread_count) {
  for (size_t index = 0; index < thread_count; ++index) {
    workers_[index].scheduler = this;
    workers_[index].index = index;
  }
}

void WindowScheduler::AddProcess(LogicalProcess& process, std::span<const EndpointId> endpoints) {
  ProcessEntry& entry = *entries_.emplace_back(std::make_unique<ProcessEntry>());
  entry.process = &process;
  for (std::vector<Mailbox>& side : entry.mailboxes) side.resize(workers_.size());
  for (const EndpointId endpoint : endpoints) entries_by_endpoint_[ToInteger(endpoint)] = &entry;
}

void WindowScheduler::RunWindow(Duration end_time) {
  filling_side_ = 1 - filling_side_;
  pool_.RunTasks(entries_.size(), [&](size_t task_index, size_t worker_index) {
    RunProcess(*entries_[task_index], end_time, workers_[worker_index]);
  });
}

void WindowScheduler::RunProcess(ProcessEntry& entry, Duration end_time, Worker& worker) const {
  std::vector<Mailbox>& mailboxes = entry.mailboxes[1 - filling_side_];
  std::vector<LinkDatagram>& input = worker.input;
  input.clear();
  for (const Mailbox& mailbox : mailboxes) {
    VisitBatch(mailbox.batch, [&](const LinkDatagram& datagram) { input.push_back(datagram); });
  }
  // One source's datagrams are in one batch, in which their addresses give the order of sending.
  std::sort(input.begin(), input.end(), [](const LinkDatagram& a, const LinkDatagram& b) {
    return std::tuple(a.time, a.source, a.data.data()) <
           std::tuple(b.time, b.source, b.data.data());
  });
  entry.process->RunWindow(end_time, input, worker);
  for (Mailbox& mailbox : mailboxes) {
    if (!mailbox.batch.empty()) mailbox.batch.clear();
  }
}

void WindowScheduler::Worker::ForwardDatagram(const LinkDatagram& datagram) {
  if (ProcessEntry* entry = scheduler->entries_by_endpoint_[ToInteger(datagram.destination)]) {
    AppendToBatch(datagram, entry->mailboxes[scheduler->filling_side_][index].batch);
  }
}

}  // namespace localemix
