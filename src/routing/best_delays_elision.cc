#include "routing/best_delays_elision.h"

namespace localemix {

void BestDelaysReceiver::RestoreDelays(TimePoint now, VoiceFrame& frame) {
  auto& stored = streams_.FindOrAddValue(now, frame);
  if (frame.issued_at == UnixTime{} && frame.best_delays.delays.empty()) {
    std::tie(frame.best_delays, frame.issued_at) = stored;
  } else {
    stored = {frame.best_delays, frame.issued_at};
  }
}

}  // namespace localemix
