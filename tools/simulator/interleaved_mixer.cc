#include "simulator/interleaved_mixer.h"

#include "simulator/random_core_policy.h"

namespace localemix {
namespace {

std::unique_ptr<CorePolicy> MakePolicy(const InterleavingConfig& config, uint64_t seed) {
  if (!config.migration_interval) return nullptr;
  return std::make_unique<RandomCorePolicy>(config.core_count, *config.migration_interval, seed);
}

}  // namespace

InterleavedMixer::InterleavedMixer(const MixerConfig& config, DatagramSink& sink,
                                   EpochStore& epoch_store, const InterleavingConfig& interleaving)
    : Mixer(config, MakePorts(this, sink, interleaving.core_count), epoch_store,
            MakePolicy(interleaving, config.seed + 1)),
      max_wake_delay_(interleaving.max_wake_delay),
      random_(config.seed + 2),
      cores_(interleaving.core_count) {}

std::vector<CorePort> InterleavedMixer::MakePorts(InterleavedMixer* mixer, DatagramSink& sink,
                                                  size_t count) {
  std::vector<CorePort> ports(count);
  for (size_t core = 0; core < count; ++core)
    ports[core] = {&sink, [mixer, core] { mixer->ScheduleCore(core, mixer->now_); }};
  return ports;
}

void InterleavedMixer::ReceiveDatagram(TimePoint arrival, const Address& source,
                                       ByteView datagram) {
  const CoreIndex index = SelectCore(datagram);
  Core& core = cores_[index];
  if (core.stall_end == kDistantPast) {
    GetCore(index).ReceiveDatagram(arrival, source, datagram);
  } else {
    core.socket.push_back({arrival, source, {datagram.begin(), datagram.end()}});
  }
  ScheduleCore(index, arrival);
}

TimePoint InterleavedMixer::Poll(TimePoint now) {
  now_ = now;
  for (size_t core = 0; core < cores_.size(); ++core) PollCore(core);
  TimePoint next = kDistantFuture;
  for (const Core& core : cores_) next = std::min(next, std::max(core.wake_time, core.stall_end));
  return next;
}

void InterleavedMixer::SetUtilization(TimePoint now, double utilization) {
  for (size_t core = 0; core < cores_.size(); ++core) SetUtilization(core, now, utilization);
}

MixerStatus InterleavedMixer::GetStatus() const {
  MixerStatus status = GetControlStatus();
  for (size_t core = 0; core < cores_.size(); ++core) status += GetCounters(core);
  return status;
}

void InterleavedMixer::ScheduleCore(CoreIndex core, TimePoint time) {
  const Duration delay{core == kFirstCore ? 0 : random_() % (max_wake_delay_.count() + 1)};
  cores_[core].wake_time = std::min(cores_[core].wake_time, time + delay);
}

void InterleavedMixer::PollCore(CoreIndex core) {
  Core& state = cores_[core];
  if (now_ < std::max(state.wake_time, state.stall_end)) return;
  for (const auto& [arrival, source, data] : state.socket)
    GetCore(core).ReceiveDatagram(arrival, source, data);
  state.socket.clear();
  state.stall_end = state.wake_time = kDistantFuture;
  ScheduleCore(core, GetCore(core).Poll(now_));
  state.stall_end = state.socket.empty() ? kDistantPast : now_;
  if (state.poll_duration > 0us) StallCore(core, state.poll_duration);
}

}  // namespace localemix
