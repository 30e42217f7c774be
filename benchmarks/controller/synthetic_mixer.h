#pragma once

#include <map>
#include <mutex>

#include "mixer/control/history_store.h"
#include "net/udp_sink.h"
#include "tests/support/reporting_mixer.h"

namespace localemix {

// A full history, with an hour of each player from 1 on. Every SyntheticMixer answers from it.
HistoryStore BuildFullHistory();

// A ReportingMixer on a real socket, whose datagrams leave after a delay.
class SyntheticMixer final : private DatagramSink {
 public:
  // The mixer connects only to the members that `delays` has, which include itself.
  SyntheticMixer(const Member& member, const std::vector<Member>& controllers, const KeyRing& keys,
                 std::map<Address, Duration> delays);

  void SetListeners(std::vector<ListenerReport> listeners);
  // Only a mixer on which this is called before its first map keeps following the map. Hundreds of
  // copies would saturate the machine.
  void KeepMapCurrent() { keeps_map_current_ = true; }
  LocaleMap CopyMap();
  // Receives, polls, and sends what is due.
  void RunTick();

 private:
  void RestrictPeers();
  void SendBefore(const Address& destination, ByteView datagram, TimePoint deadline) override;

  const std::map<Address, Duration> delays_;
  std::multimap<TimePoint, std::pair<Address, Bytes>> delayed_datagrams_;
  UdpSocket socket_;
  UdpSink sink_;
  ReceiveBuffer receive_buffer_;
  std::mutex mutex_;  // Guards `mixer_`.
  FakeEpochStore epoch_store_;
  ReportingMixer mixer_;
  Digest members_digest_ = 0;
  bool keeps_map_current_ = false;
};

}  // namespace localemix
