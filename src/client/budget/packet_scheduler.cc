#include "client/budget/packet_scheduler.h"

#include <algorithm>

namespace localemix {
namespace {

// What a class leaves in a bucket for those above it.
constexpr int kTotalReservePercent = 10;  // For each of the three highest classes.
constexpr int kRecoveryReservePercent = 25;
constexpr int kCopyReservePercent = 50;
constexpr int kSearchStartPercent = 35;

// On the slowest access link. A refused copy delays the rest of its spurt, so repeats stop first.
constexpr Duration kMaxCopyQueueDelay = 150ms;
constexpr Duration kMaxRepeatQueueDelay = 50ms;

constexpr Duration kAdaptiveDepth = 300ms;
// The rates at a share of 0. That of bytes lets a queue on the slowest access link drain.
constexpr int64_t kMinRecoveryPacketRate = 4;
constexpr int64_t kMinOptionalPacketRate = 2;
constexpr int64_t kMinByteRate = kMinAccessByteRate * 7 / 8;

int64_t InterpolateRate(int64_t min_rate, int64_t max_rate, float share) {
  return min_rate + static_cast<int64_t>(share * static_cast<float>(max_rate - min_rate));
}

}  // namespace

PacketScheduler::PacketScheduler(DatagramSink& sink, const ClientLimits& limits,
                                 double random_fraction)
    : sink_(sink),
      limits_(limits),
      packets_(limits.packets, 1),
      bytes_(limits.bytes, kMaxDatagramSize + kDatagramHeaderSize),
      recovery_packets_(limits.recovery_packets, 1),
      optional_packets_(kAdaptiveDepth),
      adaptive_bytes_(kAdaptiveDepth),
      congestion_(random_fraction) {}

TimePoint PacketScheduler::GetAdmissionTime(PacketClass packet_class) const {
  const auto get_total_time = [&](int reserve_percent) {
    return std::max(packets_.GetAdmissionTime(reserve_percent),
                    bytes_.GetAdmissionTime(reserve_percent));
  };
  const auto get_optional_time = [&](int reserve_percent) {
    return std::max({get_total_time(3 * kTotalReservePercent + reserve_percent),
                     optional_packets_.GetAdmissionTime(reserve_percent),
                     adaptive_bytes_.GetAdmissionTime(reserve_percent)});
  };
  switch (packet_class) {
    case PacketClass::kEssential:
      return get_total_time(0);
    case PacketClass::kRecovery:
      return std::max(get_total_time(kTotalReservePercent), recovery_packets_.GetAdmissionTime());
    case PacketClass::kSearch:
      return std::max(get_total_time(2 * kTotalReservePercent),
                      recovery_packets_.GetAdmissionTime(kRecoveryReservePercent));
    case PacketClass::kOptional:
    case PacketClass::kCopy:
      return std::max(window_.GetAdmissionTime(kMaxCopyQueueDelay), get_optional_time(0));
    case PacketClass::kRepeat:
      return std::max(window_.GetAdmissionTime(kMaxRepeatQueueDelay),
                      get_optional_time(kCopyReservePercent));
  }
  return kDistantFuture;
}

bool PacketScheduler::HasSearchBudget(TimePoint now) const {
  return now >= recovery_packets_.GetAdmissionTime(kSearchStartPercent);
}

void PacketScheduler::SendPacket(TimePoint now, PacketClass packet_class,
                                 const Address& destination, ByteView datagram) {
  if (!AdmitsPacket(now, packet_class)) return;
  const auto size = static_cast<int64_t>(datagram.size() + kDatagramHeaderSize);
  const float share = congestion_.GetShare(now);
  packets_.TakeTokens(now, 1, limits_.packets.rate);
  bytes_.TakeTokens(now, size, limits_.bytes.rate);
  if (packet_class >= PacketClass::kOptional) {
    optional_packets_.TakeTokens(
        now, 1, InterpolateRate(kMinOptionalPacketRate, limits_.packets.rate, share * share));
  } else if (packet_class != PacketClass::kEssential) {
    recovery_packets_.TakeTokens(
        now, 1,
        InterpolateRate(kMinRecoveryPacketRate, limits_.recovery_packets.rate,
                        std::min(4 * share, 1.0F)));
  }
  adaptive_bytes_.TakeTokens(now, size, InterpolateRate(kMinByteRate, limits_.bytes.rate, share));
  adaptive_bytes_.LimitDebt(now);
  window_.AddPacket(now, size);
  sink_.Send(destination, datagram);
}

void PacketScheduler::ObserveAnswer(const Answer& answer) {
  const bool is_queued = congestion_.AddAnswer(answer);
  window_.AddAnswer(answer.send_time, answer.round_trip, is_queued);
  if (HasStandingQueue(answer.arrival)) window_.ResetVerifiedSize();
}

}  // namespace localemix
