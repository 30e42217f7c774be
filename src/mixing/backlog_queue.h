#pragma once

#include <deque>
#include <vector>

#include "mixing/batch_mixer.h"
#include "mixing/decode_queue.h"
#include "mixing/handover.h"
#include "mixing/listener_scheduler.h"

namespace localemix {

// The listeners who resume after a handover or a pause, and first get the frames that they missed.
class BacklogQueue {
 public:
  // `batch_mixers` has one element for each worker.
  BacklogQueue(const MixContext& context, WorkerPool& workers, ListenerScheduler& scheduler,
               DecodeQueue& decode_queue, std::deque<BatchMixer>& batch_mixers)
      : context_(context),
        workers_(workers),
        scheduler_(scheduler),
        decode_queue_(decode_queue),
        batch_mixers_(batch_mixers) {}

  bool IsEmpty() const { return resumptions_.empty(); }
  void AddListener(MixListener& listener, Duration max_backlog) {
    resumptions_.push_back({&listener, max_backlog});
  }
  void RemoveListener(const MixListener& listener) {
    std::erase_if(resumptions_, [&](const auto& entry) { return entry.listener == &listener; });
  }
  // Mixes the backlogs of the first few listeners, and passes those to the scheduler.
  void MixBacklogs();

 private:
  struct Resumption {
    MixListener* listener = nullptr;
    Duration max_backlog{};
    Backlog backlog;
    MixWindow first_window;
  };

  void DropShortBacklogs();
  void PrepareBacklogs(std::span<Resumption> batch, Slot min_slot);

  const MixContext& context_;
  WorkerPool& workers_;
  ListenerScheduler& scheduler_;
  DecodeQueue& decode_queue_;
  std::deque<BatchMixer>& batch_mixers_;
  std::vector<Resumption> resumptions_;
};

}  // namespace localemix
