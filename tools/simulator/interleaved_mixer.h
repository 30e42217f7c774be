#pragma once

#include <deque>

#include "mixer/mixer.h"

namespace localemix {

struct InterleavingConfig {
  size_t core_count = 1;
  Duration max_wake_delay{};  // Each poll of a core after the first is late by up to this much.
  // If set, a RandomCorePolicy moves each attachment about this often, whatever the load.
  std::optional<Duration> migration_interval;
};

// Runs the cores of a Mixer on one thread, with seeded delays that vary their order. A control task
// may call ReceiveDatagram and Poll. The core that runs it is then stalled with the control locked.
class InterleavedMixer : public Mixer, public Node {
 public:
  InterleavedMixer(const MixerConfig& config, DatagramSink& sink, EpochStore& epoch_store,
                   const InterleavingConfig& interleaving);

  void ReceiveDatagram(TimePoint arrival, const Address& source, ByteView datagram) override;
  TimePoint Poll(TimePoint now) override;

  // From the last Poll on, `core` neither reads nor polls for `duration`.
  void StallCore(CoreIndex core, Duration duration) { cores_[core].stall_end = now_ + duration; }
  // Stalls `core` for `duration` after each of its polls.
  void SetPollDuration(CoreIndex core, Duration duration) { cores_[core].poll_duration = duration; }
  using Mixer::SetUtilization;
  // For every core.
  void SetUtilization(TimePoint now, double utilization);
  MixerStatus GetStatus() const;

 private:
  struct QueuedDatagram {
    TimePoint arrival{};
    Address source;
    Bytes data;
  };
  struct Core {
    std::deque<QueuedDatagram> socket;  // Empty unless the core is stalled.
    TimePoint wake_time = kDistantPast;
    TimePoint stall_end = kDistantPast;
    Duration poll_duration{};
  };

  static std::vector<CorePort> MakePorts(InterleavedMixer* mixer, DatagramSink& sink, size_t count);
  void ScheduleCore(CoreIndex core, TimePoint time);
  void PollCore(CoreIndex core);

  Duration max_wake_delay_;
  Random random_;
  std::vector<Core> cores_;
  TimePoint now_ = kDistantPast;
};

}  // namespace localemix
