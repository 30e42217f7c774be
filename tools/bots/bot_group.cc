#include "bots/bot_group.h"

#include "base/prefetch.h"
#include "testbed/fault_injector.h"

namespace localemix {
namespace {

// A fault fires at most this long after its time.
constexpr Duration kMaxFaultDelay = 500ms;
constexpr Duration kSweepInterval = 30s;

}  // namespace

BotGroup::BotGroup(const RunPlan& plan, size_t group_index, BotCredentials credentials,
                   LinkSink& uplinks, TransitBounds transit, LatenessHandler record_lateness)
    : context_{.plan = plan,
               .endpoint = plan.GetGroupEndpoint(group_index),
               .credentials = std::move(credentials),
               .uplinks = uplinks,
               .conditions = {{-kNever, NetworkConditions(plan)}},
               .mixer_clocks = MixerClocks(plan.GetMixerCount()),
               .checker = CheckerShard(plan.GetSetup(), plan.GetSpoolPath(group_index))},
      transit_(transit),
      record_lateness_(std::move(record_lateness)),
      faults_(ExpandFaults(plan)),
      time_(-plan.GetConfig().settle_time) {
  for (const TracePlayer* player : plan.GetGroupPlayers(group_index)) AddScripts(*player);
  slots_.resize(scripts_.size());
  for (BotIndex index = 0; index < scripts_.size(); ++index) {
    const TracePlayer& player = *scripts_[index].player;
    slots_[index] = {.min_delay = plan.GetMinDelay(player),
                     .access_delay = player.access_delay,
                     .city_index = plan.GetCityIndex(player)};
    ScheduleVisit(index, scripts_[index].start_time);
  }
}

void BotGroup::AddScripts(const TracePlayer& player) {
  const RunConfig& config = context_.plan.GetConfig();
  for (const TraceSession& session : GetSessions(player)) {
    if (session.leave_time == session.join_time) continue;
    BotScript script{&player, session, session.join_time};
    if (session.join_time == 0s) {
      const double connect_share =
          config.connect_time ? ToSeconds(*config.connect_time) / ToSeconds(config.settle_time)
                              : 0.25;
      const double share = 1 - connect_share * Random(ToInteger(player.id)).DrawFraction();
      script.start_time = -std::chrono::duration_cast<Duration>(config.settle_time * share);
    }
    script.is_replaced = config.has_second_logins && IsOnline(player, session.leave_time);
    scripts_.push_back(script);
  }
}

void BotGroup::ReceiveDatagram(const LinkDatagram& sent) {
  const std::optional<PacketHeader> header = PeekPacketHeader(sent.data);
  if (!header || sent.data.size() > kMaxDatagramSize || !context_.plan.IsServer(sent.source))
    return;
  context_.connections.prefetch(header->connection_id);
  received_.push_back({&pool_.CopyDatagram(sent), header->connection_id});
}

// Each pass starts loading what the next one needs, so that the cache misses overlap.
void BotGroup::DistributeDatagrams() {
  for (ReceivedDownlink& received : received_) {
    const auto connection = context_.connections.find(received.connection_id);
    if (connection == context_.connections.end()) continue;
    received.bot_index = connection->second;
    PrefetchObject(slots_[connection->second]);
  }
  const RunPlan& plan = context_.plan;
  for (const auto& [datagram, connection_id, bot_index] : received_) {
    if (!bot_index || !slots_[*bot_index].bot) {
      pool_.ReleaseDatagram(*datagram);
      continue;
    }
    Slot& slot = slots_[*bot_index];
    slot.inbox.PushFront(*datagram);
    const Duration min_delay =
        slot.access_delay + plan.GetCityDelay(ToNodeId(datagram->source), slot.city_index);
    ScheduleVisit(*bot_index, datagram->time + min_delay + GetMaxLag(slot));
  }
  received_.clear();
}

void BotGroup::VisitDueBots() {
  due_bots_.clear();
  for (; !visits_.empty() && visits_.top().first < time_; visits_.pop()) {
    const auto [visit_time, index] = visits_.top();
    if (slots_[index].visit_time != visit_time) continue;
    slots_[index].visit_time = kNever;
    due_bots_.push_back(index);
  }
  // A bot is loaded two visits ahead, and what it points to one visit ahead.
  const auto find_slot = [&](ptrdiff_t position) -> const Slot* {
    const bool exists = position >= 0 && position < std::ssize(due_bots_);
    return exists && slots_[due_bots_[position]].bot ? &slots_[due_bots_[position]] : nullptr;
  };
  const Duration max_horizon = GetMaxHorizon();
  for (ptrdiff_t position = -2; position < std::ssize(due_bots_); ++position) {
    if (const Slot* slot = find_slot(position + 1)) {
      for (const HeldDatagram* datagram : {slot->inbox.GetFront(), slot->in_flight.GetFront()}) {
        if (datagram != nullptr) PrefetchDatagram(datagram->next);
      }
      slot->bot->PrefetchState();
    }
    if (const Slot* slot = find_slot(position + 2)) {
      PrefetchDatagram(slot->inbox.GetFront());
      PrefetchDatagram(slot->in_flight.GetFront());
      PrefetchObject(*slot->bot);
    }
    if (position >= 0) VisitBot(due_bots_[position], max_horizon);
  }
}

void BotGroup::AdvanceTo(Duration time) {
  time_ = time;
  DistributeDatagrams();
  VisitDueBots();
  if (time == context_.plan.GetSetup().end_time) {
    for (BotIndex index = 0; index < slots_.size(); ++index) {
      if (slots_[index].bot) VisitBot(index, time);
    }
  }
  if (time >= next_sweep_time_) {
    next_sweep_time_ = time + kSweepInterval;
    absl::erase_if(context_.connections,
                   [&](const auto& entry) { return !slots_[entry.second].bot; });
  }
}

void BotGroup::CountListeners(std::span<uint32_t> counts_by_mixer) const {
  for (const Slot& slot : slots_) {
    if (slot.bot) ++counts_by_mixer[ToInteger(slot.bot->GetMixerId())];
  }
}

Result<> BotGroup::AppendOutcome(RunOutcome& outcome) {
  for (const Slot& slot : slots_) {
    if (slot.bot) slot.bot->EndRun();
  }
  outcome.traffic.MergeFrom(context_.traffic);
  if (!context_.recorded_mixes.empty()) outcome.recorded_mixes = std::move(context_.recorded_mixes);
  return context_.checker.FinishShard().map(
      [&](Bytes result) { outcome.evidence.shard_results.push_back(std::move(result)); });
}

Duration BotGroup::GetMaxHorizon() const {
  const Duration end_time = context_.plan.GetSetup().end_time;
  const auto fault = std::ranges::lower_bound(faults_, time_ - kMaxFaultDelay, {}, &Fault::time);
  return fault == faults_.end() ? end_time : std::min(fault->time, end_time);
}

void BotGroup::VisitBot(BotIndex index, Duration max_horizon) {
  Slot& slot = slots_[index];
  if (!slot.bot) slot.bot = std::make_unique<Bot>(context_, index, scripts_[index]);
  TransmitInbox(slot);
  slot.horizon = std::max(time_, std::min(time_ + slot.min_delay - transit_.downlink, max_horizon));
  const Duration event_time = RunEvents(slot);
  if (event_time == kNever) {
    while (slot.in_flight.GetFront() != nullptr) pool_.ReleaseDatagram(slot.in_flight.PopFront());
    slot = {};
  } else {
    ScheduleVisit(index, event_time + GetMaxLag(slot));
  }
}

void BotGroup::TransmitInbox(Slot& slot) {
  for (HeldDatagramList inbox = slot.inbox.TakeReversed(); inbox.GetFront() != nullptr;) {
    HeldDatagram& held = inbox.PopFront();
    const LinkDatagram sent = held.ToLinkDatagram(context_.endpoint);
    const auto delays = slot.bot->TransmitDownlink(sent);
    if (delays.empty()) pool_.ReleaseDatagram(held);
    for (size_t index = 0; index < delays.size(); ++index) {
      HeldDatagram& copy = index == 0 ? held : pool_.CopyDatagram(sent);
      copy.time = std::max(sent.time + delays[index], slot.horizon);
      if (record_lateness_ && sent.time >= 0s)
        record_lateness_(copy.time - sent.time - delays[index]);
      slot.in_flight.InsertByTime(copy);
    }
  }
}

Duration BotGroup::RunEvents(Slot& slot) {
  Bot& bot = *slot.bot;
  while (bot.GetNextStepTime() != kNever) {
    const HeldDatagram* next = slot.in_flight.GetFront();
    const bool is_arrival = next != nullptr && next->time < bot.GetNextStepTime();
    const Duration time = is_arrival ? next->time : bot.GetNextStepTime();
    if (time >= slot.horizon) return time;
    if (is_arrival) {
      const LinkDatagram arrival = next->ToLinkDatagram(context_.endpoint);
      bot.RunStep(time, &arrival);
      pool_.ReleaseDatagram(slot.in_flight.PopFront());
    } else {
      bot.RunStep(time, nullptr);
    }
  }
  return kNever;
}

Duration BotGroup::GetMaxLag(const Slot& slot) const {
  return std::max(slot.min_delay - transit_.uplink,
                  std::min(transit_.downlink - slot.min_delay, 0us));
}

void BotGroup::ScheduleVisit(BotIndex index, Duration time) {
  if (time >= slots_[index].visit_time) return;
  slots_[index].visit_time = time;
  visits_.emplace(time, index);
}

}  // namespace localemix
