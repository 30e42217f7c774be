#pragma once

#include <memory>
#include <vector>

#include "base/node.h"
#include "base/worker_pool.h"
#include "map/map_follower.h"
#include "mixer/failover_gap_histogram.h"
#include "mixing/mix_engine.h"
#include "routing/router.h"

namespace localemix {

struct MixerConfig {
  NodeId node_id{};  // The map supplies this member's site, addresses and capacity.
  std::vector<Member> controllers;
  KeyRing token_keys;
  KeyRing peer_keys;
  MixEngineConfig engine;
  UnixTime clock_origin{};  // The wall-clock time at TimePoint{}. Later steps have no effect.
  uint64_t seed = 0;        // Differs at every start.
  uint32_t calibrated_capacity = UINT32_MAX;  // The listeners that fit if all of them hear voices.
  const Cipher* cipher = &GetDefaultCipher();
  TaskRunner* map_task_runner = &GetInlineTaskRunner();  // Encodes and loads snapshots of the map.
};

struct MixerStatus {
  bool is_serving = false;
  bool is_draining = false;
  bool is_drained = false;  // The process may exit.
  bool is_isolated = false;
  bool is_unfit = false;           // See FitnessMonitor. Implies `is_overloaded`.
  bool is_overloaded = false;      // It lacks the time for its present listeners.
  bool is_full = false;            // It refuses joins.
  uint32_t measured_capacity = 0;  // At most the configured one.
  Duration backlog{};              // See ReadProgress::GetQueueDelay.
  Epoch epoch{};
  uint32_t attachment_count = 0;
  uint32_t listener_count = 0;  // Leases held.
  uint32_t standby_count = 0;
  // The rest count from the start of the process.
  uint64_t received_client_packets = 0;
  uint64_t sent_client_packets = 0;
  uint64_t joins = 0;
  uint64_t refused_attachments = 0;
  uint64_t handovers = 0;  // Leases received.
  uint64_t failovers = 0;  // Leases received.
  FailoverGapHistogram failover_gaps;
  uint64_t evictions = 0;
  uint64_t clamped_positions = 0;
  uint64_t rate_limited_packets = 0;
  PacketErrorCounts dropped_client_packets;
  MixEngineCounters engine;
  RouterCounters router;
  PeerCounters peers;
};

// The mixer's state machine.
class Mixer : public TwoStepNode {
 public:
  // `sinks` has one element for each worker. Every reference outlives the mixer.
  Mixer(const MixerConfig& config, WorkerPool& workers, std::vector<DatagramSink*> sinks,
        EpochStore& epoch_store);
  ~Mixer() override;

  void PrepareDatagram(ReceivedDatagram& datagram) const override;
  void ReceivePreparedDatagrams(std::span<const ReceivedDatagram> datagrams) override;
  TimePoint Poll(TimePoint now) override;

  // The busy share of the driver's time. Call about every 100 ms.
  void SetUtilization(TimePoint now, double utilization);
  // Replaces MixerConfig::calibrated_capacity.
  void SetCalibratedCapacity(uint32_t capacity);
  void SetKeys(const KeyRing& token_keys, const KeyRing& peer_keys);
  // Hands every listener over and refuses new ones. Finished when `is_drained`.
  void StartDrain();

  MixerStatus GetStatus() const;
  const LocaleMap& GetMap() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace localemix
