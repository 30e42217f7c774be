#include "loadtest/host_rating.h"

#include <cmath>
#include <nlohmann/json.hpp>
#include <numeric>

#include "loadtest/core_pinner.h"
#include "loadtest/core_reservation.h"
#include "loadtest/host_barrier.h"
#include "loadtest/network_probe.h"
#include "loadtest/stall_probe.h"
#include "net/clock.h"
#include "server/capacity_calibration.h"

namespace localemix {
namespace {

constexpr Duration kLoadDuration = 8s;
// A host is bad beyond these. The ratios refer to the median host.
constexpr double kMaxSlowdownRatio = 1.4;
constexpr double kMaxStealPercent = 12;
constexpr Duration kMaxStall = 50ms;
constexpr int kMaxRoundTripRatio = 3;
constexpr Duration kHarmlessRoundTrip = 5ms;
constexpr double kMaxLossPercent = 0.5;

// The median of many batches, so that stalls do not count twice.
Result<float> MeasureDatagramCost() {
  constexpr size_t kBatchSize = 16;
  Result<UdpSocket> socket = UdpSocket::Bind(MakeIpv4Address(kLoopbackIp, 0));
  if (!socket) return MakeError(socket.error());
  const auto sink = std::make_unique<UdpSink>(*socket);
  const auto buffer = std::make_unique<ReceiveBuffer>();
  const Address address = socket->GetLocalAddress();
  const Bytes payload(160);
  std::vector<Duration> times(3000);
  for (Duration& time : times) {
    const TimePoint start = ReadClock();
    for (size_t count = 0; count < kBatchSize; ++count) sink->Send(address, payload);
    sink->Flush();
    socket->ReceiveBatch(*buffer);
    time = ReadClock() - start;
  }
  std::ranges::sort(times);
  return static_cast<float>(times[times.size() / 2].count()) / kBatchSize;
}

Result<> WaitForHosts(HostBarrier& barrier) {
  bool is_ready = true;
  return barrier.GatherValue(is_ready, [](bool, bool) {}).and_then([&] {
    return barrier.BroadcastValue(is_ready);
  });
}

Result<> MeasureUnderLoad(const HostConfig& config, HostBarrier& barrier, HostRating& rating) {
  Result<UdpSocket> socket = UdpSocket::Bind(MakeIpv4Address(
      config.addresses.size() > 1 ? INADDR_ANY : kLoopbackIp, config.addresses[config.index].port));
  if (!socket) return MakeError(socket.error());
  LOCALEMIX_RETURN_IF_ERROR(WaitForHosts(barrier));
  const CoreReservation cores(0);
  const CorePinner busy_cores(cores.GetAllCores());
  const auto network = std::make_unique<NetworkProbe>(config, std::move(*socket), kLoadDuration);
  StallProbe stalls(ReadClock(), cores.GetAllCores());
  SleepUntil(ReadClock() + kLoadDuration);
  rating.steal_percent = static_cast<float>(stalls.MeasureStealPercent());
  rating.max_stall = GetLongestStall(stalls.FinishProbe());
  LOCALEMIX_RETURN_IF_ERROR(WaitForHosts(barrier));
  SleepUntil(ReadClock() + 200ms);  // For the last replies.
  const NetworkProbe::Path path = network->FindBestPath();
  rating.round_trip_p50 = path.round_trips.GetPercentile(50);
  rating.round_trip_p99 = path.round_trips.GetPercentile(99);
  rating.loss_percent = static_cast<float>(path.GetLossPercent());
  return {};
}

template <typename T>
T FindMedian(std::span<const HostRating> ratings, T HostRating::*field) {
  std::vector<T> values;
  for (const HostRating& rating : ratings) values.push_back(rating.*field);
  std::ranges::sort(values);
  return values[(values.size() - 1) / 2];
}

double RoundRating(double value) { return std::round(100 * value) / 100; }

}  // namespace

Result<std::vector<HostRating>> RateHosts(const HostConfig& config) {
  Result<HostBarrier> barrier = HostBarrier::Connect(config);
  if (!barrier) return MakeError(barrier.error());
  const Result<float> datagram_cost = MeasureDatagramCost();
  if (!datagram_cost) return MakeError(datagram_cost.error());
  std::vector<HostRating> ratings = {
      {static_cast<float>(MeasureCostScale({.codec = Codec::kOpus})), *datagram_cost}};
  LOCALEMIX_RETURN_IF_ERROR(MeasureUnderLoad(config, *barrier, ratings.front()));
  LOCALEMIX_RETURN_IF_ERROR(barrier->GatherValue(
      ratings, [](std::vector<HostRating>& all, const std::vector<HostRating>& other) {
        all.insert(all.end(), other.begin(), other.end());
      }));
  if (config.index > 0) ratings.clear();
  return ratings;
}

RunReport RankHosts(std::span<const HostRating> ratings, std::span<const std::string> names) {
  const double median_scale = FindMedian(ratings, &HostRating::cost_scale);
  const double median_datagram_cost = FindMedian(ratings, &HostRating::datagram_cost_us);
  const Duration max_round_trip = std::max(
      kHarmlessRoundTrip, kMaxRoundTripRatio * FindMedian(ratings, &HostRating::round_trip_p99));
  std::vector<RunReport> hosts;
  for (const HostRating& rating : ratings) {
    const double slowdown = std::midpoint(rating.cost_scale / median_scale,
                                          rating.datagram_cost_us / median_datagram_cost);
    std::vector<std::string> defects;
    if (slowdown > kMaxSlowdownRatio) defects.emplace_back("slow");
    if (rating.steal_percent > kMaxStealPercent) defects.emplace_back("steal");
    if (rating.max_stall > kMaxStall) defects.emplace_back("stall");
    if (rating.round_trip_p99 > max_round_trip || rating.loss_percent > kMaxLossPercent)
      defects.emplace_back("network");
    const size_t index = hosts.size();
    hosts.push_back({{"index", index},
                     {"name", index < names.size() ? names[index] : "localhost"},
                     {"defects", defects},
                     {"relative_speed", RoundRating((1 - rating.steal_percent / 100) / slowdown)},
                     {"cost_scale", RoundRating(rating.cost_scale)},
                     {"datagram_cost_us", RoundRating(rating.datagram_cost_us)},
                     {"steal_percent", RoundRating(rating.steal_percent)},
                     {"stall_max_ms", ToMilliseconds(rating.max_stall)},
                     {"round_trip_p50_ms", ToMilliseconds(rating.round_trip_p50)},
                     {"round_trip_p99_ms", ToMilliseconds(rating.round_trip_p99)},
                     {"loss_percent", RoundRating(rating.loss_percent)}});
  }
  std::ranges::stable_sort(hosts, {}, [](const RunReport& host) {
    return std::pair(host.at("defects").size(), -host.at("relative_speed").get<double>());
  });
  return hosts;
}

}  // namespace localemix
