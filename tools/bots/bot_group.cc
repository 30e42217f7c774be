#include "bots/bot_group.h"

namespace localemix {
namespace {

// Exceeds the time that a datagram takes from its mixer to ReceiveDatagram, between hosts too.
constexpr Duration kEmissionHoldTime = 50ms;
constexpr Duration kSweepInterval = 30s;
// The first players connect during this share of the settle time.
constexpr double kConnectShare = 0.25;

}  // namespace

BotGroup::BotGroup(const RunPlan& plan, size_t group_index, BotCredentials credentials,
                   LinkSink& uplinks)
    : context_{.plan = plan,
               .endpoint = plan.GetGroupEndpoint(group_index),
               .credentials = std::move(credentials),
               .uplinks = uplinks,
               .conditions = NetworkConditions(plan),
               .mixer_clocks = MixerClocks(plan.GetMixerCount()),
               .checker = CheckerShard(plan.GetSetup(), plan.GetSpoolPath(group_index))},
      time_(-plan.GetConfig().settle_time),
      next_flush_time_(time_) {
  for (const TracePlayer* player : plan.GetGroupPlayers(group_index)) AddScripts(*player);
  slots_.resize(scripts_.size());
  for (BotIndex index = 0; index < scripts_.size(); ++index)
    SetTimer(index, scripts_[index].start_time);
}

void BotGroup::AddScripts(const TracePlayer& player) {
  const RunConfig& config = context_.plan.GetConfig();
  for (const TraceSession& session : GetSessions(player)) {
    if (session.leave_time == session.join_time) continue;
    BotScript script{&player, session, session.join_time};
    if (session.join_time == 0s) {
      const double share = 1 - kConnectShare * Random(ToInteger(player.id)).DrawFraction();
      script.start_time = -std::chrono::duration_cast<Duration>(config.settle_time * share);
    }
    script.is_replaced = config.has_second_logins && IsOnline(player, session.leave_time);
    scripts_.push_back(script);
  }
}

Duration BotGroup::ReceiveDatagram(const LinkDatagram& sent) {
  const std::optional<PacketHeader> header = PeekPacketHeader(sent.data);
  if (!header) return {};
  const auto connection = context_.connections.find(header->connection_id);
  if (connection == context_.connections.end() || !slots_[connection->second].bot) return {};

  Duration lateness{};
  for (const Duration delay : slots_[connection->second].bot->TransmitDownlink(sent)) {
    const Duration arrival_time = std::max(sent.time + delay, time_);
    lateness = arrival_time - (sent.time + delay);
    downlinks_.Push({arrival_time, sent.source, EndpointId{connection->second}, sent.data});
  }
  return lateness;
}

void BotGroup::AdvanceTo(Duration time) {
  while (true) {
    const Duration timer_time = timers_.empty() ? kNever : timers_.top().first;
    const Duration event_time = std::min(timer_time, downlinks_.GetNextTime());
    if (event_time >= time) break;
    time_ = event_time;
    event_time == timer_time ? FireTimer() : DeliverDownlink();
  }
  if (time >= next_flush_time_) {
    next_flush_time_ = time + kEmissionHoldTime;
    FlushEmissions(time - kEmissionHoldTime);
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
  FlushEmissions(kNever);
  outcome.client_traffic.MergeFrom(context_.traffic);
  if (!context_.recorded_mixes.empty()) outcome.recorded_mixes = std::move(context_.recorded_mixes);
  return context_.checker.FinishShard().map(
      [&](Bytes result) { outcome.evidence.shard_results.push_back(std::move(result)); });
}

void BotGroup::FireTimer() {
  const BotIndex index = timers_.top().second;
  timers_.pop();
  Slot& slot = slots_[index];
  if (slot.timer_time != time_) return;
  slot.timer_time = kNever;
  if (!slot.bot) slot.bot = std::make_unique<Bot>(context_, index, scripts_[index]);
  if (slot.step_time > time_) return SetTimer(index, slot.step_time);
  slot.bot->RunStep(time_, nullptr);
  SetTimer(index, slot.bot->GetNextStepTime());
  if (slot.timer_time == kNever) slot.bot.reset();
}

void BotGroup::DeliverDownlink() {
  const LinkDatagram arrival = downlinks_.Pop();
  const BotIndex index = ToInteger(arrival.destination);
  if (Bot* bot = slots_[index].bot.get()) {
    bot->RunStep(time_, &arrival);
    SetTimer(index, bot->GetNextStepTime());
  }
}

void BotGroup::SetTimer(BotIndex index, Duration time) {
  slots_[index].step_time = time;
  if (time >= slots_[index].timer_time) return;
  slots_[index].timer_time = time;
  timers_.emplace(time, index);
}

void BotGroup::FlushEmissions(Duration sent_before) {
  std::vector<SentEmission>& emissions = context_.emissions;
  const auto is_earlier = [](const SentEmission& a, const SentEmission& b) {
    return a.send_time < b.send_time;
  };
  if (!std::is_sorted(emissions.begin(), emissions.end(), is_earlier)) {
    std::stable_sort(emissions.begin(), emissions.end(), is_earlier);
  }
  auto emission = emissions.begin();
  for (; emission != emissions.end() && emission->send_time < sent_before; ++emission) {
    context_.checker.AddEvidence(*emission);
  }
  emissions.erase(emissions.begin(), emission);
}

}  // namespace localemix
