#pragma once

#include <memory>
#include <vector>

#include "map/map_follower.h"
#include "mixer/core_port.h"
#include "mixer/mixer_config.h"
#include "mixer/mixer_status.h"

namespace localemix {

class CoreExchange;
class CorePolicy;
class MixerControl;
class MixerCore;

// A mixer: one state machine for each core, and a control that the cores run in turn. A driver may
// run each core on its own thread.
class Mixer {
 public:
  // `ports` has one element for each core. Every reference outlives the mixer. A null `policy`
  // stands for a LoadBalancer.
  Mixer(const MixerConfig& config, const std::vector<CorePort>& ports, EpochStore& epoch_store,
        std::unique_ptr<CorePolicy> policy);
  Mixer(const MixerConfig& config, const std::vector<CorePort>& ports, EpochStore& epoch_store);
  ~Mixer();

  size_t GetCoreCount() const { return cores_.size(); }
  // The core to which the driver passes `datagram`.
  CoreIndex SelectCore(ByteView datagram) const;

  // Call these three on the thread of `core`.
  Node& GetCore(CoreIndex core);
  // The busy share of that thread's time. Call about every 100 ms.
  void SetUtilization(CoreIndex core, TimePoint now, double utilization);
  MixerCounters GetCounters(CoreIndex core) const;

  // Thread-safe. Runs `task` with exclusive access to the control.
  void PostControlTask(std::function<void()> task);
  // Call the rest from such a task, or while no core runs.

  // Replaces MixerConfig::host_speed.
  void SetHostSpeed(double speed);
  void SetKeys(const KeyRing& token_keys, const KeyRing& peer_keys);
  // Hands every listener over and refuses new ones. Finished when `is_drained`.
  void StartDrain();
  // Add the counters of each core to get the status of the whole mixer.
  MixerStatus GetControlStatus() const;
  const LocaleMap& GetMap() const;

 private:
  std::unique_ptr<CoreExchange> exchange_;
  std::unique_ptr<MixerControl> control_;
  std::vector<std::unique_ptr<MixerCore>> cores_;
};

}  // namespace localemix
