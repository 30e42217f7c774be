#include "benchmarks/controller/synthetic_mixer.h"

#include "net/clock.h"

namespace localemix {

HistoryStore BuildFullHistory() {
  constexpr uint32_t kMinuteCount = kHistoryDuration / 1min;
  HistoryStore history;
  for (uint32_t minute = 0; minute < kMinuteCount; ++minute) {
    for (uint64_t id = 1; id <= HistoryStore::kMaxEntryCount / kMinuteCount; ++id)
      history.AddEntry({PlayerId{id}, minute, NodeId{1}, {3000, 20, 5, 1, 3000, 4, 110, 160, 40}});
  }
  return history;
}

SyntheticMixer::SyntheticMixer(const Member& member, const std::vector<Member>& controllers,
                               const KeyRing& keys, std::map<Address, Duration> delays)
    : delays_(std::move(delays)),
      socket_(UdpSocket::Bind(member.peer_address).value()),
      sink_(socket_),
      mixer_({.node_id = member.id,
              .keys = keys,
              .clock_origin = ReadClockOrigin(),
              .seed = GenerateSeed()},
             *this, controllers, epoch_store_) {
  static const HistoryStore kHistory = BuildFullHistory();
  mixer_.network.SetHandler(
      PeerChannel::kTelemetry, [this](TimePoint, NodeId sender, ByteView bytes) {
        TelemetryMessage message;
        LOCALEMIX_CHECK(Deserialize(bytes, message));
        const auto& request = std::get<HistoryRequest>(message);
        message = HistoryReply{request.request_id, kHistory.ListEntries(request.player_id)};
        mixer_.network.SendReliableMessage(sender, PeerChannel::kTelemetry, Serialize(message));
      });
}

void SyntheticMixer::SetListeners(std::vector<ListenerReport> listeners) {
  const std::lock_guard lock(mutex_);
  mixer_.report.listener_count = listeners.size();
  mixer_.listeners = std::move(listeners);
}

LocaleMap SyntheticMixer::CopyMap() {
  const std::lock_guard lock(mutex_);
  return mixer_.follower.GetMap();
}

void SyntheticMixer::RunTick() {
  const std::lock_guard lock(mutex_);
  std::span<const ReceivedDatagram> batch;
  do {
    batch = socket_.ReceiveBatch(receive_buffer_);
    for (const ReceivedDatagram& datagram : batch) {
      mixer_.ReceiveDatagram(datagram.arrival, datagram.source, datagram.data);
    }
  } while (batch.size() == kDatagramBatchSize);

  const TimePoint now = ReadClock();
  RestrictPeers();
  mixer_.Poll(now);
  if (!keeps_map_current_ && mixer_.follower.HasCaughtUp()) mixer_.StopFollowing();
  while (!delayed_datagrams_.empty() && delayed_datagrams_.begin()->first <= now) {
    const auto entry = delayed_datagrams_.extract(delayed_datagrams_.begin());
    sink_.Send(entry.mapped().first, entry.mapped().second);
  }
  sink_.Flush();
}

void SyntheticMixer::RestrictPeers() {
  const Digest digest = mixer_.follower.GetMap().GetMembersDigest();
  if (std::exchange(members_digest_, digest) == digest) return;
  std::vector<Member> peers;
  for (const Member& member : mixer_.follower.GetMembers()) {
    if (delays_.contains(member.peer_address)) peers.push_back(member);
  }
  mixer_.network.SetMembers(peers);
}

void SyntheticMixer::SendBefore(const Address& destination, ByteView datagram,
                                TimePoint /*deadline*/) {
  const auto delay = delays_.find(destination);
  if (delay == delays_.end()) return;
  delayed_datagrams_.emplace(ReadClock() + delay->second,
                             std::pair(destination, Bytes(datagram.begin(), datagram.end())));
}

}  // namespace localemix
