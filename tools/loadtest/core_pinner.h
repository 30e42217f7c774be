#pragma once

#include <sys/types.h>

#include <span>
#include <thread>
#include <vector>

namespace localemix {

// Takes scheduling delays out of a host that runs nothing else. Each busy thread gets its own core,
// and a thread of the lowest priority spins on every core, because a virtual core that has halted
// waits for its hypervisor at the next wake-up. With 20,000 players on 19 hosts, the share of late
// frames fell from 97 to 17% (journal/scale.md). It is off by default because concurrent runs would
// choose the same cores.
class CorePinner {
 public:
  explicit CorePinner(std::span<const int> cores);

  // Pins the threads of `process_ids` and of this process. If the cores are too few, the
  // mixers' threads share those that the load generator's leave, or all threads share all cores.
  // Call it repeatedly, because servers restart.
  void PinThreads(std::vector<pid_t> process_ids);

 private:
  void SetCores(pid_t thread_id, size_t first_index, size_t count) const;

  std::vector<int> cores_;
  std::vector<pid_t> pinned_thread_ids_;
  std::vector<std::jthread> idle_threads_;
};

}  // namespace localemix
