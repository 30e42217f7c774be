#pragma once

#include <bit>
#include <functional>

#include "base/mailbox.h"
#include "mixer/core_messages.h"
#include "mixer/epoch_fence.h"
#include "mixer/reservation_ledger.h"
#include "speakers/shard_exchange.h"

namespace localemix {

using CoreMask = ShardMask;
// An emission leaves at most this long after its core has last emptied its mailbox. So a stalled
// core does not emit to a login that the control has evicted.
inline constexpr Duration kMaxEmissionDelay = kMaxPositionAge / 2;

constexpr CoreMask ToCoreMask(CoreIndex core) { return CoreMask{1} << core; }

template <typename Function>
void ForEachCore(CoreMask cores, const Function& function) {
  for (; cores != 0; cores &= cores - 1) function(static_cast<CoreIndex>(std::countr_zero(cores)));
}

// All memory that the threads of one mixer share. Thread-safe and lock-free.
class CoreExchange {
 public:
  // How far a core has got. It stores each value after posting the messages that precede it.
  struct alignas(64) Progress {
    std::atomic<TimePoint> service_time = kDistantPast;  // It has logged its frames and gaps.
    std::atomic<TimePoint> read_time = kDistantPast;     // See ReadProgress::GetValidReadTime.
    std::atomic<TimePoint> unread_time = kDistantPast;   // See ReadProgress::GetUnreadTime.
    std::atomic<Duration> queue_delay{};
    // The listeners that other cores may transfer to this one before the end of its next poll.
    std::atomic<int> import_quota = 0;
  };

  explicit CoreExchange(std::vector<CorePort> ports);

  size_t GetCoreCount() const { return ports_.size(); }
  // Those with attachments. The others get no frames, and sleep.
  CoreMask GetActiveCores() const { return shards_.GetActiveCores(); }
  bool HasOneActiveCore() const { return GetActiveCores() == ToCoreMask(kFirstCore); }
  void ActivateCore(TimePoint now, CoreIndex core);
  void DeactivateCore(CoreIndex core) { shards_.GetActiveCores() &= ~ToCoreMask(core); }
  // `core` lacks the watermarks that arrived earlier.
  TimePoint GetActivationTime(CoreIndex core) const { return cores_[core].activation_time; }

  // Active cores poll in every slot, so only an urgent event needs WakeCores.
  void PostEvent(TimePoint now, CoreIndex core, CoreEvent event);
  // Passes the frames of other mixers to the first core, which inserts them for all. Drops them if
  // that core has been stalled for long, unless `voices` has a teleport marker.
  void PostVoices(TimePoint now, Recycled<PeerVoices> voices);
  Recycled<PeerVoices> TakeVoices() { return voice_pool_.TakeObject(); }  // For the control.
  void WakeCores(CoreMask cores) const;
  Mailbox<EventBatch>& GetEvents(CoreIndex core) { return cores_[core].events; }
  Mailbox<Recycled<RequestBatch>>& GetRequests() { return requests_; }
  Recycled<RequestBatch> TakeRequestBatch(CoreIndex core) {
    return cores_[core].batch_pool.TakeObject();
  }
  bool IsMailboxFull(CoreIndex core) const {
    return cores_[core].events.GetSize() >= kMaxQueuedBatchCount;
  }
  // True if the control has been stalled for so long that cores must drop their input.
  bool IsRequestQueueFull() const { return requests_.GetSize() >= kMaxQueuedBatchCount; }

  // True if `core` has left many batches unread for longer than watermarks are of use. A pause of
  // the whole process queues few.
  bool IsCoreStalled(TimePoint now, CoreIndex core) const;
  // Only the newest view is kept for a stalled core. TakeNewestView returns null if there is none.
  void ReplaceNewestView(CoreIndex core, std::unique_ptr<const MixerView> view);
  std::unique_ptr<const MixerView> TakeNewestView(CoreIndex core);
  // When a watermark for `core` was last dropped. Stored before any later one is posted.
  std::atomic<TimePoint>& GetWatermarkDropTime(CoreIndex core) {
    return cores_[core].watermark_drop_time;
  }

  Progress& GetProgress(CoreIndex core) { return cores_[core].progress; }
  // The first core's progress, as far as the control has passed its frames on to the cores.
  Progress& GetPeerProgress() { return peer_progress_; }

  // When most of the frames that reach some core were last those of a crowd.
  std::atomic<TimePoint>& GetCrowdTime() { return crowd_time_; }
  EpochFence& GetEpochFence() { return epoch_fence_; }
  ReservationLedger& GetLedger() { return ledger_; }
  ShardExchange& GetShards() { return shards_; }

 private:
  // 16 busy cores post this many in about half a second.
  static constexpr size_t kMaxQueuedBatchCount = 8192;
  static constexpr size_t kMinStalledBatchCount = 128;

  struct Core {
    Progress progress;
    Mailbox<EventBatch> events;
    alignas(64) RecyclingPool<RequestBatch> batch_pool;
    std::atomic<TimePoint> activation_time = kDistantPast;
    std::atomic<TimePoint> watermark_drop_time = kDistantPast;
    std::atomic<const MixerView*> newest_view = nullptr;  // Owned.

    ~Core() { delete newest_view.load(); }
  };

  std::vector<CorePort> ports_;
  RecyclingPool<PeerVoices> voice_pool_;  // Each pool precedes the mailboxes of its objects.
  ShardExchange shards_{ports_.size()};
  std::vector<Core> cores_;
  EpochFence epoch_fence_{cores_.size()};
  alignas(64) ReservationLedger ledger_;
  alignas(64) Mailbox<Recycled<RequestBatch>> requests_;
  Progress peer_progress_;
  alignas(64) std::atomic<TimePoint> crowd_time_ = kDistantPast;
};

}  // namespace localemix
