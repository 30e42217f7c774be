#pragma once

#include <queue>

#include "bots/bot.h"

namespace localemix {

// The bots of one of the plan's groups, their access links and their checker shard. Every event
// runs at its exact time on the trace's clock, however late the driver calls. Not thread-safe.
class BotGroup {
 public:
  // `uplinks` receives datagrams with the time at which they reach their mixer.
  BotGroup(const RunPlan& plan, size_t group_index, BotCredentials credentials, LinkSink& uplinks);

  // `sent.time` is when the mixer sent it. Call before AdvanceTo passes its arrival, which is at
  // least LatencyMatrix::kIntraCityDelay later. Returns by how much the call was too late.
  Duration ReceiveDatagram(const LinkDatagram& sent);
  // Runs the events before `time`.
  void AdvanceTo(Duration time);

  void SetNetworkConditions(const NetworkConditions& conditions) {
    context_.conditions = conditions;
  }
  void SetTokenKeys(const KeyRing& keys) { context_.credentials.token_keys = keys; }

  // Increments the element of each bot's lease holder.
  void CountListeners(std::span<uint32_t> counts_by_mixer) const;
  // Finishes the checker shard.
  Result<> AppendOutcome(RunOutcome& outcome);

 private:
  struct Slot {
    std::unique_ptr<Bot> bot;  // Null before its start and after its end.
    Duration step_time{};      // The bot's next step. A copy, so that an early timer skips the bot.
    Duration timer_time = kNever;  // Of the bot's one valid element of `timers_`.
  };
  using Timer = std::pair<Duration, BotIndex>;

  void AddScripts(const TracePlayer& player);
  void FireTimer();
  void DeliverDownlink();
  void SetTimer(BotIndex index, Duration time);
  void FlushEmissions(Duration sent_before);

  BotContext context_;
  std::vector<BotScript> scripts_;
  std::vector<Slot> slots_;
  std::priority_queue<Timer, std::vector<Timer>, std::greater<>> timers_;
  DelayQueue downlinks_;  // Each destination is a BotIndex.
  Duration time_;
  Duration next_flush_time_;
  Duration next_sweep_time_{};
};

}  // namespace localemix
