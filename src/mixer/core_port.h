#pragma once

#include <functional>

#include "base/node.h"

namespace localemix {

using CoreIndex = uint8_t;
inline constexpr size_t kMaxCoreCount = 64;
// It is always active, and its socket gets every datagram but the uplinks of the other cores.
inline constexpr CoreIndex kFirstCore = 0;

// What a driver provides for one core.
struct CorePort {
  DatagramSink* sink = nullptr;
  std::function<void()> request_poll;  // Thread-safe. Makes the driver poll the core soon.
};

}  // namespace localemix
