#pragma once

#include <cstring>
#include <utility>

#include "mixer/attachment_table.h"
#include "mixer/capacity_manager.h"
#include "mixer/delay_surplus.h"
#include "mixer/mixer.h"
#include "mixer/mixer_roster.h"
#include "mixer/read_progress.h"
#include "mixing/shared_frame_cache.h"

namespace localemix {

// The state that all parts of one mixer share.
struct MixerContext {
  MixerContext(const MixerConfig& mixer_config, WorkerPool& worker_pool,
               std::vector<DatagramSink*> worker_sinks, EpochStore& epoch_store,
               RouterOutput& router_output, MixOutput& mix_output)
      : config(mixer_config),
        workers(worker_pool),
        sinks(std::move(worker_sinks)),
        random(config.seed),
        network({config.node_id, config.peer_keys, config.clock_origin, random(), config.cipher},
                workers, sinks),
        follower(config.controllers, network, epoch_store, random(), *config.map_task_runner),
        router(config.node_id, network, router_output),
        engine(config.engine, mix_output, frame_cache) {}

  MapCitation CiteMap() const { return {GetMap().GetEpoch(), GetMap().GetDigest(), now}; }
  UnixTime GetUnixTime() const { return config.clock_origin + now.time_since_epoch(); }
  const LocaleMap& GetMap() const { return follower.GetMap(); }
  // A busy mixer cannot afford a listener outside its shards: in a crowd, one listener brings it
  // thousands of voices.
  bool IsBusy() const { return utilization > 0.5F; }
  bool IsBacklogged() const { return reading.GetQueueDelay() > 0us; }
  bool AcceptsJoins() const {
    return !IsBacklogged() && capacity.GetLedger().CountFreeForJoins() > 0;
  }

  // Unlike `random`, whose outputs reveal its state, this is unpredictable to clients.
  uint64_t DrawSecret() {
    const Key key = DeriveKey(config.peer_keys.keys.at(0).secret, Serialize(random()));
    uint64_t secret = 0;
    std::memcpy(&secret, key.data(), sizeof(secret));
    return secret;
  }

  void FinishJoining(Attachment& attachment) {
    attachment.is_joining = false;
    if (attachment.role == AttachmentRole::kListener) return;
    attachment.awaits_admission &= attachment.lease_holder == kNoNode;
    capacity.RemoveReservation(attachment);
  }

  MixerConfig config;
  WorkerPool& workers;
  std::vector<DatagramSink*> sinks;  // By worker.
  Random random;
  PeerNetwork network;
  MapFollower follower;
  CompletenessTracker tracker;
  Router router;
  SharedFrameCache frame_cache;
  MixEngine engine;
  AttachmentTable attachments;
  MixerRoster roster;
  ReadProgress reading;
  CapacityManager capacity{network};
  DelaySurplus delay_surplus;
  std::optional<Member> self;  // As the map last listed this mixer. Absent until it serves.
  MixerStatus status;

  float utilization = 0;

  TimePoint now = kDistantPast;
};

}  // namespace localemix
