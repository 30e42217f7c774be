#pragma once

#include <map>
#include <thread>

#include "net/event_loop.h"
#include "net/udp_sink.h"
#include "tests/support/reporting_mixer.h"

namespace localemix {

// A ReportingMixer on a real socket and its own thread, whose datagrams leave after a delay.
class SyntheticMixer final : private Node, private DatagramSink {
 public:
  // `delays` has every destination.
  SyntheticMixer(const Member& member, const std::vector<Member>& controllers, const KeyRing& keys,
                 std::map<Address, Duration> delays);
  ~SyntheticMixer() override { loop_.Stop(); }

  void SetListeners(std::vector<ListenerReport> listeners);
  LocaleMap CopyMap();

 private:
  void ReceiveDatagram(TimePoint arrival, const Address& source, ByteView datagram) override;
  TimePoint Poll(TimePoint now) override;
  void SendBefore(const Address& destination, ByteView datagram, TimePoint deadline) override;

  const std::map<Address, Duration> delays_;
  std::multimap<TimePoint, std::pair<Address, Bytes>> delayed_datagrams_;
  UdpSocket socket_;
  UdpSink sink_;
  EventLoop loop_;
  FakeEpochStore epoch_store_;
  ReportingMixer mixer_;
  std::jthread thread_;
};

}  // namespace localemix
