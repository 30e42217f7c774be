#include "routing/best_delays_elision.h"

#include <absl/hash/hash.h>
#include <absl/types/span.h>

namespace localemix {
namespace {

// A change is sent with this many consecutive frames, and then periodically, against packet loss.
constexpr uint32_t kInitialFrameCount = 3;
constexpr uint32_t kFramesPerRefresh = 10;

}  // namespace

bool BestDelaysSender::MustSendDelays(TimePoint now, const VoiceFrame& frame,
                                      std::span<const NodeId> mixers, SiteMask sites) {
  const size_t hash = absl::HashOf(absl::MakeConstSpan(frame.best_delays.delays),
                                   absl::MakeConstSpan(mixers), sites);
  Stream& stream = streams_.FindOrAddValue(now, frame);
  if (stream.hash != hash || frame.spurt_index == 0) stream = {.hash = hash};
  const uint32_t index = stream.frame_count++;
  return index < kInitialFrameCount || index % kFramesPerRefresh == 0;
}

void BestDelaysReceiver::RestoreDelays(TimePoint now, VoiceFrame& frame) {
  SiteDelays& stored = streams_.FindOrAddValue(now, frame);
  if (frame.best_delays.delays.empty()) {
    frame.best_delays = stored;
  } else {
    stored = frame.best_delays;
  }
}

}  // namespace localemix
