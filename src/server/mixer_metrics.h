#pragma once

#include <string>

#include "mixer/mixer_status.h"
#include "net/udp_sink.h"
#include "server/gateway/tls_gateway.h"
#include "server/process/readiness.h"

namespace localemix {

// What a mixer's cores publish for the other threads.
struct MixerSnapshot {
  TimePoint time = kDistantPast;
  MixerStatus status;
  uint32_t capacity = 0;
  Epoch stored_epoch{};
  double max_core_utilization = 0;
  UdpSinkCounters sinks;
  UnixTime key_expiry{};  // See Secrets::GetKeyExpiry.
};

ServerReadiness GetMixerReadiness(const MixerSnapshot& snapshot);

// `receive_drops` is the socket's count of datagrams lost to a full buffer.
std::string FormatMixerMetrics(const MixerSnapshot& snapshot, uint64_t receive_drops,
                               const TlsGatewayStatus& gateway = {});

}  // namespace localemix
