#include "loadtest/phase_recorder.h"

#include <unistd.h>

#include <map>

#include "testbed/fault_injector.h"

namespace localemix {

PhaseRecorder::PhaseRecorder(const RunPlan& plan, std::span<const int> cores)
    : cores_(cores.begin(), cores.end()), boundaries_{{-plan.GetConfig().settle_time}} {
  const Duration end_time = plan.GetSetup().end_time;
  const auto add_phase = [&](const char* name, Duration time) {
    time = std::min(time, end_time);
    if (time > boundaries_.back().time) boundaries_.push_back({time, name});
  };
  const std::vector<Fault> faults = ExpandFaults(plan);
  add_phase("joins", 0s);
  if (!faults.empty()) {
    add_phase("before_faults", faults.front().time);
    add_phase("during_faults", faults.back().time);
  }
  add_phase(faults.empty() ? "trace" : "after_faults", end_time);
}

void PhaseRecorder::EndPhase(Duration now, const MixerTimes& mixer_times,
                             const EmulationQuality& quality) {
  const HostPhase initial = std::exchange(totals_, ReadTotals(now, mixer_times));
  const char* name = boundaries_[next_index_++].ending_phase;
  if (name == nullptr) return;
  HostPhase& phase = phases_.emplace_back(
      HostPhase{.name = name,
                .start = initial.end,
                .end = now,
                .dropped_datagrams = totals_.dropped_datagrams - initial.dropped_datagrams,
                .emulator_drops = quality.dropped_datagrams,
                .lateness_p99 = quality.lateness.GetPercentile(99),
                .transit_p99 = quality.transit.GetPercentile(99),
                .sent_bundles = quality.sent_bundles});
  // Some totals are differences between exact and sampled counters, so they can fall.
  std::ranges::transform(totals_.cpu_times, initial.cpu_times, phase.cpu_times.begin(),
                         [](Duration end, Duration start) { return std::max(end - start, 0us); });
}

HostPhase PhaseRecorder::ReadTotals(Duration now, const MixerTimes& mixer_times) const {
  std::map<std::string, ThreadTimes> threads;
  for (const pid_t thread_id : ListThreadIds(getpid())) {
    const ThreadTimes times = ReadThreadTimes(getpid(), thread_id);
    ThreadTimes& sum = threads[ReadThreadName(getpid(), thread_id)];
    sum.running += times.running;
    sum.queued += times.queued;
  }
  const CoreTimes cores = ReadCoreTimes(cores_);
  const ThreadTimes relays = threads["relay"];
  const ThreadTimes bots = threads["bots"];
  const Duration spin_time = threads["spin"].running;  // See CorePinner.

  using enum CpuTimeKind;
  HostPhase totals{.end = now, .dropped_datagrams = ReadUdpDropCount()};
  for (const auto& [kind, time] : std::initializer_list<std::pair<CpuTimeKind, Duration>>{
           {kMixerUser, mixer_times.running - mixer_times.system},
           {kMixerSystem, mixer_times.system},
           {kEmulator, relays.running},
           {kBots, bots.running},
           {kOther, cores.busy - mixer_times.running - relays.running - bots.running - spin_time},
           {kSteal, cores.steal},
           {kDiskWait, cores.disk_wait},
           {kIdle, cores.idle + spin_time},
           {kMixerRunQueue, mixer_times.queued},
           {kGeneratorRunQueue, relays.queued + bots.queued}}) {
    totals.cpu_times[ToInteger(kind)] = time;
  }
  return totals;
}

}  // namespace localemix
