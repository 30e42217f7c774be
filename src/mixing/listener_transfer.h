#pragma once

// The move of a listener between two engines of one mixer, which read the same SlotBatches.

#include <memory>
#include <vector>

#include "mixing/backlog_queue.h"

namespace localemix {

struct ListenerTransfer {
  // The newest frame of a speaker that was due in the listener's mixes.
  struct LastFrame {
    SpeakerCursor cursor;
    Slot due_slot = 0;
    bool is_playing = false;  // False if an earlier lease holder or engine has played the frame.
  };

  MixListener listener;  // Stopped. Its resume filter blocks every frame that it has passed.
  bool is_mixing = false;
  std::vector<LastFrame> last_frames;  // Empty unless MixListener::window continues a mix.
  // The streams that the indices of MixListener::crowd_ages stand for.
  std::vector<SpeakerCursor> crowd_streams;
};

// Returns the transfer of `listener`, without the fields `listener` and `is_mixing`.
ListenerTransfer PrepareTransfer(const MixContext& context, const MixListener& listener);

// Continues the mixes of imported listeners. No sample moves, unless a batch was late for one of
// the two engines. The delay then changes as in a handover.
class ListenerImporter {
 public:
  ListenerImporter(const MixContext& context, VoiceDecoder& voice_decoder, BacklogQueue& backlogs)
      : context_(context), voice_decoder_(voice_decoder), backlogs_(backlogs) {}

  // `listener` is the former ListenerTransfer::listener.
  void AddListener(MixListener& listener, ListenerTransfer& transfer, Duration max_backlog);
  // Returns whether the listener was waiting.
  bool RemoveListener(const MixListener& listener) {
    return std::erase_if(imports_, [&](auto& entry) { return entry.listener == &listener; }) > 0;
  }
  // Starts the listeners whose last mix is not after MixContext::slot.
  void StartListeners();

 private:
  struct Import {
    MixListener* listener = nullptr;
    std::vector<ListenerTransfer::LastFrame> last_frames;
    Duration max_backlog{};
    SpeakerVolumes volumes;  // With their ramps, which SetSettings ends while it is stopped.
  };

  void StartListener(const Import& entry);
  // Lets the frames in progress pass the listener's resume filter, and requests their samples.
  void ContinueFrames(const Import& entry);

  const MixContext& context_;
  VoiceDecoder& voice_decoder_;
  BacklogQueue& backlogs_;
  std::vector<Import> imports_;
};

}  // namespace localemix
