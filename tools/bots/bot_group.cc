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
    slots_[index].min_delay = plan.GetMinDelay(*scripts_[index].player);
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
  if (!header) return;
  const auto connection = context_.connections.find(header->connection_id);
  if (connection == context_.connections.end() || !slots_[connection->second].bot) return;

  Slot& slot = slots_[connection->second];
  if (spare_buffers_.empty()) spare_buffers_.emplace_back();
  spare_buffers_.back().assign(sent.data.begin(), sent.data.end());
  slot.inbox.push_back(
      {sent.time, sent.source, std::move(spare_buffers_.back()), sent.queue_delay});
  spare_buffers_.pop_back();
  ScheduleVisit(connection->second, sent.time + slot.min_delay + GetMaxLag(slot));
}

void BotGroup::AdvanceTo(Duration time) {
  time_ = time;
  const Duration max_horizon = GetMaxHorizon();
  due_bots_.clear();
  for (; !visits_.empty() && visits_.top().first < time; visits_.pop()) {
    const auto [visit_time, index] = visits_.top();
    if (slots_[index].visit_time != visit_time) continue;
    slots_[index].visit_time = kNever;
    due_bots_.push_back(index);
  }
  for (size_t position = 0; position < due_bots_.size(); ++position) {
    if (position + 1 < due_bots_.size()) slots_[due_bots_[position + 1]].PrefetchContents();
    VisitBot(due_bots_[position], max_horizon);
  }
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

void BotGroup::Slot::PrefetchContents() const {
  if (bot) PrefetchObject(*bot);
  for (const auto* datagrams : {&inbox, &in_flight}) {
    for (const HeldDatagram& datagram : *datagrams)
      PrefetchBytes(datagram.data.data(), datagram.data.size());
  }
}

Duration BotGroup::GetMaxHorizon() const {
  const Duration end_time = context_.plan.GetSetup().end_time;
  const auto fault = std::ranges::lower_bound(faults_, time_ - kMaxFaultDelay, {}, &Fault::time);
  return fault == faults_.end() ? end_time : std::min(fault->time, end_time);
}

void BotGroup::VisitBot(BotIndex index, Duration max_horizon) {
  Slot& slot = slots_[index];
  if (!slot.bot) slot.bot = std::make_unique<Bot>(context_, index, scripts_[index]);
  slot.bot->PrefetchClient();
  TransmitInbox(slot);
  slot.horizon = std::max(time_, std::min(time_ + slot.min_delay - transit_.downlink, max_horizon));
  const Duration event_time = RunEvents(slot);
  if (event_time == kNever) {
    slot = {};
  } else {
    ScheduleVisit(index, event_time + GetMaxLag(slot));
  }
}

void BotGroup::TransmitInbox(Slot& slot) {
  for (HeldDatagram& sent : slot.inbox) {
    const auto delays = slot.bot->TransmitDownlink(
        {sent.time, sent.source, context_.endpoint, sent.data, sent.queue_delay});
    if (delays.empty()) spare_buffers_.emplace_back().swap(sent.data);
    for (size_t index = 0; index < delays.size(); ++index) {
      const Duration arrival_time = std::max(sent.time + delays[index], slot.horizon);
      if (record_lateness_ && sent.time >= 0s)
        record_lateness_(arrival_time - sent.time - delays[index]);
      slot.in_flight.insert(
          std::ranges::upper_bound(slot.in_flight, arrival_time, {}, &HeldDatagram::time),
          {arrival_time, sent.source,
           index + 1 < delays.size() ? Bytes(sent.data) : std::exchange(sent.data, {})});
    }
  }
  slot.inbox.clear();
}

Duration BotGroup::RunEvents(Slot& slot) {
  Bot& bot = *slot.bot;
  for (auto next = slot.in_flight.begin(); bot.GetNextStepTime() != kNever;) {
    const bool is_arrival = next != slot.in_flight.end() && next->time < bot.GetNextStepTime();
    const Duration time = is_arrival ? next->time : bot.GetNextStepTime();
    if (time >= slot.horizon) {
      slot.in_flight.erase(slot.in_flight.begin(), next);
      return time;
    }
    if (is_arrival) {
      const LinkDatagram arrival{time, next->source, context_.endpoint, next->data};
      bot.RunStep(time, &arrival);
      spare_buffers_.push_back(std::move(next->data));
      ++next;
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
