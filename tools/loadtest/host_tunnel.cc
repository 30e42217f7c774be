#include "loadtest/host_tunnel.h"

#include <cstring>

#include "loadtest/control_message.h"
#include "loadtest/socket_steering.h"

namespace localemix {
namespace {

constexpr size_t kMaxBundleSize = 32000;  // IP fragments what exceeds the path's MTU.
constexpr size_t kReceiveBatchSize = 8;
constexpr size_t kMaxReceiveBatchCount = 32;  // In one step, so that sending goes on.
constexpr Duration kMaxHoldTime = 80ms;
constexpr Duration kTransitAllowance = 2ms;
// A datagram waits until this much of its delay remains, which hides the network's jitter. With
// a shorter delay, it waits for a fraction of that.
constexpr Duration kJitterAllowance = 30ms;
constexpr int kInverseHoldShare = 4;

// A receiver notices a loss by the next bundle's number, so empty bundles follow the last.
constexpr int kEmptyBundleCount = 2;
constexpr Duration kEmptyBundleDelay = 60ms;
constexpr Duration kRequestInterval = 3ms;
constexpr size_t kMaxRequestCount = 16;  // In each interval. More would add to a congestion.
constexpr Duration kMeanRepeatInterval = 500us;
constexpr int kRepeatBurst = 200;

struct BundleHeader {
  uint32_t host_index;  // In network byte order, for the kernel's choice of a socket.
  uint32_t is_request;  // For a repeat of the bundle `number`.
  uint64_t number;
  Duration send_time;  // Of the first attempt.
};

void WriteHeader(size_t host_index, BundleHeader header, MutableByteView packet) {
  header.host_index = htonl(host_index);
  std::memcpy(packet.data(), &header, sizeof(header));
}

}  // namespace

Result<std::vector<UdpSocket>> HostTunnel::BindSockets(const HostLayout& hosts) {
  const HostConfig& config = hosts.GetConfig();
  const auto count = static_cast<uint32_t>(hosts.GetRelayCount());
  const sock_filter code[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
                              BPF_STMT(BPF_ALU | BPF_MOD | BPF_K, count),
                              BPF_STMT(BPF_RET | BPF_A, 0)};
  return BindSteeredSockets(MakeIpv4Address(INADDR_ANY, config.addresses[config.index].port), count,
                            code);
}

HostTunnel::HostTunnel(HostContext& context, size_t relay_index, UdpSocket socket,
                       EmulationQuality& quality)
    : context_(context),
      hosts_(context.hosts),
      relay_index_(relay_index),
      socket_(std::move(socket)),
      quality_(quality),
      min_downlink_delays_(context.plan.GetEndpointCount()),
      receive_buffer_(kReceiveBatchSize * kMaxBundleSize) {
  for (size_t index = 0; index < hosts_.GetConfig().addresses.size(); ++index) {
    if (hosts_.GetRelayIndex(index) == relay_index)
      peers_.push_back({index, Bytes(sizeof(BundleHeader))});
  }
  const RunPlan& plan = context.plan;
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

void HostTunnel::SendDatagram(Duration now, const LinkDatagram& datagram) {
  Peer& peer = GetPeer(hosts_.GetHostIndex(datagram.destination));
  AppendToBatch(datagram, peer.bundle);
  const Duration slack = GetArrivalTime(datagram) - kTransitAllowance - now;
  const Duration hold_time = std::max(slack / kInverseHoldShare, slack - kJitterAllowance);
  peer.departure_time = std::min(peer.departure_time, now + std::min(hold_time, kMaxHoldTime));
  if (peer.bundle.size() + 2 * kMaxDatagramSize > kMaxBundleSize) SendBundle(now, peer);
}

Duration HostTunnel::GetArrivalTime(const LinkDatagram& datagram) const {
  if (context_.plan.IsServer(datagram.destination)) return datagram.time;
  const SiteId site = context_.plan.GetLayout().GetProcess(ToNodeId(datagram.source)).site;
  return datagram.time + min_downlink_delays_[ToInteger(datagram.destination)][ToInteger(site)];
}

void HostTunnel::SendDueBundles(Duration now) {
  const TimePoint host_time = ReadClock();
  if (hosts_.GetConfig().index > 0 && relay_index_ == hosts_.GetRelayIndex(0) &&
      host_time >= next_sample_time_) {
    next_sample_time_ = host_time + ClockSynchronizer::kSampleInterval;
    SendClockSample(now, GetPeer(0));
  }
  if (host_time >= next_request_time_) {
    next_request_time_ = host_time + kRequestInterval;
    RequestMissingBundles(now);
  }

  due_peers_.clear();
  for (Peer& peer : peers_) {
    if (peer.departure_time <= now) due_peers_.push_back(&peer);
  }
  std::ranges::sort(due_peers_, {}, &Peer::departure_time);
  const Duration interval =
      Duration{1s} * static_cast<int64_t>(hosts_.GetRelayCount()) / hosts_.GetConfig().bundle_rate;
  // The RunClock can step backwards until it is locked.
  budget_time_ = std::clamp(budget_time_, now - kTransitAllowance - interval, now);
  for (Peer* peer : due_peers_) {
    if (budget_time_ + interval > now) return;
    budget_time_ += interval;
    SendBundle(now, *peer);
  }
}

void HostTunnel::SendBundle(Duration now, Peer& peer) {
  WriteHeader(hosts_.GetConfig().index,
              {.number = peer.sender.GetNextNumber(), .send_time = context_.clock.ReadTime()},
              peer.bundle);
  SendPacket(peer, peer.bundle);
  peer.sender.AddBundle(peer.bundle);
  peer.empty_count = peer.bundle.size() == sizeof(BundleHeader) ? peer.empty_count + 1 : 0;
  peer.bundle.resize(sizeof(BundleHeader));
  peer.departure_time = peer.empty_count < kEmptyBundleCount ? now + kEmptyBundleDelay : kNever;
}

// A clock sample is a datagram for endpoint 0.
void HostTunnel::SendClockSample(Duration now, Peer& peer) {
  const Bytes sample = Serialize(context_.clock_synchronizer.MakeSample(peer.host_index));
  AppendToBatch({.data = sample}, peer.bundle);
  SendBundle(now, peer);
}

void HostTunnel::SendPacket(const Peer& peer, ByteView packet) {
  ++quality_.sent_bundles;
  const SocketAddress address = ToSocketAddress(hosts_.GetConfig().addresses[peer.host_index]);
  sendto(socket_.GetDescriptor(), packet.data(), packet.size(), 0, &address.generic,
         sizeof(address));
}

void HostTunnel::RequestMissingBundles(Duration now) {
  uint64_t lost_count = 0;
  for (const Peer& peer : peers_) lost_count += peer.receiver.GetLostCount();
  quality_.lost_bundles += lost_count - std::exchange(lost_count_, lost_count);
  size_t request_count = 0;
  for (size_t step = 0; step < peers_.size(); ++step) {
    Peer& peer = peers_[next_request_index_++ % peers_.size()];
    while (const std::optional<uint64_t> number = peer.receiver.TakeRequest(now)) {
      std::array<uint8_t, sizeof(BundleHeader)> request{};
      WriteHeader(hosts_.GetConfig().index, {.is_request = 1, .number = *number}, request);
      SendPacket(peer, request);
      if (++request_count == kMaxRequestCount) return;
    }
  }
}

// Every other host may request at once, so the repeats have a limit of their own.
void HostTunnel::RepeatBundle(TimePoint now, const Peer& peer, uint64_t number) {
  const ByteView bundle = peer.sender.FindBundle(number);
  repeat_budget_time_ = std::max(repeat_budget_time_, now - kRepeatBurst * kMeanRepeatInterval);
  if (bundle.empty() || repeat_budget_time_ > now) return;
  repeat_budget_time_ += kMeanRepeatInterval;
  SendPacket(peer, bundle);
}

// With the kernel's timestamps, a late relay thread does not count as the network's delay.
void HostTunnel::ReceiveBundles(LinkSink& sink) {
  std::array<iovec, kReceiveBatchSize> vectors{};
  std::array<ControlBuffer, kReceiveBatchSize> controls{};
  std::array<mmsghdr, kReceiveBatchSize> messages{};
  for (size_t batch_count = 0; batch_count < kMaxReceiveBatchCount; ++batch_count) {
    for (size_t index = 0; index < kReceiveBatchSize; ++index) {
      vectors[index] = {&receive_buffer_[index * kMaxBundleSize], kMaxBundleSize};
      messages[index].msg_hdr = {.msg_iov = &vectors[index],
                                 .msg_iovlen = 1,
                                 .msg_control = controls[index].data(),
                                 .msg_controllen = controls[index].size()};
    }
    const size_t count = std::max(
        0, recvmmsg(socket_.GetDescriptor(), messages.data(), kReceiveBatchSize, 0, nullptr));
    const UnixTime previous_origin = std::exchange(clock_origin_, ReadClockOrigin());
    const TimePoint now = ReadClock();
    for (size_t index = 0; index < count; ++index) {
      const UnixTime timestamp{FromTimespec(
          ReadControlMessage<timespec>(messages[index].msg_hdr, SOL_SOCKET, SCM_TIMESTAMPNS))};
      ReceiveBundle(ToArrivalTime(timestamp, previous_origin, clock_origin_, now),
                    {&receive_buffer_[index * kMaxBundleSize], messages[index].msg_len}, sink);
    }
    if (count < kReceiveBatchSize) return;
  }
}

void HostTunnel::ReceiveBundle(TimePoint arrival, ByteView bundle, LinkSink& sink) {
  BundleHeader header{};
  if (bundle.size() < sizeof(header)) return;
  std::memcpy(&header, bundle.data(), sizeof(header));
  const size_t host_index = ntohl(header.host_index);
  if (host_index >= hosts_.GetConfig().addresses.size() ||
      hosts_.GetRelayIndex(host_index) != relay_index_)
    return;
  Peer& peer = GetPeer(host_index);
  if (header.is_request != 0) return RepeatBundle(arrival, peer, header.number);
  if (!peer.receiver.AcceptBundle(header.number)) return;

  const Duration now = context_.clock.FromHostTime(arrival);
  const auto is_recent = [&](Duration time) { return now - 10min < time && time < now + 10min; };
  if (is_recent(header.send_time)) quality_.transit.AddSample(now - header.send_time);
  const RunPlan& plan = context_.plan;
  VisitBatch(bundle.subspan(sizeof(header)), [&](const LinkDatagram& datagram) {
    if (LinkTiming timing;
        datagram.destination == EndpointId{} && Deserialize(datagram.data, timing)) {
      context_.clock_synchronizer.ReceiveSample(host_index, arrival, timing);
      if (hosts_.GetConfig().index == 0) SendClockSample(now, peer);
    } else if (hosts_.IsEndpoint(datagram.source) && hosts_.IsEndpoint(datagram.destination) &&
               (plan.IsServer(datagram.source) || plan.IsServer(datagram.destination)) &&
               is_recent(datagram.time) && hosts_.IsLocal(datagram.destination)) {
      sink.ForwardDatagram(datagram);
    }
  });
}

}  // namespace localemix
