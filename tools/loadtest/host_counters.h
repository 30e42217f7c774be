#pragma once

#include <sys/types.h>

#include <span>
#include <string>
#include <vector>

#include "base/time.h"

// Readers of the kernel's counters in /proc. Each counter is cumulative.

namespace localemix {

struct CoreTimes {
  Duration busy{};
  Duration steal{};
  Duration disk_wait{};
  Duration idle{};

  CoreTimes operator-(const CoreTimes& other) const {
    return {busy - other.busy, steal - other.steal, disk_wait - other.disk_wait, idle - other.idle};
  }
  double GetStealPercent() const;
};

// Summed over `cores`.
CoreTimes ReadCoreTimes(std::span<const int> cores);

struct ThreadTimes {
  Duration running{};
  Duration queued{};  // Waiting for a core.
};

// Each returns an empty value if the process or thread has exited.
std::vector<pid_t> ListThreadIds(pid_t process_id);
std::string ReadThreadName(pid_t process_id, pid_t thread_id);
ThreadTimes ReadThreadTimes(pid_t process_id, pid_t thread_id);
Duration ReadSystemTime(pid_t process_id);
uint64_t ReadResidentBytes(pid_t process_id);

// The UDP datagrams that found a full buffer, in the whole network namespace.
uint64_t ReadUdpDropCount();

}  // namespace localemix
