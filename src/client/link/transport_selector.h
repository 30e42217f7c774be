#pragma once

#include <cstdint>

#include "base/time.h"

namespace localemix {

enum class Transport : uint8_t {
  kUdp,
  kBoth,  // No mixer answers. The first transport that brings an answer is selected.
  kTls,   // Probes still use UDP too.
};

// Decides whether a client's datagrams travel by UDP or through TLS tunnels. One silent mixer is a
// case for a failover, so it leaves UDP only when all of them are silent.
class TransportSelector {
 public:
  Transport GetTransport(TimePoint now) const;
  // True until the first answer, and while the transport is kBoth.
  bool IsUnreachable(TimePoint now) const {
    return !has_answer_ || GetTransport(now) == Transport::kBoth;
  }

  void RecordSend(TimePoint now);
  void RecordUdpAnswer(TimePoint now);
  void RecordTlsAnswer(TimePoint now);

 private:
  Transport selected_ = Transport::kUdp;
  bool has_answer_ = false;
  // The first send since the selected transport last brought an answer.
  TimePoint unanswered_time_ = kDistantFuture;
  // Some firewalls pass the start of each UDP flow, so each fallback lasts longer than the last.
  Duration min_fallback_duration_{};
  TimePoint earliest_return_time_ = kDistantPast;
  TimePoint return_time_ = kDistantPast;  // The last change from TLS to UDP.
};

}  // namespace localemix
