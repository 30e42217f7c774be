#pragma once

// The measured CPU costs of a mixer process with the default Opus settings. The load model applies
// them to the work that it predicts, and the simulator to the work that it counts.

namespace localemix {

// Near voices get ear cues and individual delay reports, so they cost more.
inline constexpr int kNearVoiceCount = 64;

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
  // The same for each of the nearest kNearVoiceCount voices in a mix, and for each further one.
  double near_pair_frames = 0;
  double far_pair_frames = 0;
  double hellos = 0;  // Probes too, with their replies.
  double new_attachments = 0;
};

// Returns seconds of CPU time.
double EstimateMixerCost(const MixerWork& work);

}  // namespace localemix
