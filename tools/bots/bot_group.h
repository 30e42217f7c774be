#pragma once

#include <functional>
#include <queue>

#include "bots/bot.h"
#include "bots/held_datagram.h"

namespace localemix {

// The longest times that the driver of a BotGroup needs to move a datagram. The defaults suit
// a driver in virtual time whose steps are no longer than the shortest link.
struct TransitBounds {
  // From the mixer's send until ReceiveDatagram.
  Duration downlink = LatencyMatrix::kIntraCityDelay;
  // From when a visit is due until its datagrams can reach any mixer.
  Duration uplink = LatencyMatrix::kIntraCityDelay;
};

// The bots of one of the plan's groups, their access links and their checker shard. Every event
// runs at its exact time on the trace's clock, however late the driver calls. Not thread-safe.
//
// A bot's cost is mostly cache misses, so one visit runs several of its events. Nothing that a bot
// sends or is sent arrives before its shortest link delay has passed. It may therefore lag behind
// the group's time, or run ahead of it, by that delay less the TransitBounds.
class BotGroup {
 public:
  // Gets the time by which a datagram, sent from time 0, reaches its bot later than it should.
  using LatenessHandler = std::function<void(Duration)>;

  // `uplinks` receives datagrams with the time at which they reach their mixer.
  BotGroup(const RunPlan& plan, size_t group_index, BotCredentials credentials, LinkSink& uplinks,
           TransitBounds transit = {}, LatenessHandler record_lateness = {});

  // `sent.time` is when the mixer sent it.
  void ReceiveDatagram(const LinkDatagram& sent);
  // Makes the visits that are due before `time`. At the end of the trace, every bot catches up.
  void AdvanceTo(Duration time);

  // Applies to the datagrams that are sent from the time of the last AdvanceTo.
  void SetNetworkConditions(const NetworkConditions& conditions) {
    context_.conditions.emplace_back(time_, conditions);
  }
  void SetTokenKeys(const KeyRing& keys) { context_.credentials.token_keys = keys; }

  // Increments the element of each bot's lease holder.
  void CountListeners(std::span<uint32_t> counts_by_mixer) const;
  // Finishes the checker shard.
  Result<> AppendOutcome(RunOutcome& outcome);

 private:
  struct alignas(64) Slot {
    std::unique_ptr<Bot> bot;  // Null before its start and after its end.
    Duration min_delay{};      // One-way, to the nearest mixer.
    Duration access_delay{};
    size_t city_index = 0;
    Duration visit_time = kNever;  // Of the bot's one valid element of `visits_`.
    Duration horizon = -kNever;    // The bot has run every event before it.
    HeldDatagramList inbox;        // With send times, newest first. The link has yet to see them.
    HeldDatagramList in_flight;    // With arrival times, and ordered by them.
  };
  struct ReceivedDownlink {
    HeldDatagram* datagram = nullptr;
    ConnectionId connection_id{};
    std::optional<BotIndex> bot_index;
  };
  using Visit = std::pair<Duration, BotIndex>;

  void AddScripts(const TracePlayer& player);
  // No bot may run ahead of a fault, whose effect on its links is not known until it has fired.
  Duration GetMaxHorizon() const;
  void DistributeDatagrams();
  void VisitDueBots();
  void VisitBot(BotIndex index, Duration max_horizon);
  void TransmitInbox(Slot& slot);
  // Returns the time of the bot's first event from `slot.horizon` on, or kNever after its end.
  Duration RunEvents(Slot& slot);
  // Negative for a bot near a site, which has to run ahead for its datagrams to be on time.
  Duration GetMaxLag(const Slot& slot) const;
  void ScheduleVisit(BotIndex index, Duration time);

  BotContext context_;
  TransitBounds transit_;
  LatenessHandler record_lateness_;
  std::vector<Fault> faults_;
  std::vector<BotScript> scripts_;
  std::vector<Slot> slots_;
  std::priority_queue<Visit, std::vector<Visit>, std::greater<>> visits_;
  std::vector<BotIndex> due_bots_;
  HeldDatagramPool pool_;
  std::vector<ReceivedDownlink> received_;  // Since the last AdvanceTo.
  Duration time_;
  Duration next_sweep_time_{};
};

}  // namespace localemix
