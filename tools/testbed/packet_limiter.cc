#include "testbed/packet_limiter.h"

#include <algorithm>

#include "protocol/packet.h"

namespace localemix {
namespace {

constexpr Duration kRateWindow = 3s;
constexpr double kMinRate = 0.001;  // Datagrams a second. Keeps the interval finite.

bool HasPacketLimit(const Trace& trace) {
  return std::ranges::count(trace.faults, FaultAction::kLimitPackets, &Fault::action) > 0;
}

}  // namespace

PacketLimiter::PacketLimiter(const RunPlan& plan)
    : plan_(plan),
      max_wait_(plan.GetConfig().max_queue_delay),
      queues_(HasPacketLimit(plan.GetConfig().trace) ? plan.GetMixerCount() : 0) {}

void PacketLimiter::SetLimits(Duration now, const NetworkConditions& conditions) {
  for (size_t index = 0; index < queues_.size(); ++index) {
    Queue& queue = queues_[index];
    const std::lock_guard lock(queue.mutex);
    const std::optional<double> percent =
        conditions.GetPacketLimitPercent(static_cast<NodeId>(index + 1));
    if (!percent) {
      queue.base_rate.reset();
      queue.interval = {};
      continue;
    }
    if (!queue.base_rate) {
      const auto count = std::ranges::count_if(
          queue.recent_times, [&](Duration time) { return time >= now - kRateWindow; });
      queue.base_rate = static_cast<double>(count) / ToSeconds(kRateWindow);
    }
    const double rate = std::max(*queue.base_rate * *percent / 100, kMinRate);
    queue.interval = std::chrono::round<Nanoseconds>(std::chrono::duration<double>(1 / rate));
    queue.busy_end = std::min<Nanoseconds>(queue.busy_end, now + max_wait_);
  }
}

Duration PacketLimiter::EnqueueDatagram(Queue& queue, Duration time) const {
  const std::lock_guard lock(queue.mutex);
  const Nanoseconds departure_time = std::max<Nanoseconds>(time, queue.busy_end);
  const Duration wait = std::chrono::floor<Duration>(departure_time - time);
  if (wait > max_wait_ && queue.base_rate) return kNever;
  if (queue.base_rate) queue.busy_end = departure_time + queue.interval;
  queue.recent_times.push_back(time);
  while (queue.recent_times.front() < time - kRateWindow) queue.recent_times.pop_front();
  return std::min(wait, max_wait_);
}

bool PacketLimiter::IsManifest(const LinkDatagram& sent) const {
  return !plan_.IsServer(sent.destination) && PeekPacketType(sent.data) == PacketType::kManifest;
}

std::optional<LinkDatagram> ArrivalQueue::Pop() {
  if (waiting_.GetNextTime() <= arriving_.GetNextTime()) return waiting_.Pop();
  LinkDatagram datagram = arriving_.Pop();
  const Duration wait = limiter_.EnqueueDatagram(datagram.destination, datagram.time);
  if (wait == 0us) return datagram;
  datagram.time += wait;
  if (wait != kNever) waiting_.Push(datagram);
  return std::nullopt;
}

}  // namespace localemix
