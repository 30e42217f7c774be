#include "loadtest/core_reservation.h"

#include <sched.h>

#include "base/result.h"

namespace localemix {

void SetThreadCores(std::span<const int> cores) {
  cpu_set_t set{};
  for (const int core : cores) CPU_SET(core, &set);
  LOCALEMIX_CHECK(sched_setaffinity(0, sizeof(set), &set) == 0);
}

CoreReservation::CoreReservation(size_t count) {
  cpu_set_t set;
  LOCALEMIX_CHECK(sched_getaffinity(0, sizeof(set), &set) == 0);
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &set)) cores_.push_back(core);
  }
  if (2 * count > cores_.size()) return;
  free_cores_ = GetAllCores().last(count);
  SetThreadCores(GetAllCores().first(cores_.size() - count));
}

std::optional<int> CoreReservation::TakeCore() {
  if (free_cores_.empty()) return std::nullopt;
  const int core = free_cores_.front();
  free_cores_ = free_cores_.subspan(1);
  return core;
}

}  // namespace localemix
