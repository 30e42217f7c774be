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

struct BusyThreads {
  std::vector<pid_t> ids;  // The mixers' are first.
  size_t mixer_count = 0;
};

BusyThreads ListBusyThreads(std::span<const pid_t> process_ids) {
  std::map<std::string, std::set<pid_t>> ids_by_name;
  for (const pid_t process_id : process_ids) {
    for (const pid_t thread_id : ListThreadIds(process_id))
      ids_by_name[ReadThreadName(process_id, thread_id)].insert(thread_id);
  }
  BusyThreads threads{.mixer_count = ids_by_name["media"].size()};
  for (const char* name : {"media", "bots", "relay"})
    threads.ids.insert(threads.ids.end(), ids_by_name[name].begin(), ids_by_name[name].end());
  return threads;
}

}  // namespace

CorePinner::CorePinner(std::span<const int> cores) : cores_(cores.begin(), cores.end()) {
  for (const int core : cores) idle_threads_.emplace_back(SpinWhileIdle, core);
}

void CorePinner::PinThreads(std::vector<pid_t> process_ids) {
  process_ids.push_back(getpid());
  BusyThreads threads = ListBusyThreads(process_ids);
  if (threads.ids == pinned_thread_ids_) return;
  // The load generator's threads take the first cores, so they stay there while a mixer is down.
  // A virtual host's network tends to use the last, where a mixer has its least busy thread.
  const size_t generator_count = threads.ids.size() - threads.mixer_count;
  const bool has_enough_cores = threads.ids.size() <= cores_.size();
  const bool pins_generator = has_enough_cores || 3 * generator_count <= 2 * cores_.size();
  for (size_t index = 0; index < threads.ids.size(); ++index) {
    const pid_t id = threads.ids[index];
    if (!pins_generator) {
      SetCores(id, 0, cores_.size());
    } else if (index >= threads.mixer_count) {
      SetCores(id, index - threads.mixer_count, 1);
    } else if (has_enough_cores) {
      SetCores(id, generator_count + index, 1);
    } else {
      SetCores(id, generator_count, cores_.size() - generator_count);
    }
  }
  pinned_thread_ids_ = std::move(threads.ids);
}

void CorePinner::SetCores(pid_t thread_id, size_t first_index, size_t count) const {
  cpu_set_t set{};
  for (const int core : std::span(cores_).subspan(first_index, count)) CPU_SET(core, &set);
  sched_setaffinity(thread_id, sizeof(set), &set);  // Fails if the thread has ended.
}

}  // namespace localemix
