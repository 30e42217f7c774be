#include "loadtest/host_tunnel.h"

#include <bit>
#include <cstring>
#include <utility>

namespace localemix {
namespace {

constexpr size_t kMaxBundleSize = 32000;  // IP fragments what exceeds the path's MTU.
constexpr Duration kMaxHoldTime = 15ms;
constexpr Duration kTransitAllowance = 2ms;
constexpr Duration kPollInterval = 250us;
constexpr Duration kClockSampleInterval = 50ms;
constexpr Duration kMaxClockSlew = 10us;  // For each sample: 200 ppm.
constexpr int kInitialClockSamples = 20;
constexpr Duration kClockTimeout = 60s;

// Limits the bundles that are not full to 40,000 a second, however many hosts there are.
constexpr Duration kMeanBundleInterval = 25us;
constexpr Duration kRequestInterval = 3ms;
constexpr size_t kMaxRequestCount = 16;  // In each interval. More would add to a congestion.

struct BundleTrailer {
  uint32_t host_index;
  uint32_t is_request;  // For a repeat of the bundle `number`.
  uint64_t number;
};

void AppendTrailer(BundleTrailer trailer, Bytes& packet) {
  const auto bytes = std::bit_cast<std::array<uint8_t, sizeof(trailer)>>(trailer);
  packet.insert(packet.end(), bytes.begin(), bytes.end());
}

}  // namespace

HostTunnel::HostTunnel(const RunPlan& plan, const HostLayout& hosts, RunClock& clock)
    : plan_(plan),
      hosts_(hosts),
      clock_(clock),
      bundles_(hosts.GetConfig().addresses.size()),
      group_inboxes_(plan.GetEndpointCount()),
      relay_inboxes_(hosts.GetRelayThreadCount()),
      min_downlink_delays_(plan.GetEndpointCount()),
      clock_syncs_(bundles_.size()),
      receivers_(bundles_.size()) {
  const RunConfig& config = plan.GetConfig();
  for (size_t site = 0; site < config.cluster.sites.size(); ++site) {
    const size_t site_city = *config.matrix.FindCityIndex(config.cluster.sites[site]);
    for (size_t group = 0; group < config.group_count; ++group) {
      Duration delay = kNever;
      for (const TracePlayer* player : plan.GetGroupPlayers(group)) {
        delay = std::min(delay, player->access_delay +
                                    config.matrix.GetDelay(site_city, plan.GetCityIndex(*player)));
      }
      min_downlink_delays_[ToInteger(plan.GetGroupEndpoint(group))][site] = delay;
    }
  }
}

Result<> HostTunnel::Start() {
  const HostConfig& config = hosts_.GetConfig();
  if (config.addresses.size() == 1) return {};
  return UdpSocket::Bind(MakeIpv4Address(INADDR_ANY, config.addresses[config.index].port))
      .map([&](UdpSocket socket) {
        socket_ = std::move(socket);
        thread_.Start("tunnel", clock_, std::nullopt, [this] { return ExchangeBundles(); });
      });
}

Result<> HostTunnel::LockClock() {
  const TimePoint deadline = ReadClock() + kClockTimeout;
  while (hosts_.GetConfig().index > 0 && clock_sample_count_ < kInitialClockSamples) {
    if (ReadClock() > deadline) {
      return MakeError("host 0 does not answer clock samples on UDP " +
                       FormatAddress(hosts_.GetConfig().addresses.front()));
    }
    SleepUntil(ReadClock() + kClockSampleInterval);
  }
  is_clock_locked_ = true;
  return {};
}

void HostTunnel::ForwardDatagram(const LinkDatagram& datagram) {
  if (!hosts_.IsLocal(datagram.destination)) {
    AppendToBundle(hosts_.GetHostIndex(datagram.destination), datagram, GetDepartureTime(datagram));
    return;
  }
  // Each link stays on one relay thread, and so in order.
  const size_t link_number = ToInteger(datagram.source) + ToInteger(datagram.destination);
  // The first thread also receives, and the last may share the tunnel's core. So the second gets
  // three links for every two of the others.
  const size_t thread_count = relay_inboxes_.size();
  const size_t thread_index = (link_number % (2 * thread_count + 1) + 1) % thread_count;
  Buffer& inbox = plan_.IsServer(datagram.destination)
                      ? relay_inboxes_[thread_index]
                      : group_inboxes_[ToInteger(datagram.destination)];
  const std::lock_guard lock(inbox.mutex);
  AppendToBatch(datagram, inbox.batch);
}

void HostTunnel::TakeBatch(Buffer& inbox, Bytes& batch) {
  batch.clear();
  if (!socket_) return;
  const std::lock_guard lock(inbox.mutex);
  batch.swap(inbox.batch);
}

// Half of the remaining delay is left for the network's own delay and jitter.
Duration HostTunnel::GetDepartureTime(const LinkDatagram& datagram) const {
  Duration arrival_time = datagram.time;
  if (!plan_.IsServer(datagram.destination)) {
    const SiteId site = plan_.GetLayout().GetProcess(ToNodeId(datagram.source)).site;
    arrival_time += min_downlink_delays_[ToInteger(datagram.destination)][ToInteger(site)];
  }
  const Duration now = clock_.ReadTime();
  return now +
         std::clamp((arrival_time - kTransitAllowance - now) / 2, kPollInterval, kMaxHoldTime);
}

void HostTunnel::AppendToBundle(size_t host_index, const LinkDatagram& datagram,
                                Duration departure_time) {
  Buffer& bundle = bundles_[host_index];
  const std::lock_guard lock(bundle.mutex);
  AppendToBatch(datagram, bundle.batch);
  if (departure_time < bundle.departure_time.load()) bundle.departure_time = departure_time;
  if (bundle.batch.size() + 2 * kMaxDatagramSize > kMaxBundleSize) SendBundle(host_index);
}

void HostTunnel::SendBundle(size_t host_index) {
  Buffer& bundle = bundles_[host_index];
  if (bundle.batch.empty()) return;
  AppendTrailer({static_cast<uint32_t>(hosts_.GetConfig().index), 0, bundle.sender.GetNextNumber()},
                bundle.batch);
  SendPacket(host_index, bundle.batch);
  bundle.sender.AddBundle(bundle.batch);
  bundle.batch.clear();
  bundle.departure_time = kNever;
}

Duration HostTunnel::ExchangeBundles() {
  ReceiveBundles();
  if (hosts_.GetConfig().index > 0 && ReadClock() >= next_sample_time_) {
    next_sample_time_ = ReadClock() + kClockSampleInterval;
    SendClockSample(0);
  }
  const Duration now = clock_.ReadTime();
  if (now >= next_request_time_) {
    next_request_time_ = now + kRequestInterval;
    RequestMissingBundles();
  }
  SendDueBundles(now);
  return now + kPollInterval;
}

void HostTunnel::SendDueBundles(Duration now) {
  std::vector<std::pair<Duration, size_t>> due_bundles;
  for (size_t index = 0; index < bundles_.size(); ++index) {
    const Duration departure_time = bundles_[index].departure_time;
    if (departure_time <= now) due_bundles.emplace_back(departure_time, index);
  }
  std::ranges::sort(due_bundles);
  // The RunClock can step backwards until it is locked.
  budget_time_ = std::clamp(budget_time_, now - kTransitAllowance, now);
  for (const auto& [departure_time, index] : due_bundles) {
    if (budget_time_ + kMeanBundleInterval > now) return;
    budget_time_ += kMeanBundleInterval;
    const std::lock_guard lock(bundles_[index].mutex);
    SendBundle(index);
  }
}

void HostTunnel::ReceiveBundles() {
  receive_buffer_.resize(kMaxBundleSize);
  for (size_t count = 0; count < kMaxBatchesPerStep; ++count) {
    const ssize_t size =
        recv(socket_->GetDescriptor(), receive_buffer_.data(), kMaxBundleSize, MSG_DONTWAIT);
    if (size < 0) return;
    VisitBatch(
        ReadTrailer(ByteView(receive_buffer_).first(size)), [&](const LinkDatagram& datagram) {
          if (datagram.destination == EndpointId{}) return ReceiveClockSample(datagram);
          const bool is_valid =
              hosts_.IsEndpoint(datagram.source) && hosts_.IsEndpoint(datagram.destination) &&
              (plan_.IsServer(datagram.source) || plan_.IsServer(datagram.destination)) &&
              std::chrono::abs(datagram.time - clock_.ReadTime()) < 10min;
          if (is_valid && hosts_.IsLocal(datagram.destination)) ForwardDatagram(datagram);
        });
  }
}

ByteView HostTunnel::ReadTrailer(ByteView bundle) {
  BundleTrailer trailer{};
  if (bundle.size() < sizeof(trailer)) return {};
  std::memcpy(&trailer, bundle.last(sizeof(trailer)).data(), sizeof(trailer));
  if (trailer.host_index >= receivers_.size()) return {};
  if (trailer.is_request != 0) {
    const std::lock_guard lock(bundles_[trailer.host_index].mutex);
    SendPacket(trailer.host_index, bundles_[trailer.host_index].sender.FindBundle(trailer.number));
    return {};
  }
  if (!receivers_[trailer.host_index].AcceptBundle(trailer.number)) return {};
  return bundle.first(bundle.size() - sizeof(trailer));
}

void HostTunnel::RequestMissingBundles() {
  uint64_t lost_count = 0;
  for (const BundleReceiver& receiver : receivers_) lost_count += receiver.GetLostCount();
  lost_bundles_ = lost_count;
  size_t request_count = 0;
  for (size_t step = 0; step < receivers_.size(); ++step) {
    const size_t index = next_request_host_++ % receivers_.size();
    for (const uint64_t number : receivers_[index].GetMissingNumbers()) {
      Bytes request;
      AppendTrailer({static_cast<uint32_t>(hosts_.GetConfig().index), 1, number}, request);
      SendPacket(index, request);
      if (++request_count == kMaxRequestCount) return;
    }
  }
}

void HostTunnel::SendPacket(size_t host_index, ByteView packet) {
  ++sent_packets_;
  const SocketAddress address = ToSocketAddress(hosts_.GetConfig().addresses[host_index]);
  sendto(socket_->GetDescriptor(), packet.data(), packet.size(), 0, &address.generic,
         sizeof(address));
}

// A clock sample is a datagram for endpoint 0, whose source is a host's index. Its stamps are on
// the first host's RunClock, and on each other host's own clock.
void HostTunnel::SendClockSample(size_t host_index) {
  const TimePoint now = host_index == 0 ? ReadClock() : TimePoint{clock_.ReadTime()};
  const auto source = static_cast<EndpointId>(hosts_.GetConfig().index);
  AppendToBundle(host_index, {{}, source, {}, Serialize(clock_syncs_[host_index].MakeTiming(now))},
                 -kNever);
}

void HostTunnel::ReceiveClockSample(const LinkDatagram& datagram) {
  const size_t host_index = ToInteger(datagram.source);
  LinkTiming timing;
  if (host_index >= clock_syncs_.size() || !Deserialize(datagram.data, timing)) return;
  ClockSync& sync = clock_syncs_[host_index];
  if (hosts_.GetConfig().index == 0) {
    sync.ReceiveTiming(TimePoint{clock_.ReadTime()}, timing);
    return SendClockSample(host_index);
  }

  sync.ReceiveTiming(ReadClock(), timing);
  if (host_index != 0 || !sync.IsSynchronized()) return;
  const Duration offset = -clock_.FromHostTime(sync.ToLocalTime(TimePoint{}));
  clock_.AdvanceBy(is_clock_locked_ ? std::clamp(offset, -kMaxClockSlew, kMaxClockSlew) : offset);
  if (is_clock_locked_) {
    clock_error_ =
        std::max(clock_error_.load(), sync.GetRoundTrip() / 2 + std::chrono::abs(offset));
  }
  ++clock_sample_count_;
}

}  // namespace localemix
