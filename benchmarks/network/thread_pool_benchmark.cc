// Back-to-back fork-join sections. "Time" is the length of one, and "CPU" its cost on all threads.

#include <benchmark/benchmark.h>

#include "base/random.h"
#include "net/thread_pool.h"

namespace localemix {
namespace {

// About 100 us, like the mixes of a small batch of listeners.
void RunTask(size_t task_index, size_t /*worker_index*/) {
  uint64_t value = task_index + 1;
  for (int step = 0; step < 30'000; ++step) value = HashInteger(value);
  benchmark::DoNotOptimize(value);
}

void RunSections(benchmark::State& state) {
  ThreadPool pool(state.range(0));
  for ([[maybe_unused]] auto iteration : state) pool.RunTasks(state.range(1), &RunTask);
  state.SetItemsProcessed(state.iterations() * state.range(1));
}

// 400 tasks fill a 2.5 ms slot on 16 workers.
BENCHMARK(RunSections)
    ->ArgNames({"workers", "tasks"})
    ->ArgsProduct({{1, 4, 16}, {4, 40, 400}})
    ->UseRealTime()
    ->MeasureProcessCPUTime()
    ->Unit(benchmark::kMicrosecond);

}  // namespace
}  // namespace localemix
