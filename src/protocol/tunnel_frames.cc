#include "protocol/tunnel_frames.h"

#include <cstring>
#include <utility>

#include "base/ids.h"

namespace localemix {
namespace {

constexpr size_t kTimeOffset = sizeof(uint16_t);
constexpr size_t kHeaderSize = kTimeOffset + sizeof(uint32_t);

uint32_t ToFrameTime(TimePoint time) {
  return static_cast<uint32_t>(time.time_since_epoch() / 1ms);
}

}  // namespace

Bytes MakeTunnelFrame(TimePoint now, ByteView datagram) {
  const auto size = static_cast<uint16_t>(datagram.size());
  const uint32_t time_ms = ToFrameTime(now);
  Bytes frame(kHeaderSize + size);
  std::memcpy(frame.data(), &size, sizeof(size));
  std::memcpy(&frame[kTimeOffset], &time_ms, sizeof(time_ms));
  std::copy(datagram.begin(), datagram.end(), frame.begin() + kHeaderSize);
  return frame;
}

bool TunnelReader::ReadBytes(TimePoint now, ByteView bytes,
                             const std::function<void(ByteView datagram)>& deliver) {
  partial_.insert(partial_.end(), bytes.begin(), bytes.end());
  ByteView input = partial_;
  while (input.size() >= kHeaderSize) {
    uint16_t size = 0;
    uint32_t time_ms = 0;
    std::memcpy(&size, input.data(), sizeof(size));
    std::memcpy(&time_ms, &input[kTimeOffset], sizeof(time_ms));
    if (size == 0 || size > kMaxDatagramSize) return false;
    if (input.size() < kHeaderSize + size) break;
    if (!IsLate(now, time_ms)) deliver(input.subspan(kHeaderSize, size));
    input = input.subspan(kHeaderSize + size);
  }
  partial_.erase(partial_.begin(), partial_.end() - std::ssize(input));
  return true;
}

bool TunnelReader::IsLate(TimePoint now, uint32_t send_time_ms) {
  const uint32_t transit_ms = ToFrameTime(now) - send_time_ms;
  if (!first_transit_ms_) first_transit_ms_ = transit_ms;
  const Duration transit = SubtractSequences(transit_ms, *first_transit_ms_) * 1ms;
  if (now >= window_end_) {
    window_end_ = now + kTunnelConfig.delay_window;
    previous_lowest_transit_ = std::exchange(lowest_transit_, transit);
  }
  lowest_transit_ = std::min(lowest_transit_, transit);
  const auto is_late = [&] {
    return transit - std::min(lowest_transit_, previous_lowest_transit_) >
           kTunnelConfig.max_extra_delay;
  };
  if (!is_late()) {
    late_transit_ = Duration::max();
  } else if (transit + kTunnelConfig.min_delay_fall < late_transit_) {
    late_time_ = now;
    late_transit_ = transit;
  } else if (now >= late_time_ + kTunnelConfig.rise_confirmation_time) {
    lowest_transit_ = previous_lowest_transit_ = std::exchange(late_transit_, Duration::max());
  }
  return is_late();
}

}  // namespace localemix
