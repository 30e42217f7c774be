#include "loadtest/core_pinner.h"

#include <sched.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <map>
#include <set>

#include "base/result.h"
#include "loadtest/core_reservation.h"
#include "loadtest/host_counters.h"

namespace localemix {
namespace {

void SpinWhileIdle(const std::stop_token& stop_token, int core) {
  prctl(PR_SET_NAME, "spin");
  SetThreadCores({&core, 1});
  const sched_param parameters{};
  LOCALEMIX_CHECK(sched_setscheduler(0, SCHED_IDLE, &parameters) == 0);
  while (!stop_token.stop_requested()) {
#if defined(__x86_64__)
    __builtin_ia32_pause();  // Leaves the core's execution units to its other hyperthread.
#endif
  }
}

std::vector<pid_t> ListBusyThreads(std::span<const pid_t> process_ids) {
  std::map<std::string, std::set<pid_t>> ids_by_name;
  for (const pid_t process_id : process_ids) {
    for (const pid_t thread_id : ListThreadIds(process_id))
      ids_by_name[ReadThreadName(process_id, thread_id)].insert(thread_id);
  }
  std::vector<pid_t> thread_ids;
  for (const char* name : {"media", "bots", "relay"})
    thread_ids.insert(thread_ids.end(), ids_by_name[name].begin(), ids_by_name[name].end());
  return thread_ids;
}

}  // namespace

CorePinner::CorePinner(std::span<const int> cores) : cores_(cores.begin(), cores.end()) {
  for (const int core : cores) idle_threads_.emplace_back(SpinWhileIdle, core);
}

void CorePinner::PinThreads(std::vector<pid_t> process_ids) {
  process_ids.push_back(getpid());
  std::vector<pid_t> thread_ids = ListBusyThreads(process_ids);
  if (thread_ids == pinned_thread_ids_) return;
  for (size_t index = 0; index < thread_ids.size(); ++index) {
    cpu_set_t set{};
    CPU_SET(cores_[std::min(index, cores_.size() - 1)], &set);
    sched_setaffinity(thread_ids[index], sizeof(set), &set);  // Fails if the thread has ended.
  }
  pinned_thread_ids_ = std::move(thread_ids);
}

}  // namespace localemix
