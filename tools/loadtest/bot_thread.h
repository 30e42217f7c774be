#pragma once

#include "bots/bot_group.h"
#include "loadtest/emulation_quality.h"
#include "loadtest/host_context.h"
#include "net/heap_reserve.h"
#include "net/udp_sink.h"

namespace localemix {

// The memory that each BotThread faults in at its start.
size_t GetBotReserveSize(const RunPlan& plan);

// Drives a BotGroup in real time until the end of the trace. It reaches this host's mixers through
// its own socket, and the others through the tunnel.
class BotThread final : private LinkSink {
 public:
  // `trace_origin` is time 0 of the trace on the RunClock.
  BotThread(HostContext& context, UdpSocket socket, size_t group_index, Duration trace_origin,
            const BotCredentials& credentials, std::optional<int> core);

  // Returns `visit(group)`, called between two steps of the thread.
  template <typename Visitor>
  auto VisitGroup(const Visitor& visit) {
    const auto lock = thread_.PauseSteps();
    return visit(group_);
  }
  EmulationQuality WaitUntilEnded();

 private:
  Duration RunStep();
  void SendDueUplinks();
  void ReceiveDatagrams();
  void ReceiveDatagram(LinkDatagram sent);
  void ForwardDatagram(const LinkDatagram& datagram) override;

  HostContext& context_;
  EndpointId endpoint_;
  Duration trace_origin_;
  UdpSocket socket_;
  UdpSink sink_;
  ReceiveBuffer receive_buffer_;
  Bytes tunnel_batch_;
  ArrivalQueue uplinks_{context_.limiter};  // On the RunClock.
  size_t uplink_count_ = 0;                 // Of the current step.
  bool is_last_step_ = false;               // Every bot catches up in it, and nothing more is sent.
  BotGroup group_;
  EmulationQuality quality_;  // From time 0 of the trace.
  std::atomic<bool> has_ended_ = false;
  std::optional<HeapReserve> reserve_;
  EmulatorThread thread_;
};

}  // namespace localemix
