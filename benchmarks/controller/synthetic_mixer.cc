#include "benchmarks/controller/synthetic_mixer.h"

#include <future>

#include "net/clock.h"

namespace localemix {

SyntheticMixer::SyntheticMixer(const Member& member, const std::vector<Member>& controllers,
                               const KeyRing& keys, std::map<Address, Duration> delays)
    : delays_(std::move(delays)),
      socket_(UdpSocket::Bind(member.peer_address).value()),
      sink_(socket_),
      loop_(socket_, {&sink_}),
      mixer_({.node_id = member.id,
              .keys = keys,
              .clock_origin = ReadClockOrigin(),
              .seed = GenerateSeed()},
             *this, controllers, epoch_store_),
      thread_([this] { loop_.Run(*this); }) {}

void SyntheticMixer::SetListeners(std::vector<ListenerReport> listeners) {
  loop_.PostTask([this, listeners = std::move(listeners)]() mutable {
    mixer_.report.listener_count = listeners.size();
    mixer_.listeners = std::move(listeners);
  });
}

LocaleMap SyntheticMixer::CopyMap() {
  const auto map = std::make_shared<std::promise<LocaleMap>>();
  loop_.PostTask([this, map] { map->set_value(mixer_.follower.GetMap()); });
  return map->get_future().get();
}

void SyntheticMixer::ReceiveDatagram(TimePoint arrival, const Address& source, ByteView datagram) {
  mixer_.ReceiveDatagram(arrival, source, datagram);
}

TimePoint SyntheticMixer::Poll(TimePoint now) {
  const TimePoint next_poll = mixer_.Poll(now);
  while (!delayed_datagrams_.empty()) {
    const auto first = delayed_datagrams_.begin();
    if (first->first > now) return std::min(first->first, next_poll);
    sink_.Send(first->second.first, first->second.second);
    delayed_datagrams_.erase(first);
  }
  return next_poll;
}

void SyntheticMixer::SendBefore(const Address& destination, ByteView datagram,
                                TimePoint /*deadline*/) {
  delayed_datagrams_.emplace(ReadClock() + delays_.at(destination),
                             std::pair(destination, Bytes(datagram.begin(), datagram.end())));
}

}  // namespace localemix
