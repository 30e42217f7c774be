#pragma once

#include "bots/bot_group.h"
#include "loadtest/emulation_quality.h"
#include "loadtest/emulator_thread.h"
#include "loadtest/host_context.h"
#include "loadtest/link_port.h"
#include "net/heap_reserve.h"

namespace localemix {

// The memory that each BotThread faults in at its start.
size_t GetBotReserveSize(const RunPlan& plan);

// Drives a BotGroup in real time until the end of the trace. The relay threads deliver its uplinks
// on time, so its own steps can be long.
class BotThread final : private LinkSink {
 public:
  // `trace_origin` is time 0 of the trace on the RunClock. `port` receives the downlinks on a
  // single host. Otherwise it is null, and they come from the relay threads.
  BotThread(HostContext& context, std::unique_ptr<LinkPort> port, size_t group_index,
            Duration trace_origin, const BotCredentials& credentials, std::optional<int> core);

  // Returns `visit(group)`, called between two steps of the thread.
  template <typename Visitor>
  auto VisitGroup(const Visitor& visit) {
    const auto lock = thread_.PauseSteps();
    return visit(group_);
  }
  EmulationQuality WaitUntilEnded();

 private:
  void RunStep();
  void ReceiveDatagrams();
  void ReceiveDatagram(LinkDatagram sent);
  void ForwardDatagram(const LinkDatagram& datagram) override;

  HostContext& context_;
  EndpointId endpoint_;
  Duration trace_origin_;
  std::unique_ptr<LinkPort> port_;
  Bytes inbox_batch_;
  DatagramRouter router_{context_.hosts, context_.inboxes};
  size_t uplink_count_ = 0;    // Of the current step.
  bool is_last_step_ = false;  // Every bot catches up in it, and nothing more is sent.
  BotGroup group_;
  EmulationQuality quality_;  // From time 0 of the trace.
  std::atomic<bool> has_ended_ = false;
  std::optional<HeapReserve> reserve_;
  EmulatorThread thread_;
};

}  // namespace localemix
