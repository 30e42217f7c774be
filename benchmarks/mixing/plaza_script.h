#pragma once

#include <absl/functional/function_ref.h>

#include <queue>

#include "base/random.h"
#include "benchmarks/mixing/benchmarks.h"
#include "mixing/timeline.h"
#include "workload/trace.h"

namespace localemix {

// The uplink packets of the load test's `plaza`, as they reach one mixer in Frankfurt: with the
// trace's movement, talk spurts, routes, jitter and loss. A player's index is its ListenerIndex.
class PlazaScript {
 public:
  static constexpr Duration kCheerStart = 5s;

  struct Uplink {
    ListenerIndex player_index = 0;
    TimePoint arrival{};
    VoiceFrame frame;  // Without a payload, only its pose is set.
  };

  PlazaScript(const SpeechClips& speech, const CheerWorkload& workload);

  size_t GetPlayerCount() const { return trace_.players.size(); }
  ListenerSettings GetSettings(ListenerIndex player_index) const;
  // Returns the packets that arrive by `slot`, in order. Call for consecutive slots.
  std::vector<Uplink> TakeUplinks(Slot slot);

 private:
  struct Sender {
    Duration route{};
    Duration phase{};  // Of its frames.
    float speed_limit = 0;
    uint8_t spurt_index = 0;
  };
  struct IsLater {
    bool operator()(const Uplink& a, const Uplink& b) const { return a.arrival > b.arrival; }
  };

  void SendUplink(ListenerIndex player_index, uint32_t sequence);

  const SpeechClips& speech_;
  Random random_;
  Trace trace_;
  std::vector<Sender> senders_;
  std::priority_queue<Uplink, std::vector<Uplink>, IsLater> in_flight_;
};

}  // namespace localemix
