#pragma once

// The measured CPU costs of a mixer process with the default Opus settings. The load model applies
// them to the work that it predicts, and the simulator to the work that it counts.

#include <cstddef>

namespace localemix {

// Numbers of events, or their rates.
struct MixerWork {
  double polls = 0;
  double received_client_packets = 0;
  double received_peer_packets = 0;
  double sent_packets = 0;
  double published_frames = 0;  // Of local speakers.
  double received_frames = 0;   // From other mixers.
  double sent_frames = 0;       // Copies of either kind.
  double decoded_frames = 0;
  double mixes = 0;
  double encoded_frames = 0;  // The mixes' length, in units of 20 ms.
  double pair_frames = 0;     // The same for each voice in a mix.
};

// CPU time, in seconds.
struct MixerCost {
  double serial = 0;  // On the thread that runs the state machine.
  double tasks = 0;   // In fork-join sections, for which that thread waits.
  double jobs = 0;    // In the background.

  MixerCost operator-(const MixerCost& other) const {
    return {serial - other.serial, tasks - other.tasks, jobs - other.jobs};
  }
  double GetTotal() const { return serial + tasks + jobs; }
  // What EventLoop would measure as busy time.
  double GetBusyTime(size_t thread_count) const;
};

MixerCost EstimateMixerCost(const MixerWork& work);

}  // namespace localemix
