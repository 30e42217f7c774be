#pragma once

#include <vector>

#include "mixing/batch_mixer.h"
#include "mixing/handover.h"
#include "mixing/listener_scheduler.h"
#include "mixing/voice_decoder.h"

namespace localemix {

// The listeners who resume after a handover or a pause, and first get the frames that they missed.
class BacklogQueue {
 public:
  BacklogQueue(const MixContext& context, ListenerScheduler& scheduler, VoiceDecoder& voice_decoder,
               BatchMixer& batch_mixer)
      : context_(context),
        scheduler_(scheduler),
        voice_decoder_(voice_decoder),
        batch_mixer_(batch_mixer) {}

  bool IsEmpty() const { return resumptions_.empty(); }
  void AddListener(MixListener& listener, Duration max_backlog) {
    resumptions_.push_back({&listener, max_backlog});
  }
  // Returns whether the listener was waiting.
  bool RemoveListener(const MixListener& listener) {
    return std::erase_if(resumptions_,
                         [&](const auto& entry) { return entry.listener == &listener; }) > 0;
  }
  // Mixes the backlogs of the first few listeners, and passes those to the scheduler.
  void MixBacklogs();
  // Emits the mixes from MixListener::window on that are due, and passes the listener to the
  // scheduler. Their frames must be decoded.
  void ContinueMixes(MixListener& listener);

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
  ListenerScheduler& scheduler_;
  VoiceDecoder& voice_decoder_;
  BatchMixer& batch_mixer_;
  std::vector<Resumption> resumptions_;
};

}  // namespace localemix
