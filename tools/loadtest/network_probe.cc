#include "loadtest/network_probe.h"

#include "net/clock.h"

namespace localemix {
namespace {

constexpr size_t kMaxPathCount = 3;
constexpr Duration kStepInterval = 250us;
constexpr Duration kSendInterval = 50us;
constexpr Duration kMaxSendBacklog = 5ms;
constexpr uint64_t kDatagramsPerRequest = 19;  // Coprime to every path count.
constexpr std::array<uint8_t, 1000> kPadding{};

struct ProbeMessage {
  enum class Kind : uint8_t { kLoad, kRequest, kReply, kMaxValue = kReply };

  Kind kind{};
  uint32_t path_index = 0;
  TimePoint send_time{};  // A reply adds the time for which its sender held the request.
  ByteView padding;
  LOCALEMIX_FIELDS(kind, path_index, send_time, padding)
};

}  // namespace

double NetworkProbe::Path::GetLossPercent() const {
  const uint64_t lost_count = request_count - std::min(request_count, round_trips.CountSamples());
  return 100 * static_cast<double>(lost_count) / std::max(static_cast<double>(request_count), 1.0);
}

NetworkProbe::NetworkProbe(const HostConfig& config, UdpSocket socket, Duration duration)
    : config_(config),
      socket_(std::move(socket)),
      next_send_time_(ReadClock()),
      end_time_(next_send_time_ + duration) {
  const size_t host_count = config.addresses.size();
  for (size_t offset = 1; offset < host_count && offset <= kMaxPathCount; ++offset)
    paths_.push_back({config.addresses[(config.index + offset) % host_count]});
  if (paths_.empty()) return;
  thread_.Start("relay", std::nullopt, [this] {
    for (const ReceivedDatagram& datagram : socket_.ReceiveBatch(buffer_))
      ReceiveDatagram(datagram);
    sink_.Flush();
    SendDueDatagrams();
    return kStepInterval;
  });
}

NetworkProbe::Path NetworkProbe::FindBestPath() {
  const auto lock = thread_.PauseSteps();
  if (paths_.empty()) return {};
  return std::ranges::min(paths_, {}, [](const Path& path) {
    return std::pair(path.GetLossPercent(), path.round_trips.GetPercentile(99));
  });
}

void NetworkProbe::SendDueDatagrams() {
  const TimePoint now = ReadClock();
  next_send_time_ = std::max(next_send_time_, now - kMaxSendBacklog);
  for (; next_send_time_ < std::min(now, end_time_); next_send_time_ += kSendInterval) {
    const auto path_index = static_cast<uint32_t>(++sent_count_ % paths_.size());
    const bool is_request = sent_count_ % kDatagramsPerRequest == 0;
    paths_[path_index].request_count += is_request ? 1 : 0;
    const auto kind = is_request ? ProbeMessage::Kind::kRequest : ProbeMessage::Kind::kLoad;
    sink_.Send(paths_[path_index].address,
               Serialize(ProbeMessage{kind, path_index, now, kPadding}));
  }
  sink_.Flush();
}

void NetworkProbe::ReceiveDatagram(const ReceivedDatagram& datagram) {
  const auto is_source = [&](const Address& host) {
    return host.ip == datagram.source.ip && host.port == datagram.source.port;
  };
  ProbeMessage message;
  if (!Deserialize(datagram.data, message) || message.kind == ProbeMessage::Kind::kLoad ||
      std::ranges::none_of(config_.addresses, is_source))
    return;
  if (message.kind == ProbeMessage::Kind::kRequest) {
    const TimePoint send_time = message.send_time + (ReadClock() - datagram.arrival);
    sink_.Send(datagram.source,
               Serialize(ProbeMessage{ProbeMessage::Kind::kReply, message.path_index, send_time}));
  } else if (message.path_index < paths_.size()) {
    paths_[message.path_index].round_trips.AddSample(datagram.arrival - message.send_time);
  }
}

}  // namespace localemix
